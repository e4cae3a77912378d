package withhold

import (
	"bytes"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// TCP never repeats the update that opens a shut window. If that is lost, the sender waits for its own probe, which backs off to two minutes.
// So the latest is withheld. It acknowledges nothing new, and so teaches TCP no round trip. See journal/bugs/shut-window-waits-out-an-outage.md.

const (
	// longShut is how long a window must have been shut for the next probe to be far off.
	longShut = time.Second
	// updateLife is about how long Linux goes on with probes that are not answered.
	updateLife = 15 * time.Minute
)

type shutWindow struct {
	ack         uint32
	since, seen mono.Time
}

// keepsUpdate takes a bare acknowledgement of a flow that has nothing withheld.
func (q *Queue[H]) keepsUpdate(flow packet.Flow, a packet.BareAck, raw []byte, routes Routes, now mono.Time) (kept bool) {
	w, known := q.shut[flow]
	if !known || w.ack != a.Ack {
		w = shutWindow{ack: a.Ack, since: now}
	}
	if a.Window != 0 && now.Sub(w.since) >= longShut && routes.OnePeer(flow) {
		kept = put(&q.waiting, maxWaiting, flow, &Segment[H]{reads: [][]byte{bytes.Clone(raw)}, seq: a.Seq, Read: now})
	}
	if a.Window == 0 || kept {
		w.seen = now
		put(&q.shut, maxWatched, flow, w)
	} else {
		delete(q.shut, flow)
	}
	return kept
}
