package fleetcmd

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/cli/certcmd"
	"laneway/internal/cli/safefile"
	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

const (
	// defaultHostDir is what the package's laneway.service runs from, as serviceGroup.
	defaultHostDir = "/etc/laneway"
	serviceGroup   = "laneway"

	configFile = "config.yml"
	memberFile = "fleet.yml"
	// pendingKey holds a new host's key until configFile does, so that a join whose reply is lost can be repeated.
	pendingKey = "join.key"
)

const memberText = `# Written by 'laneway join'. This is the policy that the host joined under, and it pins the fleet's key.
# The daemon keeps later ones, and its renewed certificates, in its state directory.
fleet:
  policy: |
    %s
`

// hostDir is the configuration directory of a host that joins.
type hostDir struct {
	path string
	lock *os.File
	// own has the Certs of a host that is in the network already, and the Key of any host once needKey has returned.
	own     pki.Material
	mark    uint32
	madeKey bool
}

func openHostDir(path string) (_ *hostDir, err error) {
	d := &hostDir{path: filepath.Clean(path)}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	if d.lock, err = safefile.Lock(path); err != nil {
		return nil, err
	}
	if err := d.read(); err != nil {
		d.close()
		return nil, fmt.Errorf("%s has a configuration that does not load, so correct or remove it: %w", path, err)
	}
	return d, nil
}

func (d *hostDir) close() { d.lock.Close() }

func (d *hostDir) file(name string) string { return filepath.Join(d.path, name) }

func (d *hostDir) adopted() bool { return len(d.own.Certs) > 0 }

// read takes the credentials of an existing configuration. Files that name none, such as an image's tuning, await ours.
func (d *hostDir) read() error {
	f, err := config.Load(d.path)
	if err == nil {
		d.mark = f.Config.Listen.SoMark
		d.own, err = pki.Read(f.Config.PKI)
		return err
	}
	if _, missing := os.Lstat(d.file(configFile)); missing != nil && config.NamesNoHost(err) {
		return nil
	}
	return err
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
	if err := safefile.Write(d.file(memberFile), fmt.Appendf(nil, memberText, certcmd.IndentPEM(p.PEM()))); err != nil {
		return err
	}
	if err := os.Chmod(d.file(memberFile), 0o644); err != nil { // it holds no secret, and the daemon may run as anyone
		return err
	}
	if !d.adopted() {
		text, err := certcmd.JoinedConfig(certs[0], d.own.Key, p)
		if err != nil {
			return err
		}
		if err := safefile.Create(d.file(configFile), text); err != nil {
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

// service returns the ID of the package's group, if its unit runs from this directory.
func (d *hostDir) service() (gid int, ok bool) {
	group, err := user.LookupGroup(serviceGroup)
	if err == nil {
		gid, err = strconv.Atoi(group.Gid)
	}
	return gid, err == nil && d.path == defaultHostDir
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
	if d.adopted() {
		return fmt.Sprintf("If the daemon runs from the directory %s, run 'laneway reload'. Otherwise start it with: %s", d.path, start)
	}
	return "Start the daemon with: " + start
}
