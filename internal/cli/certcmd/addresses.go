package certcmd

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// addressBook hands out overlay addresses above all those in use, so that a retired host's is not reused.
type addressBook struct {
	chosen  bool // by --network
	network netip.Prefix
	last    netip.Addr
	hosts   []member

	// The rest is what the fleet's database has, and the directory may lack.
	rules    policy.Rules
	fleet    map[string]*store.Host
	taken    map[netip.Addr]bool
	reserved map[string]netip.Addr // by a run that failed
}

// member is a host of the network. It has no certificate yet if this run adds it.
type member struct {
	name    string
	network netip.Prefix
	cert    *neighbour
}

func (o *initOptions) addressBook(cmd *cobra.Command, ca *pki.Signer, certs []neighbour, firstRun bool) (*addressBook, error) {
	asked, err := o.askedNetwork(cmd, ca.Cert.Networks())
	if err != nil {
		return nil, err
	}
	book := &addressBook{network: asked.Masked(), chosen: cmd.Flags().Changed("network")}
	// During a change of CA the hosts are the next one's, and after it a revoked host is the last one's.
	var others []member
	for _, c := range certs {
		if host := (member{c.Name(), c.Networks()[0], &c}); c.Issuer() == pki.Fingerprint(ca.Cert) {
			book.hosts = append(book.hosts, host)
		} else if !firstRun {
			others = append(others, host)
		}
	}
	if len(book.hosts) == 0 {
		book.hosts, others = others, nil
	}
	var networks []netip.Prefix
	for _, host := range book.hosts {
		networks = append(networks, host.network)
	}
	book.hosts = append(book.hosts, others...)
	if len(networks) > 0 {
		book.network = overlayOf(networks)
	}
	if book.chosen && book.network != asked.Masked() {
		return nil, fmt.Errorf("--network: the hosts in %s already use %s", o.dir, book.network)
	}
	book.last = book.network.Addr()
	// A revoked host is not renewed, so after a change of CA its certificate is the old one's. Firewall rules may still name its address.
	for _, c := range certs {
		for _, host := range c.Networks() {
			if book.network.Contains(host.Addr()) && book.last.Less(host.Addr()) {
				book.last = host.Addr()
			}
		}
	}
	return book, nil
}

// askedNetwork returns --network, or a default. allowed has the networks that the CA is limited to, if any.
func (o *initOptions) askedNetwork(cmd *cobra.Command, allowed []netip.Prefix) (netip.Prefix, error) {
	if !cmd.Flags().Changed("network") {
		local, _ := net.InterfaceAddrs() // the hosts' own status names any overlap
		network := defaultNetwork(local)
		covers := func(p netip.Prefix) bool { return p.Contains(network.Addr()) && p.Bits() <= network.Bits() }
		if len(allowed) > 0 && !slices.ContainsFunc(allowed, covers) {
			return allowed[0], nil
		}
		return network, nil
	}
	asked, err := netip.ParsePrefix(o.network)
	if err != nil {
		return asked, fmt.Errorf("--network: %q is not a network such as 10.76.0.0/16", o.network)
	}
	return asked, nil
}

// defaultNetwork returns the first of some networks that has none of this machine's addresses.
// They keep clear of the defaults of k3s and RKE2 (10.42), Podman (10.88), Kubernetes (10.96, 10.244) and Tailscale (100.64).
func defaultNetwork(local []net.Addr) (network netip.Prefix) {
	for second := byte(76); second < 88; second++ {
		network = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, second}), 16)
		used := slices.ContainsFunc(local, func(a net.Addr) bool {
			own, _ := netip.ParsePrefix(a.String())
			return network.Contains(own.Addr())
		})
		if !used {
			break
		}
	}
	return network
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

// addFleet reads the fleet's hosts. If any of names is new, it waits until the database is known to be the newest.
func (b *addressBook) addFleet(ctx context.Context, fleet *admin.Admin, names []string) error {
	if slices.ContainsFunc(names, func(name string) bool { return b.index(name) < 0 }) {
		if err := fleet.AwaitSigning(ctx); err != nil {
			return err
		}
	}
	rules, err := store.Read(ctx, fleet.Store, (*store.Tx).Rules)
	if err != nil {
		return err
	}
	b.rules = *rules
	if len(b.hosts) == 0 && !b.chosen { // so no file says which network the fleet has
		trust, err := store.Read(ctx, fleet.Store, (*store.Tx).Trust)
		if err != nil {
			return err
		}
		b.network, b.last = trust.Network, trust.Network.Addr()
	}
	hosts, err := fleet.Hosts(ctx)
	b.fleet, b.taken, b.reserved = hosts, map[netip.Addr]bool{}, map[string]netip.Addr{}
	for _, h := range hosts {
		for _, c := range h.Issued {
			for _, addr := range c.Addrs {
				b.taken[addr] = true
			}
		}
		if h.Source == store.Reserved && !h.ShutOut() {
			b.reserved[h.Current.Name] = h.Current.Addrs[0]
		}
	}
	return err
}

func (b *addressBook) index(name string) int {
	return slices.IndexFunc(b.hosts, func(h member) bool { return h.name == name })
}

func (b *addressBook) isRevoked(c cert.Certificate) bool {
	h := b.fleet[store.HostID(c.PublicKey())]
	return h != nil && h.ShutOut()
}

// enrol returns the host of that name, giving it the next address if it is new.
func (b *addressBook) enrol(name string) (host member, err error) {
	if i := b.index(name); i >= 0 {
		return b.hosts[i], nil
	}
	addr, ok := b.reserved[name]
	if !ok {
		if addr, err = b.next(); err != nil {
			return host, err
		}
	}
	host = member{name: name, network: netip.PrefixFrom(addr, b.network.Bits())}
	b.hosts = append(b.hosts, host)
	return host, nil
}

func (b *addressBook) next() (netip.Addr, error) {
	var skipped string
	for b.last = b.last.Next(); b.taken[b.last]; b.last = b.last.Next() {
		skipped = fmt.Sprintf(": a host of the fleet has the address %s", b.last)
	}
	if !b.network.Contains(b.last.Next()) { // the last address is the broadcast address
		return netip.Addr{}, fmt.Errorf("network %s has no address left%s", b.network, skipped)
	}
	return b.last, nil
}
