package mesh

import (
	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// lanePaths is the PathController for Laneway peers. Their datagrams carry their order, so a move needs no care, and spare tunnels keep their lanes.
type lanePaths struct {
	Unwatched
	lanes *lanes.Manager
}

func (p *lanePaths) Start(t *tunnel, now mono.Time) { p.lanes.Wake(t.Tunnel, now) }

func (p *lanePaths) Stop(t *tunnel, _ mono.Time) { p.lanes.Remove(t.Tunnel) }

func (p *lanePaths) Check(t *tunnel, now mono.Time) { p.lanes.Check(t.Tunnel, now) }

func (p *lanePaths) Handle(_ *tunnel, e plane.Event, now mono.Time) { p.lanes.Handle(e, now) }

// Replaced repeats the last data of a tunnel that could not reach its peer, on the path of the one that has.
func (p *lanePaths) Replaced(old *tunnel, now mono.Time) {
	if t := old.peer.primary; health(old).Symptom == unreachable && old.stage == live && t.Controller() == old.Controller() {
		p.lanes.Resend(old.Tunnel, t.Path(), now)
	}
}
