package mesh

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/lighthouse"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// finder carries out what lighthouse.Discovery asks for.
type finder struct {
	self      *self
	out       *outbox
	plane     *plane.Plane
	discovery *lighthouse.Discovery
	dialer    *dialer
	table     *table
	responder *responder
}

func (f *finder) query(host netip.Addr, now mono.Time) { f.apply(f.discovery.Query(host), now) }

func (f *finder) handle(t *tunnel, body []byte, now mono.Time) {
	out, err := f.discovery.Handle(now, t.cert, body)
	if err != nil && allow(f.out.complaints, now) {
		f.out.log.Info("Ignored a lighthouse message", "peer", t.cert.Name, "error", err)
	}
	f.apply(out, now)
}

func (f *finder) apply(out lighthouse.Output, now mono.Time) {
	for _, send := range out.Sends {
		f.dialer.reach(send.To, forControl, func(t *tunnel, now mono.Time) {
			if t != nil {
				t.Send(wire.TypeLighthouse, 0, send.Payload, now)
			}
		}, now)
	}
	for _, host := range out.Learned {
		f.dialer.learned(host, now)
	}
	for _, remote := range out.Punches {
		if f.hasCome(remote, f.self.cfg.Punchy.Delay, now) {
			continue
		}
		f.out.count.HolePunches++
		for _, route := range f.self.links.Routes(remote) { // the caller may know any of our addresses
			f.plane.SendRaw(route, []byte{0}, now)
		}
	}
	for _, host := range out.Reach {
		come := func(remote netip.AddrPort) bool { return f.hasCome(remote, f.self.cfg.Punchy.RespondDelay, now) }
		if slices.ContainsFunc(f.discovery.Candidates(host), come) {
			continue
		}
		f.dialer.reach(host, forControl, func(t *tunnel, now mono.Time) {
			if t != nil {
				f.out.test(t, now)
			}
		}, now)
	}
}

// hasCome reports whether a caller that a lighthouse announced some time ago has since got through from an
// address, and so needs no help. A slow host would otherwise call back all those that wait in its queue.
func (f *finder) hasCome(from netip.AddrPort, ago time.Duration, now mono.Time) bool {
	return f.responder.queued[from] != nil ||
		slices.ContainsFunc(f.table.byUnderlay[from], func(t *tunnel) bool { return now.Sub(t.Activity().Heard) < ago })
}
