package compat

import (
	"net/netip"
	"time"

	"laneway/internal/mono"
)

// HeldDown returns how much longer data is kept off the listen port's path.
func (w *Monitor) HeldDown(now mono.Time) time.Duration { return max(0, w.failback.heldDown.Sub(now)) }

// HoldDown takes what HeldDown returned in another process.
func (w *Monitor) HoldDown(left time.Duration, now mono.Time) {
	if left > 0 {
		w.failback.heldDown = now.Add(min(left, holdDown))
	}
}

// Alias returns the last of the peer's addresses that was found to be answered from another, and that other.
func (w *Monitor) Alias() (of, is netip.AddrPort) { return w.failover.alias.of, w.failover.alias.is }

// SetAlias takes what Alias returned for an earlier tunnel, or in another process. The peer's own choice is returned to once it works.
func (w *Monitor) SetAlias(of, is netip.AddrPort) {
	if w.failover.alias = (alias{of, is}); w.IsAlias(is) {
		w.failback.primary.Addr = is
	}
}
