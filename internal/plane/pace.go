package plane

import (
	"laneway/internal/mono"
	"laneway/internal/single"
)

// SetRate sets how many full datagrams a second a Nebula peer is sent at most.
func (t Nebula) SetRate(rate float64) { t.peer.pacer.SetRate(rate) }

// pace gives a batch for a Nebula peer to its pacer.
func (w *writer) pace(c *sendBatch, now mono.Time) {
	b := single.Batch[*sender]{Session: c.leg, Tunnel: c.leg.lane.tunnel.serial, Path: c.path, Count: c.count, Sealed: &c.Batch}
	switch {
	case len(c.Data) == 0: // skipped counters
	case c.drains:
		w.plane.follow(c.pacer.OfferTests(b, w.paced(), now))
	default:
		w.plane.follow(c.pacer.Offer(b, w.paced(), now))
	}
}

func (p *Plane) follow(v single.Verdict) {
	if v.Late+v.NoRoom > 0 {
		p.drop(DropLate, v.Late)
		p.drop(DropPacing, v.NoRoom)
	}
	if v.Due != mono.Never {
		p.cfg.Alarm(v.Due)
	}
}

// pacedSink is a writer as a pacer's sink.
type pacedSink writer

func (w *writer) paced() *pacedSink { return (*pacedSink)(w) }

func (s *pacedSink) Emit(b single.Batch[*sender], now mono.Time) {
	(*writer)(s).emit(b.Session, &b.Path, b.Sealed, b.Count, now)
}

func (*pacedSink) HoldsFrames(path Path, now mono.Time) bool { return HoldsFrames(path, now) }

// SendRawBehind is SendRaw for a datagram that must not pass the data which has been through t's gate. It does if that data cannot move.
func (t Nebula) SendRawBehind(path Path, datagram []byte, now mono.Time) {
	p := t.plane
	if !p.permits(nil, path) || HoldsFrames(t.Path(), now) || t.peer.pacer.Draining() {
		p.SendRaw(path, datagram, now)
		return
	}
	p.awaitStamps()
	p.own.mu.Lock()
	defer p.own.mu.Unlock()
	if c := p.own.out.begin(t.nebula.tx, 1, &path); c != nil {
		c.Add(datagram)
		p.own.out.submit(t.nebula.tx, c, now)
	}
}

func (p *Plane) awaitStamps() {
	for _, q := range p.allIngresses() {
		q.awaitStamp()
	}
}
