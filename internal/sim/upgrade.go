package sim

import (
	"time"

	"laneway/internal/handover"
	"laneway/internal/mesh"
	"laneway/internal/mono"
)

// Save ends the daemon as an upgrade does, and returns its sessions. It is nil if the daemon is not Running.
func (h *Host) Save() (state *handover.State) {
	if h.Running() {
		h.Do(func(m *mesh.Mesh, now mono.Time) { state = m.Save(now).Whole() })
		h.Kill()
		h.closes = nil // which a successor does not read
	}
	return state
}

// Inherit starts a daemon with the sessions of the last. What arrives during the pause waits for it.
func (h *Host) Inherit(state *handover.State, pause time.Duration) (err error) {
	h.Start()
	h.Do(func(m *mesh.Mesh, now mono.Time) {
		heir := m.Expect(nil)
		if err = heir.Inherit(state, state.EachPeer, now); err == nil {
			heir.Resume(now)
		}
	})
	h.Pause(pause)
	return err
}
