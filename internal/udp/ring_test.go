package udp

import (
	"net/netip"
	"testing"

	"laneway/internal/nstest"
)

func TestADrainWaitsForNoLane(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	p := listen(t, options())
	nstest.Run(t, "tc qdisc add dev lo root handle 1: htb default 1")
	nstest.Run(t, "tc class add dev lo classid 1:1 htb rate 1kbit quantum 1500")
	for want, lane := range []bool{true, false} {
		r, w := Route{To: netip.MustParseAddrPort("127.0.0.1:9"), DontFragment: lane}, p.NewWriter()
		for range 20 {
			if w.Write(r, []GSOBatch{{Data: make([]byte, 1000)}}) != 0 {
				t.Fatal(w.Err())
			}
		}
		if p.sendSocket(&r).empty() {
			t.Fatal("nothing is queued")
		}
		if got := len(p.sendSockets.unguarded()); got != want {
			t.Errorf("a drain waits for %d sockets, want %d", got, want)
		}
	}
}
