package certcmd

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/store"
	"laneway/internal/logging"
	"laneway/internal/pki"
	"laneway/internal/safefile"
)

// revokedFile may note each fingerprint that has been revoked, since an expired one's entry may be pruned from the blocklist.
const revokedFile = "revoked.txt"

type renewOptions struct {
	open                            OpenFleet
	caCert, caKey, oldCA, blocklist string
	duration                        time.Duration
}

func renewCommand(open OpenFleet) *cobra.Command {
	o := renewOptions{open: open}
	cmd := &cobra.Command{
		Use:   "renew FILE...",
		Short: "Renew hosts' certificates, with the same name, addresses, groups and key",
		Long: `Replace each host certificate in the files by one with new dates. A file may be a .crt, or a
configuration with its certificate inside. The host keeps its key, so only the certificate has to travel.

Only what this authority or --old-ca signed is renewed. If any file is refused, none is changed.
The old certificates stay valid until they expire, and are added to ` + replacedFile + ` beside each file.
A renewed certificate has a new fingerprint, so pass --blocklist if a revoked host's file may be among them.
A certificate is also left out if the list has another on record in the same directory, with its key, that grants no more.
In a fleet's directory it needs 'laneway fleet serve' to be running, and leaves out what the fleet has revoked or taken a group from.`,
		Example: `  laneway cert renew --blocklist blocklist.yml *.crt
  laneway cert renew --ca-crt next/ca.crt --ca-key next/ca.key --old-ca ca.crt *.crt`,
		Args: func(_ *cobra.Command, paths []string) error {
			if len(paths) == 0 {
				return errors.New("renew takes the file of each certificate to renew")
			}
			return nil
		},
		RunE: o.run,
	}
	f := cmd.Flags()
	f.StringVar(&o.caCert, "ca-crt", "ca.crt", "the authority's certificate")
	f.StringVar(&o.caKey, "ca-key", "ca.key", "the authority's key")
	f.StringVar(&o.oldCA, "old-ca", "", "the authority that signed the present certificates, if it is another")
	f.StringVar(&o.blocklist, "blocklist", "", "a `FILE` with pki.blocklist in it, or one fingerprint a line: those hosts are left out")
	f.DurationVar(&o.duration, "duration", 0, "how long each is valid (default: as long as it was, or a full term if its authority cut it short; never past this authority's end)")
	return cmd
}

// renewal is one run. It signs each certificate once, so that a host's .crt and .yml stay alike.
type renewal struct {
	ca       *pki.Signer
	fleet    *admin.Admin           // or nil
	hosts    map[string]*store.Host // the fleet's, by ID
	issuers  []cert.Certificate
	blocked  blocklist
	listed   listedCerts
	once     blocklist                     // all that has ever been revoked
	earlier  map[string][]cert.Certificate // what is on record, by public key, at a change of CA
	stuck    error                         // about a certificate that only a new CA can prolong
	now      time.Time
	duration time.Duration
	signed   map[string]cert.Certificate // by the old fingerprint
	renewed  []cert.Certificate          // those that go into a file
	summary  strings.Builder
}

// renewedFile is a file's new text, and as PEM the certificates that it gains and loses.
type renewedFile struct {
	path             string
	text             []byte
	issued, replaced []byte
}

func (o *renewOptions) run(cmd *cobra.Command, paths []string) error {
	r, err := o.begin(cmd)
	if err != nil {
		return err
	}
	dirs, err := dirsOf(paths)
	if err != nil {
		return err
	}
	for _, dir := range dirs {
		lock, err := safefile.Lock(dir) // or a revocation or a change of groups could be undone
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	if o.blocklist != "" {
		if r.blocked, err = readBlocklist(cmd, o.blocklist); err != nil {
			return err
		}
	}
	for _, dir := range dirs {
		if err := o.readRecords(cmd, r, dir); err != nil {
			return err
		}
	}
	return o.open.with(Directory{filepath.Dir(o.caCert), cmd}, func(fleet *admin.Admin) (err error) {
		if r.fleet = fleet; fleet != nil {
			if r.hosts, err = fleet.Hosts(cmd.Context()); err != nil {
				return err
			}
		}
		return r.renewFiles(cmd, paths)
	})
}

func (r *renewal) renewFiles(cmd *cobra.Command, paths []string) error {
	var files []renewedFile
	for _, path := range paths {
		f, err := r.renewFile(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if len(f.replaced) > 0 {
			files = append(files, f)
		}
	}
	if len(files) == 0 && r.stuck != nil {
		return r.stuck
	} else if r.stuck != nil {
		cmd.PrintErrln("warning:", logging.Escape(r.stuck.Error()))
	}
	if r.fleet != nil {
		if err := r.fleet.RecordRenewed(cmd.Context(), r.renewed); err != nil {
			return err
		}
	}
	if err := writeRenewed(files); err != nil {
		return err
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), r.summary.String())
	return err
}

func (o *renewOptions) begin(cmd *cobra.Command) (*renewal, error) {
	ca, err := openAuthority(cmd, o.caCert, o.caKey)
	if err != nil {
		return nil, err
	}
	r := &renewal{ca: ca, issuers: []cert.Certificate{ca.Cert}, now: time.Now(), duration: o.duration, signed: map[string]cert.Certificate{}}
	r.listed, r.once, r.earlier = listedCerts{}, blocklist{}, map[string][]cert.Certificate{}
	if o.oldCA != "" {
		old, err := readCerts(cmd, o.oldCA)
		if err != nil {
			return nil, err
		}
		r.issuers = append(r.issuers, old...)
	}
	return r, nil
}

// readRecords learns from a directory which certificates the blocklist is aimed at, and what each key has had.
func (o *renewOptions) readRecords(cmd *cobra.Command, r *renewal, dir string) error {
	if o.blocklist != "" {
		once, err := readBlocklist(cmd, filepath.Join(dir, revokedFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		maps.Copy(r.once, once)
	}
	if len(r.blocked) == 0 && o.oldCA == "" {
		return nil
	}
	certs, err := onRecord(dir)
	r.listed.add(r.blocked.among(certs))
	for _, c := range certs {
		r.earlier[string(c.PublicKey())] = append(r.earlier[string(c.PublicKey())], c)
	}
	return err
}

// writeRenewed puts every certificate on record before it changes any file.
func writeRenewed(files []renewedFile) error {
	issued, replaced := map[string][]byte{}, map[string][]byte{}
	for _, f := range files {
		dir := filepath.Dir(f.path)
		issued[dir], replaced[dir] = append(issued[dir], f.issued...), append(replaced[dir], f.replaced...)
	}
	for dir := range issued {
		if err := addToLedger(filepath.Join(dir, issuedFile), issued[dir]); err != nil {
			return err
		}
		if err := addToLedger(filepath.Join(dir, replacedFile), replaced[dir]); err != nil {
			return err
		}
	}
	for _, f := range files {
		if err := safefile.Replace(f.path, f.text); err != nil {
			return err
		}
	}
	return nil
}

// certBlock matches a certificate with the indentation that it has in YAML.
var certBlock = regexp.MustCompile(`(?s)([ \t]*)-----BEGIN NEBULA CERTIFICATE.*?-----END NEBULA CERTIFICATE[ V2]*-----`)

func (r *renewal) renewFile(path string) (renewedFile, error) {
	text, err := config.ReadFile(path)
	if err != nil {
		return renewedFile{}, err
	}
	f := renewedFile{path: path, text: text}
	blocks := certBlock.FindAllSubmatch(text, -1)
	if len(blocks) == 0 {
		return f, errors.New("holds no PEM certificate")
	}
	var trusted []string
	for _, block := range blocks {
		certs, err := pki.ParseCerts(block[0])
		if err != nil {
			return f, err
		}
		old := certs[0]
		if old.IsCA() {
			trusted = append(trusted, pki.Fingerprint(old))
			continue
		}
		next, outcome, err := r.renew(old)
		if err != nil {
			return f, fmt.Errorf("%q %w", old.Name(), err)
		}
		fmt.Fprintln(&r.summary, logging.Escape(path+": "+old.Name()+" "+outcome))
		if next == nil {
			continue
		}
		r.renewed = append(r.renewed, next)
		var out outputs
		pem := out.pem(next)
		f.issued, f.replaced = append(f.issued, pem...), append(f.replaced, out.pem(old)...)
		if out.err != nil {
			return f, out.err
		}
		indent, newline := string(block[1]), "\n"
		if bytes.Contains(block[0], []byte("\r\n")) {
			newline = "\r\n"
		}
		f.text = bytes.Replace(f.text, block[0], []byte(indent+strings.ReplaceAll(strings.TrimSpace(string(pem)), "\n", newline+indent)), 1)
	}
	if len(f.replaced) > 0 && len(trusted) > 0 && !slices.Contains(trusted, pki.Fingerprint(r.ca.Cert)) {
		return f, errors.New("its pki.ca lacks this authority: add it there, on every host, before any host is renewed")
	}
	return f, nil
}

// renew returns old's successor, or nil if it is to stay, and says which.
func (r *renewal) renew(old cert.Certificate) (next cert.Certificate, outcome string, err error) {
	id := pki.Fingerprint(old)
	if r.blocked.names(old) || r.listed.bars(old) {
		return nil, "is on the blocklist, and is not renewed", nil
	}
	if r.once.names(old) && old.Expired(r.now) {
		return nil, "was revoked and has expired, and is not renewed: put it back on the blocklist, or take it out of " + revokedFile + " to admit it", nil
	}
	if h := r.hosts[store.HostID(old.PublicKey())]; h != nil && h.ShutOut() {
		return nil, "has been revoked in the fleet, and is not renewed", nil
	} else if h != nil && slices.ContainsFunc(old.Groups(), h.Denies) {
		return nil, "has lost a group in the fleet, and is not renewed: 'laneway fleet export' has its certificate", nil
	}
	// Otherwise whoever supplies the file would choose its addresses and groups.
	issuer := slices.IndexFunc(r.issuers, func(ca cert.Certificate) bool { return old.CheckSignature(ca.PublicKey()) })
	if issuer < 0 {
		return nil, "", errors.New("was not signed by this authority: pass the one that signed it as --old-ca")
	}
	if old.Curve() != r.ca.Cert.Curve() {
		return nil, "", fmt.Errorf("has a %s key but the CA is %s: it needs a new key, from 'laneway cert sign'", old.Curve(), r.ca.Cert.Curve())
	}
	lifetime := r.duration
	if length := r.chosenLength(old, r.issuers[issuer]); lifetime == 0 && r.now.Add(length).Before(r.ca.Cert.NotAfter()) {
		lifetime = max(length-pki.ClockSlack, min(length, pki.ClockSlack))
	}
	if next = r.signed[id]; next == nil {
		t := cert.TBSCertificate{
			Version: old.Version(), Name: old.Name(), Networks: old.Networks(), UnsafeNetworks: old.UnsafeNetworks(),
			Groups: old.Groups(), PublicKey: old.PublicKey(),
		}
		if next, err = r.ca.Sign(t, r.now, lifetime); err != nil {
			return nil, "", fmt.Errorf("cannot be renewed: %w", err)
		}
		r.signed[id] = next
	}
	until := next.NotAfter().UTC().Format(time.RFC3339)
	switch {
	case next.Issuer() != old.Issuer() || next.NotAfter().Unix() != old.NotAfter().Unix():
		return next, "is renewed until " + until, nil
	case old.NotAfter().Sub(r.now) < lengthOf(old)/2:
		r.stuck = fmt.Errorf("%q already ends with its CA, at %s: make a new one with 'laneway cert ca', and pass this one as --old-ca", old.Name(), until)
	}
	return nil, "is unchanged: it already lasts until " + until, nil
}

// chosenLength returns how long c was meant to last. One that ends with its CA got only the time that was left: it stands
// for the last of its key's that ended sooner, or else for the CA's whole life.
func (r *renewal) chosenLength(c, issuer cert.Certificate) time.Duration {
	endsSooner := func(c cert.Certificate) bool { return issuer.NotAfter().Sub(c.NotAfter()) > time.Second }
	if endsSooner(c) {
		return lengthOf(c)
	}
	chosen := slices.DeleteFunc(slices.Clone(r.earlier[string(c.PublicKey())]), func(e cert.Certificate) bool { return e.Issuer() != c.Issuer() || !endsSooner(e) })
	if len(chosen) == 0 {
		return lengthOf(issuer)
	}
	last := slices.MaxFunc(chosen, func(a, b cert.Certificate) int { return a.NotBefore().Compare(b.NotBefore()) })
	return max(lengthOf(c), lengthOf(last))
}

func lengthOf(c cert.Certificate) time.Duration { return c.NotAfter().Sub(c.NotBefore()) }
