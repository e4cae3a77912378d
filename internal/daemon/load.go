package daemon

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/logging"
	"laneway/internal/pki"
	"laneway/internal/statedir"
	"laneway/internal/tun"
)

// loaded is a configuration and its certificates, checked against each other.
type loaded struct {
	file     *config.File
	id       *pki.Identity
	state    statedir.Dir // to read from: it may not exist yet
	warnings []string
}

// load makes every check that needs no device or socket, so that a start, a
// reload and -test refuse the same files.
func load(path string) (*loaded, error) {
	file, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	id, err := pki.Load(file.Config.PKI, time.Now())
	if err != nil {
		return nil, file.Locate(err)
	}
	overlay, err := file.CheckOverlay(id.Networks())
	if err != nil {
		return nil, err
	}
	if _, err := firewall.New(file.Config.Firewall, id.Newest(), id.CAs()); err != nil {
		return nil, file.Locate(err)
	}
	if _, err := tun.OptionsFrom(file.Config.Tun, id.Networks(), 1).DeviceMTU(); err != nil && !file.Config.Tun.Disabled {
		return nil, file.Locate(err)
	}
	l := &loaded{file: file, id: id, state: statedir.Find(file.Config.State.Dir, path), warnings: []string{}}
	for _, w := range slices.Concat(file.Warnings, overlay, file.CheckGateway(id.UnsafeNetworks())) {
		l.warnings = append(l.warnings, w.String())
	}
	for _, skipped := range id.Skipped() {
		l.warnings = append(l.warnings, file.Locate(skipped).Error())
	}
	l.recallBlocklists()
	if err := l.id.CheckOwn(time.Now()); err != nil {
		l.warnings = append(l.warnings, file.Problem("pki.cert", "%v", err).String())
	}
	return l, nil
}

// createState returns the state directory, or none if it cannot be used.
func (l *loaded) createState(log *slog.Logger) statedir.Dir {
	if err := l.state.Create(); err != nil {
		log.Warn("Running with no state directory, so nothing is remembered across a restart. Check state.dir", "error", err)
		return statedir.None
	}
	return l.state
}

func (l *loaded) logWarnings(log *slog.Logger) {
	for _, w := range l.warnings {
		log.Warn("Check the configuration", "problem", w)
	}
}

// Test checks a configuration and its certificates, and prints it without secrets.
// The verdict and the warnings are comments, so the output is YAML. With strict, a warning fails the test.
func Test(path string, strict bool, out io.Writer) error {
	l, err := load(path)
	if err != nil {
		return err
	}
	if strict && len(l.warnings) > 0 {
		return fmt.Errorf("-strict allows no warning:\n%s", strings.Join(l.warnings, "\n"))
	}
	report := l.file.Redacted()
	for _, w := range l.warnings {
		report += "# Warning: " + logging.Escape(w) + "\n"
	}
	for _, c := range l.id.Credentials() {
		fingerprint, _ := c.Cert.Fingerprint() // it has been parsed
		report += "# Certificate: " + fingerprint + "\n"
	}
	trust := l.id.Trust()
	report += fmt.Sprintf("# Digests: blocklist %s, authorities %s\n", trust.BlocklistDigest, trust.AuthoritiesDigest)
	_, err = fmt.Fprintf(out, "%s# The configuration is valid, for %s at %s.\n", report, logging.Escape(l.id.Name()), l.id.Networks()[0])
	return err
}
