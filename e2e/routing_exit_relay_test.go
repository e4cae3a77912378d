package e2e

import (
	"errors"
	"testing"

	"laneway/internal/lab"
)

// All else goes into the tunnel, as it does to an exit node, so the peer has a route only at its listen port.
func TestHostRoutedByDestinationPortLeavesItsRelay(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.addRelay(ours)
	a, b := s.addBehind(inTheOpen, "a", ours), s.addBehind(inTheOpen, "b", ours)
	check(t, a.shell(`ip route add $(ip -4 route show default) table 7
		ip rule add ipproto udp dport 4242 table 7
		ip route add `+b.Host.Endpoint().Addr().String()+` dev $(ip route get `+b.Host.Overlay.String()+` | cut -d' ' -f3)`))
	check(t, s.Cut([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	check(t, s.Cut([]*lab.Host{b.Host}, []*lab.Host{a.Host}))
	a.reach(b, patience)
	check(t, s.Heal())
	eventually(t, patience, func() error {
		if a.reach(b, patience); a.peer(b).Base.Remote != b.Host.Endpoint() {
			return errors.New("the tunnel is still relayed")
		}
		return nil
	})
}
