package mesh

import (
	"laneway/internal/lanes"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// lanePaths is the PathController for Laneway peers. Their datagrams carry their order, so a move needs no care, and spare tunnels keep their lanes.
type lanePaths struct {
	hostmap.Unwatched
	lanes *lanes.Manager
}

func (p *lanePaths) Start(t *hostmap.Tunnel, now mono.Time) { p.lanes.Wake(t.Tunnel, now) }

func (p *lanePaths) Stop(t *hostmap.Tunnel, _ mono.Time) { p.lanes.Remove(t.Tunnel) }

func (p *lanePaths) Check(t *hostmap.Tunnel, now mono.Time) { p.lanes.Check(t.Tunnel, now) }

func (p *lanePaths) Handle(_ *hostmap.Tunnel, e plane.Event, now mono.Time) { p.lanes.Handle(e, now) }

// Replaced repeats the last data of a tunnel that could not reach its peer, on the path of the one that has.
func (p *lanePaths) Replaced(old *hostmap.Tunnel, now mono.Time) {
	if t := old.Peer.Primary(); health(old).Symptom == hostmap.Unreachable && old.Stage() == hostmap.Live && t.Controller() == old.Controller() {
		p.lanes.Resend(old.Tunnel, t.Path(), now)
	}
}
