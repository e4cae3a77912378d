package fleetcmd

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/user"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/cli/certcmd"
	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
	"laneway/internal/safefile"
)

const (
	// serviceGroup is what the package's laneway.service runs as.
	serviceGroup = "laneway"

	configFile = "config.yml"
	memberFile = "fleet.yml"
	// pendingKey holds a new host's key until configFile does, so that a join whose reply is lost can be repeated.
	pendingKey = "join.key"
)

// These take the place of what the authority has yet to send.
const (
	standInPolicy = "to come"
	standInConfig = "pki: {ca: to come, cert: to come, key: to come}"
)

// hostDir is the configuration directory of a host that joins.
type hostDir struct {
	path    string
	lock    *os.File
	daemons daemonPaths
	files   config.Draft
	cfg     *config.Config // from those files
	// own has the Certs of a host that is in the network already, and the Key of any host once needKey has returned.
	own     pki.Material
	madeKey bool
}

// openHostDir makes every check that needs no authority, so that no token is spent on a host that could not follow the fleet.
func openHostDir(path string, daemons daemonPaths) (_ *hostDir, err error) {
	d := &hostDir{path: filepath.Clean(path), daemons: daemons}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	if d.lock, err = safefile.Lock(path); err != nil {
		return nil, err
	}
	if err := d.check(); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *hostDir) close() { d.lock.Close() }

func (d *hostDir) file(name string) string { return filepath.Join(d.path, name) }

func (d *hostDir) adopted() bool { return len(d.own.Certs) > 0 }

func (d *hostDir) check() error {
	if err := d.read(); err != nil {
		return fmt.Errorf("%s has a configuration that does not load, so correct or remove it: %w", d.path, err)
	}
	d.daemons.running = append(d.daemons.running, configsAt(d.cfg.Control.Socket)...)
	if err := d.daemons.checkReads(d.path); err != nil {
		return err
	}
	_, _, err := d.joined(standInPolicy, []byte(standInConfig))
	return err
}

// read takes the credentials of an existing configuration. Files that name none, such as an image's tuning, await ours.
func (d *hostDir) read() (err error) {
	if d.files, err = config.ReadDraft(d.path); err != nil {
		return err
	}
	f, err := d.files.LoadPart()
	if err != nil {
		return err
	}
	d.cfg = f.Config
	if _, missing := os.Lstat(d.file(configFile)); missing == nil || d.cfg.PKI.Key != "" {
		if _, err = d.files.Load(); err == nil {
			d.own, err = pki.Read(d.cfg.PKI)
		}
		return err
	}
	if f, err = withoutExports(d.files).LoadPart(); err == nil && f.Config.PKI.Cert != "" {
		return f.Problem("pki.cert", "has no pki.key, and would not fit a new one")
	}
	return err
}

// joined returns the files as a join leaves them, and what a daemon makes of those. Only a new host gets hostConfig.
func (d *hostDir) joined(pem string, hostConfig []byte) (next config.Draft, f *config.File, err error) {
	next = config.Draft{Dir: d.path, Files: map[string][]byte{d.file(memberFile): nil}}
	maps.Copy(next.Files, d.files.Files)
	for path, text := range next.Files {
		if next.Files[path], err = d.edit(path, text, pem); err != nil {
			return next, nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if !d.adopted() {
		next.Files[d.file(configFile)] = hostConfig
	}
	if f, err = next.Load(); err != nil {
		return next, nil, fmt.Errorf("the daemon would refuse %s after a join: %w", d.path, err)
	}
	want := d.cfg.Fleet
	if want.Policy = pem; !reflect.DeepEqual(f.Config.Fleet, want) {
		return next, nil, f.Problem("fleet.policy", "cannot be replaced where it is: leave it to %s, in a section that is no alias", memberFile)
	}
	return next, f, nil
}

func (d *hostDir) edit(path string, text []byte, pem string) ([]byte, error) {
	if path != d.file(memberFile) && !isExported(text) {
		return text, nil
	}
	edited, err := editYAML(text, func(top section) {
		if isWholeExport(text) {
			top.dropExported()
			top.find("pki").keepBlocklistForNebula()
		}
		if isExported(text) {
			top.find("pki").keepStandIns(d.lackingCredentials())
		}
		if path == d.file(memberFile) {
			top.pinPolicy(pem)
		}
	})
	return exportHeader.ReplaceAllLiteral(edited, []byte(keptHeader)), err
}

// lackingCredentials returns the keys under pki for which an export must stand in, each with the digest of what the host's own files have.
func (d *hostDir) lackingCredentials() map[string]string {
	if !d.adopted() { // the export is for an earlier key
		return nil
	}
	var own config.PKI
	if f, err := withoutExports(d.files).LoadPart(); err == nil {
		own = f.Config.PKI
	}
	// No error counts here, since the export makes up for what cannot be read.
	lacking := map[string]string{"ca": config.ForNebula} // one that still runs would go back to CAs that the fleet has ended
	if cas, _ := pki.ReadCerts(own.CA); len(cas) == 0 {  // the policy adds the fleet's, and takes away the retired ones
		lacking["ca"], _ = config.CredentialDigest(own.CA)
	}
	if certs, _ := pki.ReadCerts(own.Cert); pki.EncodeCerts(pki.ByVersion(certs)...) != pki.EncodeCerts(pki.ByVersion(d.own.Certs)...) {
		lacking["cert"], _ = config.CredentialDigest(own.Cert)
	}
	return lacking
}

// follows reports whether the host has joined the fleet with that key before.
func (d *hostDir) follows(key policy.Key) bool {
	pinned, err := policy.OpenPinned(d.cfg.Fleet.Policy)
	return err == nil && pinned.Key == key
}

// needKey makes a new host's key, and has it on disk before the authority hears of it.
func (d *hostDir) needKey(curve cert.Curve) error {
	if d.own.Key != nil {
		return nil
	}
	text, err := config.ReadFile(d.file(pendingKey))
	if errors.Is(err, fs.ErrNotExist) {
		var key pki.KeyPair
		if key, err = pki.NewHostKey(curve, rand.Reader); err == nil {
			text, d.madeKey = cert.MarshalPrivateKeyToPEM(curve, key.Private), true
			err = safefile.Create(d.file(pendingKey), text)
		}
	}
	if err != nil {
		return err
	}
	if d.own.Key, _, d.own.Curve, err = cert.UnmarshalPrivateKeyFromPEM(text); err != nil {
		return fmt.Errorf("%s: %w", d.file(pendingKey), err)
	}
	return d.lock.Sync()
}

// refused leaves the directory as it was, and says how to start afresh.
func (d *hostDir) refused(err error) error {
	switch {
	case d.madeKey:
		return errors.Join(err, os.Remove(d.file(pendingKey)))
	case d.adopted():
		return fmt.Errorf("%w\nIt was asked for %q, whose certificate is in %s. To join as a new host, move the files that set pki out of that directory", err, d.own.Certs[0].Name(), d.path)
	case d.own.Key != nil:
		return fmt.Errorf("%w\nIt was asked for the key that an unfinished join left. To join as a new host, remove %s", err, d.file(pendingKey))
	}
	return err
}

// write stores the outcome of a join. The credentials come last, so no daemon can start with them and not follow the fleet.
func (d *hostDir) write(certs []cert.Certificate, p *policy.Signed) error {
	hostConfig, err := certcmd.JoinedConfig(certs[0], d.own.Key, p)
	if err != nil {
		return err
	}
	next, f, err := d.joined(p.PEM(), hostConfig)
	if err != nil {
		return err
	}
	if !d.adopted() {
		if err := checkFitsFleet(f, certs[0], p); err != nil {
			return fmt.Errorf("correct this, and then run the same command again: %w", err)
		}
	}
	if err := d.writeEdited(next); err != nil {
		return err
	}
	if !d.adopted() {
		if err := safefile.Create(d.file(configFile), hostConfig); err != nil {
			return err
		}
	}
	if _, err := os.Stat(d.file(pendingKey)); err != nil {
		return d.lock.Sync()
	}
	if err := errors.Join(d.shareWithService(), d.lock.Sync()); err != nil {
		return err
	}
	return os.Remove(d.file(pendingKey))
}

// checkFitsFleet is for the files that a new host had beforehand.
func checkFitsFleet(f *config.File, c cert.Certificate, p *policy.Signed) error {
	if f.Config.Cipher != p.Rules.Cipher {
		return f.Problem("cipher", "the fleet's shared rules say %s, and hosts with different ciphers cannot talk", p.Rules.Cipher)
	}
	_, err := f.CheckOverlay(c.Networks())
	return err
}

// writeEdited begins with the policy, which takes the place of what the other files lose.
func (d *hostDir) writeEdited(next config.Draft) error {
	member := d.file(memberFile)
	if err := safefile.Write(member, next.Files[member]); err != nil {
		return err
	}
	if !bytes.Contains(next.Files[member], []byte("PRIVATE KEY")) { // the daemon may run as anyone
		if err := os.Chmod(member, 0o644); err != nil {
			return err
		}
	}
	for path, text := range d.files.Files {
		if path != member && !bytes.Equal(text, next.Files[path]) {
			if err := safefile.Replace(path, next.Files[path]); err != nil {
				return err
			}
		}
	}
	return nil
}

// service returns the ID of the package's group, if its unit runs from this directory.
func (d *hostDir) service() (gid int, ok bool) {
	group, err := user.LookupGroup(serviceGroup)
	if err == nil {
		gid, err = strconv.Atoi(group.Gid)
	}
	return gid, err == nil && samePlace(d.path, cmp.Or(d.daemons.unit, defaultHostDir))
}

func (d *hostDir) shareWithService() error {
	if gid, ok := d.service(); ok {
		return errors.Join(os.Chown(d.file(configFile), -1, gid), os.Chmod(d.file(configFile), 0o640))
	}
	return nil
}

func (d *hostDir) nextStep() string {
	start := "laneway -config " + d.path
	if _, ok := d.service(); ok {
		start = "systemctl enable --now laneway"
	}
	switch running := slices.ContainsFunc(d.daemons.running, func(path string) bool { return samePlace(path, d.path) }); {
	case running && d.adopted():
		return "The daemon follows the fleet once you have run: laneway reload"
	case running:
		return "The daemon still has its earlier key, so restart it."
	case d.adopted():
		return fmt.Sprintf("If the daemon runs from the directory %s, run 'laneway reload'. Otherwise start it with: %s", d.path, start)
	}
	return "Start the daemon with: " + start
}
