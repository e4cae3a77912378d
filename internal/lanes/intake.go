package lanes

import (
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// intake is how many datagrams the peer has lately sent, and how many of them were lost.
type intake struct{ sent, lost float64 }

// watch hurries a tunnel that keeps losing. Its path has little or no queue,
// so any time that packets spend gathering here is time that the path stands idle.
func (in *intake) watch(t *plane.Tunnel, lanes laneList) {
	in.fade()
	for _, l := range lanes {
		if p, ok := l.Received(); ok {
			in.add(l.received, p)
			l.received = p
		}
	}
	t.SetHurried(in.losing())
}

func (in *intake) fade() {
	keep := 1 - gainOf(beat, lossMemory)
	in.sent, in.lost = keep*in.sent, keep*in.lost
}

// add counts a late datagram as a negative loss, which makes up for the gap that it left.
func (in *intake) add(before, after wire.Progress) {
	if before.Leg != after.Leg {
		before = wire.Progress{}
	}
	sent := float64(after.Reached) - float64(before.Reached)
	in.sent, in.lost = in.sent+sent, in.lost+sent-(float64(after.Count)-float64(before.Count))
}

func (in *intake) losing() bool { return in.lost > fullLoss*in.sent }
