package fleetcmd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

type exportOptions struct {
	config string
	force  bool
}

func exportCommand() *cobra.Command {
	var o exportOptions
	cmd := &cobra.Command{
		Use:   "export [NAME]",
		Short: "Print the policy as a file, for a host that cannot join",
		Long: `Print the trusted CAs and the blocklist, for a host that runs Nebula. With its NAME, also print its lighthouses,
its roles, its shared rules and its certificate, renewed if that is past half its life or the CA has changed.

Put the file in the directory that the host's -config names, under a name that sorts after the others, and reload.
It holds no private key. Once the fleet has had a second CA, its CAs replace the host's pki.ca.

The file allows for these settings of the host's own: other CAs in pki.ca, pki.blocklist, rules with ca_sha,
listen.port, relay.use_relays, fleet.shared_rules and firewall.default_local_cidr_any.
A host that has joined reports them. For another, give them once with --config.
A file that its pki.ca names must be beside it.`,
		Example: "  laneway fleet export old-1 >fleet.yml && scp fleet.yml old-1:/etc/nebula/",
		Args:    arguments(0, 1, "one host's name or overlay address at most"),
		RunE:    onFleet(o.run),
	}
	cmd.Flags().StringVar(&o.config, "config", "", "the `PATH` of a copy of the host's own settings, which need no key")
	cmd.Flags().BoolVar(&o.force, "force", false, "with no NAME, even though some hosts need the file that has their certificate")
	return cmd
}

func (o *exportOptions) run(f *fleet, args []string) (err error) {
	if err := f.importDirectory(); err != nil {
		return err
	}
	var e *exported
	if len(args) == 1 {
		e, err = o.forHost(f, args[0])
	} else {
		e, err = o.forAnyHost(f)
	}
	if err != nil {
		return err
	}
	for _, caveat := range e.caveats {
		say(f.Cmd.ErrOrStderr(), "# warning: %s", caveat) // a comment, in case both streams go to the file
	}
	var file strings.Builder
	if err := e.write(&file); err != nil {
		return err
	}
	f.outcome.File, f.outcome.Warnings = file.String(), append(f.outcome.Warnings, e.caveats...)
	return f.print(file.String())
}

func (o *exportOptions) forAnyHost(f *fleet) (*exported, error) {
	if o.config != "" {
		return nil, fmt.Errorf("--config needs the name of the host that %s is from", o.config)
	}
	p, err := f.Newest(f.ctx)
	if err == nil && !o.force {
		err = f.checkNoneLivesOnExports()
	}
	if err != nil {
		return nil, err
	}
	return exportFor(p, nil, nil)
}

func (f *fleet) checkNoneLivesOnExports() error {
	written, err := f.InHostsFiles()
	if err != nil {
		return err
	}
	names, err := f.LivingOnExports(f.ctx, written)
	if len(names) > 0 {
		err = fmt.Errorf("a file with no certificate would cut off the hosts that have theirs from an export: %s. "+
			"Export each by its name, and pass --force for the file that the others get", someOf(names, maxNamed))
	}
	return err
}

func (o *exportOptions) forHost(f *fleet, name string) (*exported, error) {
	keys, _, err := f.keys()
	if err != nil {
		return nil, err
	}
	h, err := f.Current(f.ctx, keys, name)
	if err != nil {
		return nil, err
	}
	certs, certsErr := h.Certs()
	p, err := f.Newest(f.ctx)
	if err := cmp.Or(certsErr, err); err != nil {
		return nil, err
	}
	own, err := o.ownSettings(f, h, p)
	if err != nil {
		return nil, err
	}
	e, err := exportFor(p, certs, own)
	if err != nil {
		return nil, err
	}
	if own != nil && own.BarsMore {
		return nil, errors.New("the host's own blocklist names too many peers to report, and Nebula would admit their renewals: give its settings with --config")
	} else if own != nil {
		renewals, err := f.Renewals(f.ctx, own.Barred)
		if err != nil {
			return nil, err
		}
		e.PKI.Blocklist = append(e.PKI.Blocklist, renewals...)
	}
	if own != nil && own.LastCredentials > memberFile {
		e.caveats = append(e.caveats, fmt.Sprintf("the host's %q would override a file named %s: name this one %q",
			own.LastCredentials, memberFile, strings.TrimSuffix(own.LastCredentials, filepath.Ext(own.LastCredentials))+"_"+memberFile))
	}
	if own == nil && h.Membership != nil {
		e.caveats = append(e.caveats, "the host has not reported its own settings: if it has fleet.shared_rules: false or other CAs, give those with --config")
	}
	if h.Witness && e.Lighthouse.AmLighthouse {
		e.caveats = append(e.caveats, "the authority waits for this lighthouse's copy of the records, which Nebula does not keep: "+
			"after its rollback, start the authority once with --trust-database")
	}
	return e, nil
}

// ownSettings returns nil if they are not known.
func (o *exportOptions) ownSettings(f *fleet, h *store.Host, p *policy.Signed) (own *policy.Own, err error) {
	if o.config != "" {
		if own, err = readOwn(o.config, p); err != nil {
			return nil, fmt.Errorf("--config: %w", err)
		}
	}
	if own, err = f.NoteExport(f.ctx, h.ID, own); own == nil && filepath.IsLocal(h.Current.Name) {
		own, _ = readOwn(f.File(h.Current.Name+".yml"), p) // which only a host from "init" has
	}
	return own, err
}

func readOwn(path string, p *policy.Signed) (*policy.Own, error) {
	files, err := config.ReadDraft(path)
	if err != nil {
		return nil, err
	}
	if files = withoutExports(files); len(files.Files) == 0 {
		return nil, fmt.Errorf("%s has no YAML but for exports", path)
	}
	f, err := files.LoadPart()
	if err != nil {
		return nil, err
	}
	ca, err := copiedCA(f, path)
	if err != nil {
		return nil, err
	}
	m, err := pki.Read(config.PKI{CA: ca}) // which goes on to fail for want of a certificate
	if f.Config.PKI.CA != "" && len(m.CAs) == 0 {
		return nil, f.Locate(err)
	}
	if i := slices.IndexFunc(m.CAs, func(c cert.Certificate) bool { return !c.IsCA() }); i >= 0 {
		return nil, f.Problem("pki.ca", "%q is not a CA", m.CAs[i].Name())
	}
	own := p.OwnOf(f, m.CAs)
	own.Barred = policy.Holders{} // whose they are is for NoteExport to find
	for _, entry := range f.Config.PKI.Blocklist {
		for _, fingerprint := range pki.FingerprintsIn(entry) {
			if _, fleets := slices.BinarySearch(p.Blocklist, fingerprint); !fleets {
				own.Barred[fingerprint] = policy.Holder{}
			}
		}
	}
	return own, nil
}

// copiedCA returns pki.ca for the copy at path. What this machine has at one of the host's paths is another file.
func copiedCA(f *config.File, path string) (string, error) {
	ca, dir := f.Config.PKI.CA, path
	if ca == "" || config.IsInlinePEM(ca) {
		return ca, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	if !info.IsDir() {
		dir = filepath.Dir(path)
	}
	switch {
	case filepath.IsLocal(ca):
		return filepath.Join(dir, ca), nil
	case samePlace(filepath.Dir(ca), dir):
		return ca, nil
	}
	return "", f.Problem("pki.ca", "names a file that is not part of the copy: put the host's in %s, and give only its name here", dir)
}
