package daemon

import (
	"testing"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

func TestOnePeersProbesForALostTunnelLeaveRoomForTheOthers(t *testing.T) {
	in := newInbox()
	post := func(index wire.Index, times int, now mono.Time) (queued int) {
		before := len(in.unroutedHints)
		for range times {
			in.postUnknown(plane.Event{Kind: plane.EventUnknownIndex, Header: wire.Header{Index: index}}, now)
		}
		return len(in.unroutedHints) - before
	}
	if first, other, later := post(7, 2000, mono.Start), post(99, 1, mono.Start), post(7, 2000, mono.Start+refusalGap); first != 1 || other != 1 || later != 1 {
		t.Errorf("queued %d of one peer's, %d of another's, and %d of the first's a second later; want one each", first, other, later)
	}
}
