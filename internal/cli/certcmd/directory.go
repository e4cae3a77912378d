package certcmd

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
	"laneway/internal/safefile"
)

// The files in which a network that has no authority keeps whom it trusts.
const (
	blocklistFile = "blocklist.yml"
	trustFile     = "trust.yml"
	otherCAsFile  = "other-cas.pem"
)

// Directory is a CA's directory, as a fleet reads it.
type Directory struct {
	Path string
	Cmd  *cobra.Command // for a passphrase, and for warnings
}

// File returns a path in the directory.
func (d Directory) File(name string) string { return filepath.Join(d.Path, name) }

// OpenCA reads ca.crt and ca.key.
func (d Directory) OpenCA() (*pki.Signer, error) {
	return openAuthority(d.Cmd, d.File("ca.crt"), d.File("ca.key"))
}

// inputs names the files that a fleet reads.
func (d Directory) inputs() ([]string, error) {
	entries, err := os.ReadDir(d.Path)
	names := nestedFiles(d.Path)
	for _, entry := range entries {
		if name := entry.Name(); config.IsYAML(name) || slices.Contains([]string{".crt", ".pem", ".txt"}, filepath.Ext(name)) {
			names = append(names, name)
		}
	}
	return names, err
}

// ShareWithOwner lets the authority's user read what root has put in the directory with another tool.
func (d Directory) ShareWithOwner() error {
	names, err := d.inputs()
	return errors.Join(err, safefile.GiveToDirOwner(d.Path, names))
}

// Stamp returns a text that changes with any file that Records reads.
func (d Directory) Stamp() (string, error) {
	names, err := d.inputs()
	const reading = 2 // raised when an import comes to other conclusions, so that each directory is read again
	sum := sha256.New()
	fmt.Fprintln(sum, reading)
	for _, name := range names {
		fmt.Fprintf(sum, "%q", name)
		if info, err := os.Stat(d.File(name)); err == nil { // or Records names the file
			fmt.Fprintln(sum, info.Size(), info.ModTime().UnixNano())
		}
	}
	return fmt.Sprintf("%x", sum.Sum(nil)), err
}

// Records reads every host's certificates, and the blocklist. It returns what it can, with an error for the rest.
func (d Directory) Records() (r admin.Records, err error) {
	if r.Stamp, err = d.Stamp(); err != nil {
		return r, err
	}
	all, unread := onRecord(d.Path)
	nested, err := d.nestedCerts()
	all, unread = append(all, nested...), errors.Join(unread, err)
	r.All = slices.DeleteFunc(all, func(c cert.Certificate) bool { return c.IsCA() || len(c.Networks()) == 0 })
	inUse, _ := neighbours(d.Cmd, d.Path) // onRecord has judged the same files
	for i, c := range inUse {
		if last := len(r.InUse) - 1; i > 0 && inUse[i-1].path == c.path && isPartner(r.InUse[last], c) {
			r.InUse[last] = append(r.InUse[last], c.Certificate)
		} else {
			r.InUse = append(r.InUse, []cert.Certificate{c.Certificate})
		}
	}

	list, once, err := d.blocklists()
	r.Blocklist = slices.Sorted(maps.Keys(list))
	// The entry of an expired certificate may have been taken out to shorten the list, and its host is revoked still.
	r.Pruned = func(c cert.Certificate) bool { return once.names(c) && time.Now().After(c.NotAfter()) }
	if err = errors.Join(unread, err); err != nil { // so that the directory is read again
		r.Stamp = fmt.Sprintf("%x", sha256.Sum256([]byte(r.Stamp+err.Error())))
	}
	r.Partial = unread != nil
	return r, err
}

// InHostsFiles returns the certificates that hosts may have in their own files. YAML with no key, such as a saved export, is none of those.
func (d Directory) InHostsFiles() ([]cert.Certificate, error) {
	top, unread := onRecordWhere(d.Path, func(text []byte) bool { return bytes.Contains(text, []byte("PRIVATE KEY")) })
	nested, err := d.nestedCerts()
	return append(top, nested...), errors.Join(unread, err)
}

// isPartner reports whether c is the other version of a host's one certificate.
func isPartner(certs []cert.Certificate, c cert.Certificate) bool {
	return len(certs) == 1 && certs[0].Version() != c.Version() && slices.Equal(certs[0].PublicKey(), c.PublicKey())
}

func (d Directory) blocklists() (now, once blocklist, err error) {
	once, err = readBlocklist(d.Cmd, d.File(revokedFile))
	never := errors.Is(err, fs.ErrNotExist)
	if err != nil && !never {
		return nil, nil, err
	}
	switch now, err = readBlocklist(d.Cmd, d.File(blocklistFile)); {
	case !errors.Is(err, fs.ErrNotExist):
		return now, once, err
	case never:
		return nil, nil, nil
	}
	return nil, nil, fmt.Errorf("%s is missing, though %s shows that there was one: restore it, as from a host", d.File(blocklistFile), revokedFile)
}

// Network finds the overlay in the certificates, and the lighthouses and the cipher in the hosts' configurations.
func (d Directory) Network(ca *pki.Signer, r admin.Records) (n admin.Network, err error) {
	n = admin.Network{CA: ca, Cipher: config.CipherAES}
	var networks, ofOtherCAs []netip.Prefix
	for _, c := range r.All {
		if c.Issuer() == pki.Fingerprint(ca.Cert) {
			networks = append(networks, c.Networks()[0])
		} else {
			ofOtherCAs = append(ofOtherCAs, c.Networks()[0])
		}
	}
	if len(networks) == 0 { // as after a fleet's change of CA
		networks = ofOtherCAs
	}
	if len(networks) == 0 {
		return n, fmt.Errorf("%s has no host's certificate, so the overlay's addresses are unknown: put every host's .crt there", d.Path)
	}
	n.Overlay = overlayOf(networks)
	if n.OtherCAs, err = d.TrustedCAs(); err != nil {
		return n, err
	}
	remembered, err := readLighthouses(d.File(lighthousesFile))
	if err != nil {
		return n, err
	}
	remotes := maps.Collect(maps.All(remembered))
	entries, err := os.ReadDir(d.Path)
	for _, entry := range entries {
		if !config.IsYAML(entry.Name()) {
			continue
		}
		if f, err := config.Load(d.File(entry.Name())); err == nil { // or it is no host's whole configuration
			n.Cipher = f.Config.Cipher
			for _, h := range f.Config.StaticHosts {
				if remotes[h.Addr] == nil && slices.Contains(f.Config.Lighthouse.Hosts, h.Addr) {
					remotes[h.Addr] = h.Remotes
				}
			}
		}
	}
	for _, addr := range slices.SortedFunc(maps.Keys(remotes), netip.Addr.Compare) {
		if len(remotes[addr]) > 0 {
			n.Lighthouses = append(n.Lighthouses, policy.Lighthouse{Addr: addr, Remotes: remotes[addr]})
		}
	}
	return n, err
}

// ReplaceCA makes next the directory's CA if that is outdated, encrypted if that is, and keeps the old one in a folder.
// It first calls prepare. However it ends, OpenCA finds one of them.
func (d Directory) ReplaceCA(outdated func(cert.Certificate) bool, next *pki.Signer, prepare func() error) error {
	lock, err := safefile.Lock(d.Path) // so that init signs with the one or the other
	if err != nil {
		return err
	}
	defer lock.Close()
	listed, err := readCerts(d.Cmd, d.File("ca.crt"))
	if err != nil || !slices.ContainsFunc(listed, outdated) {
		return err
	}
	old, err := d.OpenCA() // only now, as it may take a passphrase
	if err != nil || !outdated(old.Cert) {
		return err
	}
	if err := prepare(); err != nil {
		return err
	}
	oldKey, err := readKey(d.Cmd, d.File("ca.key"))
	if err != nil {
		return err
	}
	nextKey, err := protectLike(d.Cmd, oldKey, next)
	if err != nil {
		return err
	}
	retired := "retired-ca." + pki.Fingerprint(old.Cert)[:8]
	if err := safefile.MkdirAll(d.File(retired)); err != nil {
		return err
	}
	others := pki.EncodeCerts(slices.DeleteFunc(listed, func(c cert.Certificate) bool { return outdated(c) || pki.Fingerprint(c) == pki.Fingerprint(next.Cert) })...)
	for _, f := range []output{
		{retired + "/ca.crt", []byte(pki.EncodeCerts(old.Cert))},
		{retired + "/ca.key", oldKey},
		{"ca.crt", []byte(pki.EncodeCerts(next.Cert, old.Cert) + others)},
		{"ca.key", nextKey},
		{"ca.crt", []byte(pki.EncodeCerts(next.Cert) + others)},
	} {
		if err := safefile.Write(d.File(f.path), f.data); err != nil {
			return err
		}
	}
	return nil
}
