package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
)

func TestTheKernelKeepsOurDatagramsOffAForbiddenLink(t *testing.T) {
	for _, c := range []struct {
		pattern string
		known   []string
	}{{"eth12", nil}, {"eth12*", nil}, {"e?h1[2]", []string{"eth1", "eth12"}}} {
		t.Run(c.pattern, func(t *testing.T) {
			nstest.Enter(t)
			addLink(t, 1)
			opts := options()
			opts.Host = netip.IPv6Unspecified()
			p := listen(t, opts)
			forbid := func(patterns ...string) {
				if err := p.Forbid(patterns, c.known); err != nil {
					t.Fatal(err)
				}
			}
			sends := func(when string, want error) {
				for slot := range p.Numbers() {
					for _, to := range []string{"198.51.100.1:9", "[fd01::1]:9"} {
						w := p.NewWriter()
						w.Write(Route{Slot: slot, To: netip.MustParseAddrPort(to)}, []GSOBatch{{Data: make([]byte, 200), Segment: 100}})
						if !errors.Is(w.Err(), want) {
							t.Errorf("%s, a send from slot %d to %s gave %v, want %v", when, slot, to, w.Err(), want)
						}
					}
				}
			}
			forbid(c.pattern, "longer-than-any-name")
			addLink(t, 12)
			sends("by the other link", nil)
			nstest.Run(t, "ip route delete default dev eth1")
			nstest.Run(t, "ip -6 route delete default dev eth1")
			saved := t.TempDir() + "/nftables.conf"
			if err := os.WriteFile(saved, []byte("flush ruleset\n"+nstest.Run(t, "nft list ruleset")+"\n"), 0o600); err != nil {
				t.Fatal(err)
			}
			nstest.Run(t, "nft -f "+saved)
			nstest.Run(t, "nft flush ruleset")
			sends("once its route is the best", unix.EPERM)

			other, err := net.Dial("udp", "198.51.100.1:9")
			if err != nil {
				t.Fatal(err)
			}
			defer other.Close()
			if _, err := other.Write([]byte{1}); err != nil {
				t.Errorf("another program cannot use the link: %v", err)
			}

			forbid("eth3")
			sends("once it is allowed", nil)
			_ = p.Close()
			if left := nstest.Run(t, "nft list tables"); left != "" {
				t.Errorf("%s outlived the ports", left)
			}
		})
	}
}

// A second overlay's daemon may have the same user and port, on the forbidden link's address.
func TestAForbiddenLinkStaysOpenToOurPortOnAnotherAddress(t *testing.T) {
	far := map[bool]netip.AddrPort{true: netip.MustParseAddrPort("198.51.100.1:9"), false: netip.MustParseAddrPort("[fd01::1]:9")}
	for ours, theirs := range map[string]string{"192.0.2.2": "192.0.2.1", "fd00::2": "fd00::1", "0.0.0.0": "fd00::1"} {
		t.Run(ours, func(t *testing.T) {
			nstest.Enter(t)
			addLink(t, 1)
			addLink(t, 2)
			opts, from := options(), netip.MustParseAddr(theirs)
			opts.Host = netip.MustParseAddr(ours)
			p := listen(t, opts)
			other, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, p.Numbers()[0])))
			if err := errors.Join(err, p.Forbid([]string{"eth1"}, nil)); err != nil {
				t.Fatal(err)
			}
			defer other.Close()
			if _, err := other.WriteToUDPAddrPort([]byte{1}, far[from.Is4()]); err != nil {
				t.Errorf("the other program cannot use the link: %v", err)
			}
			w := p.NewWriter()
			if w.Write(Route{To: far[opts.Host.Is4()]}, []GSOBatch{{Data: make([]byte, 200), Segment: 100}}); !errors.Is(w.Err(), unix.EPERM) {
				t.Errorf("our own send gave %v", w.Err())
			}
		})
	}
}

func TestThePoolLeavesReservedPortsAloneUnlessItIsGivenThem(t *testing.T) {
	nstest.Enter(t)
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_local_reserved_ports", []byte("61000-65000,65002,65004-65535"), 0); err != nil {
		t.Fatal(err)
	}
	opts := options()
	if got := slices.Sorted(slices.Values(listen(t, opts).Numbers()[1:])); !slices.Equal(got, []uint16{65001, 65003}) {
		t.Errorf("the pool is %v", got)
	}
	opts.PoolRange = Range{62000, 62001}
	if got := listen(t, opts).Numbers()[1:]; len(got) != 2 {
		t.Errorf("the pool in %v is %v", opts.PoolRange, got)
	}
}

func TestAHostThatReservesEveryPortStillHasAPool(t *testing.T) {
	nstest.Enter(t)
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_local_reserved_ports", []byte("10000-65535"), 0); err != nil {
		t.Fatal(err)
	}
	opts := options()
	opts.Port = 4242
	if got := listen(t, opts).Numbers(); len(got) < 2 {
		t.Errorf("the ports are %v", got)
	}
}

func TestTheKernelKeepsOurDatagramsOffANewLinkThatAPatternForbids(t *testing.T) {
	for pattern, fits := range map[string]bool{"eth[12]": true, "?th2": true, "e*2": true, "*": true, "eth[13]": false, "*h3": false} {
		t.Run(pattern, func(t *testing.T) {
			nstest.Enter(t)
			opts := options()
			opts.Host = netip.IPv4Unspecified()
			p := listen(t, opts)
			known := []string{"lo", "eth0"}
			for i := range 4000 {
				known = append(known, fmt.Sprint("veth", i))
			}
			sends := func() bool {
				return p.NewWriter().Write(Route{To: netip.MustParseAddrPort("198.51.100.1:9")}, []GSOBatch{{Data: []byte{1}}}) == 0
			}
			if err := p.Forbid([]string{pattern}, known); err != nil {
				t.Fatal(err)
			}
			if addLink(t, 2); fits && sends() {
				t.Error("a datagram left by eth2 before it was known")
			}
			if err := p.Forbid([]string{pattern}, append(known, "eth2")); err != nil {
				t.Fatal(err)
			}
			if sent := sends(); sent == fits {
				t.Errorf("once eth2 is known, a datagram leaves by it: %t", sent)
			}
		})
	}
}
