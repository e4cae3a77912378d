package daemon

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/statedir"
)

// closesFile has a sealed close for each tunnel to a Nebula.
var closesFile = statedir.File{Name: "tunnels", Version: mesh.SealedClosesVersion}

// Writes of it are closesGap apart, and closesByteTime more for each byte. That keeps a hub to 100 kB/s however its peers come and go.
const (
	closesGap      = 50 * time.Millisecond
	closesByteTime = 10 * time.Microsecond
)

// closeLostTunnels is for a daemon that inherits no tunnels, before it runs.
func (p *parts) closeLostTunnels() {
	record, err := p.edge.state.Read(closesFile)
	if err == nil {
		err = p.mesh.CloseLost(record, mono.Now())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.log.Warn("Cannot close the tunnels that the last daemon left at Nebula peers", "error", err)
	}
}

// saveCloses keeps closesFile up to date until ctx ends. Nobody waits for it, as a slow disk would lengthen an upgrade's pause.
// A record that is out of date costs only some closes for tunnels that have ended.
func (p *parts) saveCloses(ctx context.Context) {
	closes := p.mesh.SealedCloses()
	save := func() time.Duration {
		record := closes.Encode()
		if err := p.edge.state.Write(closesFile, record); err != nil && !errors.Is(err, statedir.ErrNone) {
			p.log.Warn("Cannot record the tunnels to Nebula peers, which may stall for 5 s after a crash", "error", err)
		}
		return closesGap + time.Duration(len(record))*closesByteTime
	}
	for {
		select {
		case <-closes.Changed():
			time.Sleep(save())
		case <-ctx.Done():
			return
		}
	}
}
