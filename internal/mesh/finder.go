package mesh

import (
	"net/netip"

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
		f.out.count.HolePunches++
		for _, route := range f.self.links.Routes(remote) { // the caller may know any of our addresses
			f.plane.SendRaw(route, []byte{0}, now)
		}
	}
	for _, host := range out.Reach {
		f.dialer.reach(host, forControl, func(t *tunnel, now mono.Time) {
			if t != nil {
				f.out.test(t, now)
			}
		}, now)
	}
}
