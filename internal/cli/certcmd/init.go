package certcmd

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/pki"
)

type initOptions struct {
	lighthouse, network, dir string
	allow                    []string
	version                  uint
	duration                 time.Duration
}

// Init returns the init command.
func Init() *cobra.Command {
	var o initOptions
	cmd := &cobra.Command{
		Use:   "init --lighthouse ADDRESS[:PORT] NAME...",
		Short: "Start a network, or add hosts to one",
		Long: `Write NAME.yml for each host: a whole configuration, with its certificate and private key inside.

The first run creates the authority, ca.crt and ca.key, and makes the first host the lighthouse.
The others find each other through it, so they must be able to reach it by UDP at --lighthouse.
Run it again in the same directory to add hosts. It takes the addresses in use from the .crt files.

Hosts answer ping and nothing else, unless you pass --allow.`,
		Example: `  laneway init --lighthouse 192.0.2.1 alpha beta
  laneway init --lighthouse 192.0.2.1 --allow tcp/22,tcp/2049 gamma`,
		Args: func(cmd *cobra.Command, names []string) error {
			if len(names) == 0 {
				return errors.New("init takes the name of each host to add")
			}
			return require(cmd, "lighthouse")
		},
		RunE: o.run,
	}
	f := cmd.Flags()
	f.StringVar(&o.lighthouse, "lighthouse", "", "the first host's real address or DNS name; the port is 4242 unless given (required)")
	f.StringSliceVar(&o.allow, "allow", nil, "what other hosts may reach on these: tcp/PORT, udp/PORT, tcp/FIRST-LAST, or any")
	f.StringVar(&o.dir, "dir", ".", "the network's directory")
	f.StringVar(&o.network, "network", "10.42.0.0/16", "the overlay's addresses (first run only)")
	f.UintVar(&o.version, "cert-version", 2, "certificate format; Nebula 1.9 and earlier need 1 (first run only)")
	f.DurationVar(&o.duration, "duration", defaultCALifetime, "how long the authority and its hosts are valid (first run only)")
	return cmd
}

// hostName keeps a name usable as a file name and in DNS.
var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,200}$`)

func (o *initOptions) run(cmd *cobra.Command, names []string) error {
	host := hostFile{}
	var err error
	if host.Lighthouse, err = parseLighthouse(o.lighthouse); err != nil {
		return err
	}
	if host.Inbound, err = parseAllow(o.allow); err != nil {
		return err
	}
	var out outputs
	ca, err := o.authority(cmd, &out)
	if err != nil {
		return err
	}
	addresses, err := o.addressBook(cmd, ca)
	if err != nil {
		return err
	}
	if underlay, ok := host.Lighthouse.AddrPort(); ok && addresses.network.Contains(underlay.Addr()) {
		return fmt.Errorf("--lighthouse %s lies in the overlay %s: give its real address, or choose another --network", underlay.Addr(), addresses.network)
	}
	host.LighthouseAddr, host.CA = addresses.network.Addr().Next(), string(out.pem(ca.cert))

	var summary strings.Builder
	for _, name := range names {
		if !hostName.MatchString(name) || name == "ca" {
			return fmt.Errorf(`%q cannot be a host's name: use letters, digits, "-", "_" and ".", and not "ca"`, name)
		}
		host.Name = name
		if host.Network, err = addresses.take(); err != nil {
			return err
		}
		if err := o.addHost(&out, ca, host); err != nil {
			return err
		}
		fmt.Fprintf(&summary, "%s: %s\n", o.path(name+".yml"), host.Summary())
	}
	fmt.Fprintf(&summary, "\nEach .yml holds a private key. Copy it to its host, and run there: sudo laneway -config NAME.yml\n"+
		"Keep %s safe: it can add hosts. The certificates expire on %s.\n", o.path("ca.key"), ca.cert.NotAfter().UTC().Format(time.DateOnly))
	out.add(stdio, []byte(summary.String()))
	if err := os.MkdirAll(o.dir, 0o700); err != nil {
		return err
	}
	return out.write(cmd)
}

func (o *initOptions) path(name string) string { return filepath.Join(o.dir, name) }

// authority opens the directory's CA, or makes one and adds its files to out.
func (o *initOptions) authority(cmd *cobra.Command, out *outputs) (*authority, error) {
	if _, err := os.Stat(o.path("ca.crt")); !errors.Is(err, fs.ErrNotExist) {
		return o.existingAuthority(cmd)
	}
	version, err := parseVersion(o.version)
	if err != nil {
		return nil, err
	}
	ca, err := newAuthority(cert.TBSCertificate{Name: "Laneway CA", Version: version}, time.Now(), o.duration)
	if err != nil {
		return nil, err
	}
	out.add(o.path("ca.key"), cert.MarshalSigningPrivateKeyToPEM(ca.cert.Curve(), ca.key))
	out.addCerts(o.path("ca.crt"), "", ca.cert)
	return ca, nil
}

// existingAuthority refuses the flags of a first run that ask for another CA than the directory has.
func (o *initOptions) existingAuthority(cmd *cobra.Command) (*authority, error) {
	ca, err := openAuthority(cmd, o.path("ca.crt"), o.path("ca.key"))
	switch {
	case err != nil:
		return nil, err
	case cmd.Flags().Changed("cert-version") && o.version != uint(ca.cert.Version()):
		return nil, fmt.Errorf("--cert-version: the authority in %s is version %d, and so are its hosts", o.path("ca.crt"), ca.cert.Version())
	case cmd.Flags().Changed("duration") && (ca.cert.NotAfter().Sub(ca.cert.NotBefore())-clockSlack-o.duration).Abs() > time.Second:
		return nil, fmt.Errorf("--duration: hosts last as long as the authority in %s, until %s; for less, use 'laneway cert sign'",
			o.path("ca.crt"), ca.cert.NotAfter().UTC().Format(time.RFC3339))
	}
	return ca, nil
}

func (o *initOptions) addHost(out *outputs, ca *authority, host hostFile) error {
	key, err := pki.NewHostKey(ca.cert.Curve(), rand.Reader)
	if err != nil {
		return err
	}
	t := cert.TBSCertificate{Version: ca.cert.Version(), Name: host.Name, Networks: []netip.Prefix{host.Network}, PublicKey: key.Public}
	c, err := ca.sign(t, time.Now(), 0)
	if err != nil {
		return err
	}
	host.Cert, host.Key = string(out.pem(c)), string(cert.MarshalPrivateKeyToPEM(c.Curve(), key.Private))
	text, err := host.render()
	out.add(o.path(host.Name+".yml"), text)
	out.addCerts(o.path(host.Name+".crt"), "", c)
	return err
}
