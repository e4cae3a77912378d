package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/firewall"
	"laneway/internal/statedir"
)

var historyFile = statedir.File{Name: "history", Version: 1}

// historyGap is the time between its writes.
const historyGap = 10 * time.Second

// history is what a host has seen of its peers, which it needs to keep one out later. It outlasts restarts and upgrades.
type history struct {
	Served firewall.Served `json:"served"`
	Certs  lastCerts       `json:"certs"`

	saving sync.Mutex
	saved  atomic.Uint64 // the changes that the disk has
}

func (h *history) encode() []byte {
	data, _ := json.Marshal(h) // it holds only addresses and strings
	return data
}

// recall adds what a predecessor has handed over, or else what the disk has.
func (h *history) recall(data []byte, dir statedir.Dir, log *slog.Logger) {
	var err error
	if data == nil {
		data, err = dir.Read(historyFile)
	}
	if err == nil {
		err = json.Unmarshal(data, h)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("What this host knew of its peers is forgotten", "error", err)
	}
}

func (h *history) changes() uint64 { return h.Served.Changes() + h.Certs.Changes() }

func (h *history) unsaved() bool { return h.changes() != h.saved.Load() }

func (h *history) save(dir statedir.Dir, log *slog.Logger) {
	h.saving.Lock()
	defer h.saving.Unlock()
	changes := h.changes()
	if changes == h.saved.Load() || dir == statedir.None {
		return
	}
	if err := dir.Write(historyFile, h.encode()); err != nil {
		log.Warn("Cannot record what this host knows of its peers", "error", err)
		return
	}
	h.saved.Store(changes)
}

// saveHistory runs until ctx ends. Nobody waits for it, as a slow disk would lengthen an upgrade's pause.
func (p *parts) saveHistory(ctx context.Context) {
	for p.chores.Await(ctx, historyGap, p.edge.history.unsaved) {
		p.edge.history.save(p.edge.state, p.log.Logger)
	}
}
