package plane

import (
	"laneway/internal/fragment"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/shape"
)

// releaseCapped sends what the caps allow, and returns when they will allow more.
func (o *Outbound) releaseCapped(now mono.Time) mono.Time {
	return o.plane.timers.caps.Release((*capSink)(o), now)
}

// capSink is an Outbound as the sink of a cap.
type capSink Outbound

func (s *capSink) Order(batch capped, now mono.Time) { (*Outbound)(s).gatherCapped(batch, now) }
func (s *capSink) Stamp()                            { (*Outbound)(s).Stamp() }
func (s *capSink) Send(now mono.Time)                { (*Outbound)(s).flush(now) }

// emptyCaps sends what the caps would within shape.Grace, and returns the rest to the gates, which are handed over.
func (p *Plane) emptyCaps(now mono.Time) {
	for due := now; due <= now.Add(shape.Grace); {
		due = p.timers.out.releaseCapped(due)
	}
	p.timers.caps.Abandon(func(batch capped) {
		if batch.continuesDatagram() {
			p.timers.out.gatherCapped(batch, now)
			p.timers.out.Stamp()
			p.timers.out.flush(now)
		} else if batch.relay != nil || !p.returnToGate(batch, now) {
			p.dropCapped(len(batch.packets))
		}
	}, now)
}

// Signal marks a batch's first packet, or drops it and returns its length.
func (s *capSink) Signal(batch capped) (rest capped, dropped int) {
	first := batch.packets[0]
	if batch.relay == nil && packet.ECN(first[offload.HeaderLen:]) != packet.NotECT {
		packet.SetECN(first[offload.HeaderLen:], packet.CE)
		return batch, 0
	}
	n := 1
	if batch.fragments {
		n = len(batch.packets)
	}
	s.plane.dropCapped(n + batch.joined)
	dropped, batch.packets = sizeOf(batch.packets[:n]), batch.packets[n:]
	return batch, dropped
}

func (s *capSink) Drop(batch capped) {
	s.plane.dropCapped(len(batch.packets) + batch.joined)
	batch.backlog.Done()
}

// gatherCapped is Gather for a batch whose wait is over. A relay's frames have no stamp, and leave at once.
func (o *Outbound) gatherCapped(batch capped, now mono.Time) {
	defer batch.backlog.Done()
	if batch.relay != nil {
		o.sendCappedFrame(batch, now)
		return
	}
	if len(o.locked) == 0 { // the batches of a turn have one queue
		o.lock(batch.queue)
	}
	if !o.plane.peers.shut(batch.peer, now) || batch.continuesDatagram() || !o.plane.returnToGate(batch, now) {
		o.releasing = batch.backlog
		o.pages.Lend(&batch.queue.adopting, batch.buffer)
		for _, b := range batch.packets {
			o.admit(batch.queue, b, now)
		}
		o.releasing = nil
	}
}

func (o *Outbound) sendCappedFrame(batch capped, now mono.Time) {
	if len(batch.packets) == 0 {
		return
	}
	if via := batch.relay.via.Load(); batch.backlog.Leave(capOn(*o.plane.caps.Load(), via.hop, via.hop.route()), len(batch.packets[0]), now) {
		o.frame(via, batch.channel, batch.packets, now)
	} else {
		o.plane.dropCapped(len(batch.packets))
	}
}

// continuesDatagram reports whether the batch begins with a later fragment. That follows its first even past a shut gate, where nothing would tell its flow.
func (c *capped) continuesDatagram() bool {
	var s offload.Super
	return c.relay == nil && len(c.packets) > 0 && s.Parse(c.packets[0]) == nil && s.Info.LaterFragment
}

// returnToGate takes a batch and the rest of its flow's backlog out of their cap, to wait ahead of the flow's later packets.
// It fails if the flow has several gateways, as those packets may be at the gate of any.
func (p *Plane) returnToGate(batch capped, now mono.Time) bool {
	var s offload.Super
	if len(batch.packets) == 0 || s.Parse(batch.packets[0]) != nil {
		return false
	}
	addr, others, ok := p.routes.Load().Lookup(&s.Info.Flow)
	if !ok || len(others) > 0 {
		return false
	}
	var packets []gated
	var returned fragment.Table
	for next, more := batch, true; more; next, more = batch.backlog.Withdraw() {
		for _, b := range next.packets {
			if s.Parse(b) == nil && fragment.IsOrphan(&s.Info, new(returned.FlowOf(&s.Info))) { // the cap has dropped its first
				p.dropCapped(1)
			} else {
				packets = append(packets, gated{Raw: b, Segments: 1 + next.joined})
			}
		}
	}
	p.peers.keepFirst(addr, batch.queue, packets)
	p.cfg.Alarm(now)
	return true
}
