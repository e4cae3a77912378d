// Package certcmd holds the commands that work on files and need no daemon: cert and init.
// Their flags and files are those of nebula-cert.
package certcmd

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"
)

// Cert returns the cert command with its subcommands.
func Cert(open OpenFleet) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cert",
		Short: "Create, sign and inspect certificates",
		Long: `Create, sign and inspect certificates. The files are Nebula's, and the flags are nebula-cert's.

A path of "-" means standard input or output. No command but renew changes a file, except to add to ` + issuedFile + `.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(caCommand(), signCommand(open), renewCommand(open), keygenCommand(), printCommand(), verifyCommand())
	return cmd
}

// onlyFlags refuses arguments, and the absence of any required flag. Cobra checks it before a
// command runs, so that a failure counts as misuse.
func onlyFlags(required ...string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			return fmt.Errorf("%q needs a flag before it: %s", args[0], strings.TrimSuffix(cmd.UseLine(), " [flags]"))
		}
		return require(cmd, required...)
	}
}

func require(cmd *cobra.Command, flags ...string) error {
	for _, name := range flags {
		if flag := cmd.Flags().Lookup(name); flag.Value.String() == "" || flag.Value.String() == "[]" {
			return fmt.Errorf("--%s is required: %s", name, strings.TrimSuffix(flag.Usage, " (required)"))
		}
	}
	return nil
}

// subject holds the flags that say what a certificate is for.
type subject struct {
	name                             string
	networks, unsafeNetworks, groups string
}

// takeOldFlags adds the spellings of nebula-cert 1.9 and earlier. As in nebula-cert, the new one wins if both are given.
func takeOldFlags(cmd *cobra.Command) {
	newNames := map[string]string{"ip": "networks", "ips": "networks", "subnets": "unsafe-networks"}
	f, checkArgs := cmd.Flags(), cmd.Args
	for old := range newNames {
		f.String(old, "", "")
		f.Lookup(old).Hidden = true
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		for old, name := range newNames {
			if value := f.Lookup(name).Value; value.String() == "" {
				_ = value.Set(f.Lookup(old).Value.String()) // any text is a string
			}
		}
		return checkArgs(cmd, args)
	}
}

func (s subject) template() (cert.TBSCertificate, error) {
	t := cert.TBSCertificate{Name: s.name, Groups: SplitList(s.groups)}
	if len(s.name) > cert.MaxNameLength {
		return t, fmt.Errorf("--name can have at most %d bytes", cert.MaxNameLength)
	}
	var err error
	if t.Networks, err = ParseNetworks("--networks", s.networks); err != nil {
		return t, err
	}
	t.UnsafeNetworks, err = ParseNetworks("--unsafe-networks", s.unsafeNetworks)
	return t, err
}

// SplitList returns the items of a flag's value, which has commas between them.
func SplitList(list string) []string {
	var items []string
	for item := range strings.SplitSeq(list, ",") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

// ParseNetworks is SplitList for networks.
func ParseNetworks(flag, list string) ([]netip.Prefix, error) {
	var networks []netip.Prefix
	for _, item := range SplitList(list) {
		p, err := netip.ParsePrefix(item)
		if err != nil {
			return nil, fmt.Errorf("%s: %q is not an address with a prefix length, such as 10.76.0.1/16", flag, item)
		}
		networks = append(networks, p)
	}
	return networks, nil
}

func parseCurve(name string) (cert.Curve, error) {
	switch strings.ToUpper(name) {
	case "25519", "X25519", "CURVE25519":
		return cert.Curve_CURVE25519, nil
	case "P256":
		return cert.Curve_P256, nil
	}
	return 0, fmt.Errorf("--curve: %q is neither 25519 nor P256", name)
}

func parseVersion(v uint) (cert.Version, error) {
	if v != 1 && v != 2 {
		return 0, fmt.Errorf("there is no certificate version %d: use 2, or 1 for a network with Nebula 1.9 or earlier", v)
	}
	return cert.Version(v), nil
}
