package chaos

import (
	"net/netip"
	"testing"
)

func TestTCPDataMustLeaveTheDeviceInTheOrderSent(t *testing.T) {
	type packets = [][]byte
	const start = 1<<32 - 1000
	first, second, retry := segment(0, start, 7, 3000), segment(0, 2000, 7, 1000), segment(0, 0, 8, 1000)
	for name, c := range map[string]struct {
		delivered packets
		wrong     bool
	}{
		"all of it":              {delivered: packets{first, second, retry}},
		"joined":                 {delivered: packets{segment(0, start, 7, 4000)}},
		"a gap that TCP fills":   {delivered: packets{segment(0, start, 7, 1000), segment(0, 1000, 7, 2000), retry}},
		"a gap that is repaired": {packets{segment(0, start, 7, 1000), second, segment(0, 0, 7, 1000)}, true},
		"two pieces swapped":     {packets{segment(0, 0, 7, 1000), segment(0, start, 7, 1000)}, true},
		"a piece twice":          {packets{first, segment(0, 1000, 7, 1000)}, true},
		"a retry that overtakes": {packets{retry, second}, true},
	} {
		for _, receiver := range []string{"l2", "s1"} {
			orders, r := segmentOrders{}, clean()
			for i, packets := range []packets{c.delivered, {first, second, retry}} { // the receiver's tap is read first
				for _, p := range packets {
					orders.see(parseInner(p, 0), i == 1, sec)
				}
			}
			r.Segments = orders.result(map[netip.Addr]string{client.Addr(): "l1", server.Addr(): receiver})
			if v := r.inOrder(); (len(v.Violations) > 0) != (c.wrong && r.laneway(receiver)) {
				t.Errorf("%s, at %s: %q", name, receiver, v.Violations)
			}
		}
	}
}
