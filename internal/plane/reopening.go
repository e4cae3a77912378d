package plane

import (
	"bytes"
	"maps"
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

// shutWindows has the TCP flows of one queue that last offered no window, or whose update is withheld. The queue's lock guards it.
type shutWindows map[packet.Flow]shutWindow

type shutWindow struct {
	ack         uint32
	since, seen mono.Time
}

func (s *shutWindows) sweep(waiting *withheld, now mono.Time) {
	maps.DeleteFunc(*s, func(flow packet.Flow, w shutWindow) bool {
		return now.Sub(w.seen) > retryMemory && waiting.flows[flow] == nil
	})
	if len(*s) == 0 {
		*s = nil
	}
}

// isKeepalive reports whether a is one that follows an update. It is one below that sequence number, so its window does not count.
func (s *shutWindows) isKeepalive(flow packet.Flow, a packet.BareAck, update *withheldSegment) bool {
	return a.Ack == (*s)[flow].ack && a.Seq == update.seq-1
}

// withholdsUpdate takes a segment of a flow that has nothing withheld. a is valid if it is a bare acknowledgement.
func (o *Outbound) withholdsUpdate(q *Ingress, flow packet.Flow, a packet.BareAck, bare bool, raw []byte, now mono.Time) bool {
	last, known := q.shut[flow]
	known = known && bare && last.ack == a.Ack
	if bare && a.Window == 0 {
		if !known {
			last = shutWindow{ack: a.Ack, since: now}
		}
		q.shut.note(flow, last, now)
		return false
	}
	if known && now.Sub(last.since) >= longShut {
		_, others, routed := o.plane.routes.Load().Lookup(&flow)
		if routed && len(others) == 0 && o.plane.withhold(q, flow, &withheldSegment{reads: [][]byte{bytes.Clone(raw)}, seq: a.Seq, read: now}) {
			q.shut.note(flow, last, now)
			return true
		}
	}
	delete(q.shut, flow)
	return false
}

func (s *shutWindows) note(flow packet.Flow, w shutWindow, now mono.Time) {
	if *s == nil {
		*s = shutWindows{}
	}
	if _, known := (*s)[flow]; known || len(*s) < maxIngressFlows {
		w.seen = now
		(*s)[flow] = w
	}
}
