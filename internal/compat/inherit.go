package compat

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// Save adds to a saved tunnel what its successor could not learn again without losing data.
func (w *Monitor) Save(saved *handover.Tunnel, now mono.Time) {
	saved.HoldDown, saved.AliasOf, saved.Alias = w.HeldDown(now), w.record.Alias.Of, w.record.Alias.Is
}

// Inherit puts that in the peer's record. preferred is the route that the tunnel would return to, from any port.
func Inherit(record *path.Record, saved *handover.Tunnel, preferred plane.Path, now mono.Time) {
	record.Alias = path.Alias{Of: saved.AliasOf, Is: saved.Alias}
	if preferred.Addr == saved.AliasOf {
		preferred.Addr = saved.Alias
	}
	if saved.HoldDown > 0 {
		record.Leave(onListenPort(preferred), path.Lossy, now.Add(min(saved.HoldDown-holdDown, 0)))
	}
}
