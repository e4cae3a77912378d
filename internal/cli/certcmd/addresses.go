package certcmd

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
)

// addressBook hands out overlay addresses above all those in use, so that a retired host's is not reused.
type addressBook struct {
	network netip.Prefix
	last    netip.Addr
}

func (o *initOptions) addressBook(cmd *cobra.Command, ca *authority) (*addressBook, error) {
	asked, err := netip.ParsePrefix(o.network)
	if err != nil {
		return nil, fmt.Errorf("--network: %q is not a network such as 10.42.0.0/16", o.network)
	}
	hosts, err := o.hostsOf(cmd, ca)
	if err != nil {
		return nil, err
	}
	network := asked.Masked()
	if len(hosts) > 0 {
		network = overlayOf(hosts)
	}
	if cmd.Flags().Changed("network") && network != asked.Masked() {
		return nil, fmt.Errorf("--network: the hosts in %s already use %s", o.dir, network)
	}
	book := &addressBook{network: network, last: network.Addr()}
	for _, host := range hosts {
		if network.Contains(host.Addr()) && book.last.Less(host.Addr()) {
			book.last = host.Addr()
		}
	}
	return book, nil
}

// overlayOf returns the network that most hosts share, and the widest if several tie,
// since "cert sign" may have given some hosts another.
func overlayOf(hosts []netip.Prefix) netip.Prefix {
	members := map[netip.Prefix]int{}
	for _, host := range hosts {
		members[host.Masked()]++
	}
	return slices.MaxFunc(hosts, func(a, b netip.Prefix) int {
		return cmp.Or(members[a.Masked()]-members[b.Masked()], b.Bits()-a.Bits())
	}).Masked()
}

// hostsOf returns the first address of each certificate in the directory that ca has signed.
func (o *initOptions) hostsOf(cmd *cobra.Command, ca *authority) ([]netip.Prefix, error) {
	issuer, err := ca.cert.Fingerprint()
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(o.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var hosts []netip.Prefix
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		certs, err := readCerts(cmd, o.path(entry.Name()))
		if err != nil {
			return nil, fmt.Errorf("finding the addresses in use: %w; give the network a directory of its own with --dir", err)
		}
		if c := certs[0]; c.Issuer() == issuer && len(c.Networks()) > 0 {
			hosts = append(hosts, c.Networks()[0])
		}
	}
	return hosts, nil
}

func (b *addressBook) take() (netip.Prefix, error) {
	b.last = b.last.Next()
	if !b.network.Contains(b.last.Next()) { // the last address is the broadcast address
		return netip.Prefix{}, fmt.Errorf("network %s has no address left", b.network)
	}
	return netip.PrefixFrom(b.last, b.network.Bits()), nil
}
