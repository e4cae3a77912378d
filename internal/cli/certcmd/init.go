package certcmd

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/policy"
	"laneway/internal/logging"
	"laneway/internal/pki"
	"laneway/internal/safefile"
)

type initOptions struct {
	open                 OpenFleet
	network, dir, groups string
	lighthouse, allow    []string
	stripe               bool
	version              uint
	duration             time.Duration
}

// Init returns the init command.
func Init(open OpenFleet) *cobra.Command {
	o := initOptions{open: open}
	cmd := &cobra.Command{
		Use:   "init --lighthouse ADDRESS[:PORT] NAME...",
		Short: "Start a network, or add hosts to one",
		Long: `Write NAME.yml for each host: a whole configuration, with its certificate and private key inside.

The first run creates the authority, ca.crt and ca.key. The hosts find each other through the lighthouses,
and must be able to reach them by UDP. The first --lighthouse is the network's first host, the second is
its second, and so on. NAME=ADDRESS makes any new host one.

Run it again in the same directory, with the same --lighthouse, to add hosts. It knows the hosts from
their .crt files, and leaves those as they are, so a script can run it twice.
In a fleet's directory, new hosts also get the fleet's lighthouses and cipher, and 'laneway fleet serve' must be running.

Hosts answer ping and nothing else, unless you pass --allow.`,
		Example: `  laneway init --lighthouse 192.0.2.1 alpha beta
  laneway init --dir farm --lighthouse 192.0.2.1,198.51.100.1 north south
  laneway init --dir farm --lighthouse 192.0.2.1,198.51.100.1 --groups render --allow tcp/22 render-{1..900}`,
		Args: func(cmd *cobra.Command, names []string) error {
			if len(names) == 0 {
				return errors.New("init takes the name of each host to add")
			}
			return require(cmd, "lighthouse")
		},
		RunE: o.run,
	}
	f := cmd.Flags()
	f.StringSliceVar(&o.lighthouse, "lighthouse", nil, "each lighthouse's real address or DNS name; the port is 4242 unless given (required)")
	f.StringVar(&o.groups, "groups", "", "comma-separated groups for these hosts, for firewall rules and metrics")
	f.StringSliceVar(&o.allow, "allow", nil, "what other hosts may reach on these: tcp/PORT, udp/PORT, tcp/FIRST-LAST, or any")
	f.BoolVar(&o.stripe, "stripe", false, "set lanes.stripe, so that one connection from these hosts fills every path")
	f.StringVar(&o.dir, "dir", ".", "the network's directory")
	f.StringVar(&o.network, "network", "", "the overlay's addresses: 10.76.0.0/16, or the next that this machine does not use (first run only)")
	f.UintVar(&o.version, "cert-version", 2, "certificate format; Nebula 1.9 and earlier need 1 (first run only)")
	f.DurationVar(&o.duration, "duration", defaultCALifetime, "how long the authority and its hosts are valid (first run only)")
	return cmd
}

func (o *initOptions) run(cmd *cobra.Command, names []string) error {
	inbound, err := parseAllow(o.allow)
	if err != nil {
		return err
	}
	if err := safefile.MkdirAll(o.dir); err != nil {
		return err
	}
	lock, err := safefile.Lock(o.dir) // or two runs could give out one address
	if err != nil {
		return err
	}
	defer lock.Close()
	return o.open.with(Directory{o.dir, cmd}, func(fleet *admin.Admin) error { return o.addHosts(cmd, fleet, names, inbound) })
}

// addHosts does the work of run. fleet may be nil.
func (o *initOptions) addHosts(cmd *cobra.Command, fleet *admin.Admin, names []string, inbound []opening) error {
	var out outputs
	ca, err := o.authority(cmd, &out)
	if err != nil {
		return err
	}
	firstRun := len(out.files) > 0
	certs, err := neighbours(cmd, o.dir)
	if err != nil {
		return fmt.Errorf("finding the addresses in use: %w; restore or remove a damaged file, or give the network a directory of its own with --dir", err)
	}
	certs = append(certs, o.halfEnrolled(ca, names, &out)...)
	book, err := o.addressBook(cmd, ca, certs, firstRun)
	if err != nil {
		return err
	}
	if fleet != nil {
		if err := book.addFleet(cmd.Context(), fleet, names); err != nil {
			return err
		}
	}
	hosts, err := enrol(book, names)
	if err != nil {
		return err
	}
	lighthouses, err := o.lighthouses(book)
	if err != nil {
		return err
	}

	var summary strings.Builder
	var issued []cert.Certificate
	out.record = func() error { return o.record(cmd, fleet, issued, lighthouses) }
	for _, h := range hosts {
		file := hostFile{
			Name: h.name, Network: h.network, CA: string(out.pem(ca.Cert)), Lighthouses: lighthouses, Inbound: inbound,
			Version1: ca.Cert.Version() == cert.Version1, Stripe: o.stripe, Shared: policy.Rules{Cipher: book.rules.Cipher},
		}
		path, outcome := o.path(h.name+".yml"), ""
		if h.cert != nil {
			if _, err := os.Stat(path); err != nil {
				path = h.cert.path
			}
			outcome, err = " (enrolled before)", o.checkExisting(cmd, h.cert, file)
			if book.isRevoked(h.cert) {
				outcome = " (REVOKED, so this file is of no use: remove it and its .crt to add the host again)"
			}
		} else {
			warnOfSharedAddress(cmd, h.name, []netip.Prefix{h.network}, certs)
			var c cert.Certificate
			c, err = o.addHost(&out, ca, &file)
			issued = append(issued, c)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(&summary, "%s: %s%s\n", path, file.Summary(), outcome)
	}
	fmt.Fprintf(&summary, "\nEach .yml holds a private key. Copy it to its host, and run there: sudo laneway -config NAME.yml\n"+
		"Keep %s safe: it can add hosts. The certificates expire on %s.\n", o.path("ca.key"), ca.Cert.NotAfter().UTC().Format(time.DateOnly))
	out.add(stdio, []byte(summary.String()))
	if err := out.write(cmd); err != nil || fleet == nil {
		return err
	}
	if err := fleet.Deliver(cmd.Context(), issued); err != nil { // the authority notes it as it reads the files
		cmd.PrintErrln("warning:", logging.Escape(err.Error()))
	}
	return nil
}

// record notes the new hosts, before their files are written.
func (o *initOptions) record(cmd *cobra.Command, fleet *admin.Admin, issued []cert.Certificate, lighthouses []lighthouse) error {
	if len(issued) == 0 {
		return nil
	}
	if err := restamp(o.dir); err != nil { // an older copy would give out addresses that are in use
		return err
	}
	if fleet != nil {
		if err := fleet.Reserve(cmd.Context(), issued); err != nil {
			return err
		}
	}
	if err := writeLighthouses(o.path(lighthousesFile), lighthouses); err != nil {
		return err
	}
	return addToLedger(o.path(issuedFile), []byte(pki.EncodeCerts(issued...)))
}

// halfEnrolled finds the hosts that have a configuration but no .crt, as a run that is killed leaves one.
// It adds that file to out for those among names.
func (o *initOptions) halfEnrolled(ca *pki.Signer, names []string, out *outputs) (found []neighbour) {
	entries, _ := os.ReadDir(o.dir) // as neighbours has
	for _, entry := range entries {
		name, isConfig := strings.CutSuffix(entry.Name(), ".yml")
		path := o.path(name + ".crt")
		if _, err := os.Lstat(path); !isConfig || err == nil {
			continue
		}
		text, _ := config.ReadFile(o.path(entry.Name())) // what cannot be read is not init's, and is not overwritten
		certs, _ := pki.ParseCerts(text)
		if i := slices.IndexFunc(certs, func(c cert.Certificate) bool { return c.Name() == name && c.Issuer() == pki.Fingerprint(ca.Cert) }); i >= 0 {
			found = append(found, neighbour{certs[i], path})
			if slices.Contains(names, name) {
				out.addCerts(path, "", certs[i])
			}
		}
	}
	return found
}

// reservedNames would give a host one of the files that are meant for every host.
var reservedNames = []string{"blocklist", "trust"}

func enrol(book *addressBook, names []string) ([]member, error) {
	var hosts []member
	for i, name := range names {
		if err := pki.CheckName(name); err != nil {
			return nil, err
		}
		if slices.Contains(names[:i], name) {
			return nil, fmt.Errorf("%s is named twice", name)
		}
		host, err := book.enrol(name)
		if err != nil {
			return nil, err
		}
		if host.cert == nil && slices.Contains(reservedNames, name) {
			return nil, fmt.Errorf("%q cannot be a host's name: a fleet sends %s.yml to every host", name, name)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// checkExisting tells of flags that ask for something else than a host already has, since init changes no file.
func (o *initOptions) checkExisting(cmd *cobra.Command, c *neighbour, asked hostFile) error {
	groups := slices.Sorted(slices.Values(c.Groups()))
	if cmd.Flags().Changed("groups") && !slices.Equal(groups, slices.Sorted(slices.Values(SplitList(o.groups)))) {
		return fmt.Errorf("--groups: %s already has the groups %q; change them with 'laneway fleet groups', or sign its key again with 'laneway cert sign --in-pub'", c.path, groups)
	}
	asked.Cert, asked.Key = "-", "-"
	want, err := asked.render()
	settings, _, _ := bytes.Cut(want, []byte("\npki:"))
	path := o.path(asked.Name + ".yml")
	if have, unreadable := os.ReadFile(path); unreadable == nil && !bytes.HasPrefix(have, settings) {
		cmd.PrintErrf("warning: %s is not what these flags would write, and is left as it is.\n", path)
	}
	return err
}

func (o *initOptions) path(name string) string { return filepath.Join(o.dir, name) }

// authority opens the directory's CA, or makes one and adds its files to out.
func (o *initOptions) authority(cmd *cobra.Command, out *outputs) (*pki.Signer, error) {
	if _, err := os.Stat(o.path("ca.crt")); !errors.Is(err, fs.ErrNotExist) {
		return o.existingAuthority(cmd)
	}
	if _, err := os.Lstat(o.path("ca.key")); err == nil {
		return nil, fmt.Errorf("%s has no ca.crt beside it: restore that, or remove the key if it has signed no host", o.path("ca.key"))
	}
	version, err := parseVersion(o.version)
	if err != nil {
		return nil, err
	}
	ca, err := pki.NewSigner(cert.TBSCertificate{Name: "Laneway CA", Version: version}, time.Now(), o.duration)
	if err != nil {
		return nil, err
	}
	out.add(o.path("ca.key"), cert.MarshalSigningPrivateKeyToPEM(ca.Cert.Curve(), ca.Key))
	out.addCerts(o.path("ca.crt"), "", ca.Cert)
	return ca, nil
}

// existingAuthority refuses the flags of a first run that ask for another CA than the directory has.
func (o *initOptions) existingAuthority(cmd *cobra.Command) (*pki.Signer, error) {
	ca, err := openAuthority(cmd, o.path("ca.crt"), o.path("ca.key"))
	switch {
	case err != nil:
		return nil, err
	case cmd.Flags().Changed("cert-version") && o.version != uint(ca.Cert.Version()):
		return nil, fmt.Errorf("--cert-version: the authority in %s is version %d, and so are its hosts", o.path("ca.crt"), ca.Cert.Version())
	case cmd.Flags().Changed("duration") && (ca.Cert.NotAfter().Sub(ca.Cert.NotBefore())-pki.ClockSlack-o.duration).Abs() > time.Second:
		return nil, fmt.Errorf("--duration: hosts last as long as the authority in %s, until %s; for less, use 'laneway cert sign'",
			o.path("ca.crt"), ca.Cert.NotAfter().UTC().Format(time.RFC3339))
	}
	return ca, nil
}

func (o *initOptions) addHost(out *outputs, ca *pki.Signer, host *hostFile) (cert.Certificate, error) {
	key, err := pki.NewHostKey(ca.Cert.Curve(), rand.Reader)
	if err != nil {
		return nil, err
	}
	t := cert.TBSCertificate{Version: ca.Cert.Version(), Name: host.Name, Networks: []netip.Prefix{host.Network}, PublicKey: key.Public}
	t.Groups = SplitList(o.groups)
	c, err := ca.Sign(t, time.Now(), 0)
	if err != nil {
		return nil, err
	}
	host.Cert, host.Key = string(out.pem(c)), string(cert.MarshalPrivateKeyToPEM(c.Curve(), key.Private))
	text, err := host.render()
	out.add(o.path(host.Name+".yml"), text)
	out.addCerts(o.path(host.Name+".crt"), "", c)
	return c, err
}
