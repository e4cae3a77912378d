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
	member   *membership  // nil unless the host follows a fleet
	left     *leftFleet   // nil unless it has done so before
	warnings []string
}

// read returns all that the files and the state directory hold, but for the identity.
func read(path string, before memory) (*loaded, pki.Material, error) {
	file, err := config.Load(path)
	if err != nil {
		return nil, pki.Material{}, err
	}
	l := &loaded{file: file, state: statedir.Find(file.Config.State.Dir, path), warnings: []string{}}
	material, err := pki.Read(file.Config.PKI)
	if err == nil {
		err = l.readFleet(path, material, before)
	}
	if err != nil {
		return nil, material, file.Locate(err)
	}
	return l, material, nil
}

// load makes every check that needs no device or socket, so that a start, a
// reload and -test refuse the same files.
func load(path string, before memory) (*loaded, error) {
	l, material, err := read(path, before)
	if err != nil {
		return nil, err
	}
	file := l.file
	cfg, material := l.member.apply(file.Config, material)
	if l.left != nil {
		material.Revoked, l.warnings = l.left.state.Revoked(), append(l.warnings, l.left.warning())
		material.Expelled, material.CAs = l.left.state.Expels, l.left.stillTrusted(material.CAs)
	}
	id, err := pki.New(material, time.Now())
	if err != nil {
		return nil, file.Locate(err)
	}
	l.id = id
	overlay, err := file.CheckOverlay(id.Networks())
	if err != nil {
		return nil, err
	}
	if _, err := firewall.New(cfg.Firewall, id.Newest(), id.CAs()); err != nil {
		return nil, file.Locate(err)
	}
	if _, err := tun.OptionsFrom(file.Config.Tun, id.Networks(), 1).DeviceMTU(); err != nil && !file.Config.Tun.Disabled {
		return nil, file.Locate(err)
	}
	if l.member != nil {
		if err := l.member.takeSettings(id.Networks()); err != nil {
			l.warnings = append(l.warnings, "none of the fleet's settings is in force: "+err.Error())
		}
	}
	withShared := *file
	withShared.Config = cfg
	for _, w := range slices.Concat(file.Warnings, overlay, withShared.CheckGateway(id.UnsafeNetworks()), withShared.CheckExposed()) {
		l.warnings = append(l.warnings, w.String())
	}
	for _, skipped := range id.Skipped() {
		l.warnings = append(l.warnings, file.Locate(skipped).Error())
	}
	if before.blocklists == nil { // a running daemon knows better than its record, which a full disk leaves outdated
		before.blocklists = l.recallBlocklists()
	}
	l.keepUnmounted(before.blocklists)
	if err := l.id.CheckOwn(time.Now()); err != nil {
		l.warnings = append(l.warnings, file.Problem("pki.cert", "%v", err).String())
	}
	return l, nil
}

// config returns the files' configuration, with what a fleet adds to it.
func (l *loaded) config() *config.Config {
	if l.member == nil {
		return l.file.Config
	}
	cfg, _ := l.member.apply(l.member.own, pki.Material{})
	return cfg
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
	l, err := load(path, memory{})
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
	if l.member != nil {
		report += fmt.Sprintf("# The fleet's policy %d adds to this: see 'laneway fleet policy' at its authority.\n", l.member.state.Policy.Serial)
		shared, outcome := l.member.state.Settings(), l.member.shared
		for _, key := range shared.Keys() {
			if outcome.unfit == nil && !slices.Contains(slices.Concat(outcome.skipped.Own, outcome.skipped.Unknown), key) {
				report += "# From the fleet: " + logging.Escape(key+": "+shared[key]) + "\n"
			}
		}
	}
	trust := l.member.trust(l.id)
	report += fmt.Sprintf("# Digests: blocklist %s, authorities %s\n", trust.BlocklistDigest, trust.AuthoritiesDigest)
	_, err = fmt.Fprintf(out, "%s# The configuration is valid, for %s at %s.\n", report, logging.Escape(l.id.Name()), l.id.Networks()[0])
	return err
}
