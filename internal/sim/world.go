// Package sim runs whole hosts (the real mesh, lanes, lighthouse and plane) on a
// virtual clock and a made-up multipath network, in one goroutine. Everything
// that happens follows from the seed, so a run that fails can be replayed.
//
// It leaves out what touches the kernel: threads, sockets and the TUN device.
// Its TCP is the model in package tcp. Its Nebula hosts are Laneway's own code with
// the extensions off, so they say nothing about real Nebula. The namespace lab
// covers the kernel and Nebula.
package sim

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/timer"
)

// epoch is the wall time at which every world begins.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World is a network, its hosts and their clock.
type World struct {
	Net *Network
	CA  *pkitest.CA
	// Versions are those of the certificates that hosts are issued. None means version 2.
	Versions []cert.Version
	// Rand is for the scenario's own choices.
	Rand *rand.Rand
	// Logs takes the logs of the hosts that start after it is set.
	Logs slog.Handler

	now       mono.Time
	timers    timer.Queue
	hosts     []*Host
	flows     []*Flow
	transfers []*Transfer
	// faults are the broken promises seen so far, up to maxFaults.
	faults []error
}

const maxFaults = 10

// New returns a world with no hosts, whose network has that many paths.
func New(seed uint64, paths int) *World {
	w := &World{
		CA: pkitest.NewCA("sim"), Rand: rand.New(rand.NewPCG(seed, 0)), Logs: slog.DiscardHandler, now: mono.Start,
	}
	w.Net = newNetwork(w, paths)
	return w
}

// Now is the virtual time.
func (w *World) Now() mono.Time { return w.now }

// Elapsed is how long the world has run.
func (w *World) Elapsed() time.Duration { return w.now.Sub(mono.Start) }

// Wall is the true wall time.
func (w *World) Wall() time.Time { return epoch.Add(w.Elapsed()) }

// Hosts lists the hosts in the order they were added.
func (w *World) Hosts() []*Host { return w.hosts }

// After calls do once, d from now.
func (w *World) After(d time.Duration, do func()) {
	w.timers.New(func(mono.Time) { do() }).Set(w.now.Add(d))
}

// Run lets d pass.
func (w *World) Run(d time.Duration) {
	end := w.now.Add(d)
	for w.timers.Deadline() <= end {
		w.now = max(w.now, w.timers.Deadline())
		w.timers.Run(w.now)
	}
	w.now = end
}

// Until runs until done holds, looking every step, and returns how long that
// took. It gives up after limit.
func (w *World) Until(limit, step time.Duration, done func() bool) (took time.Duration, ok bool) {
	for ; !done(); took += step {
		if took >= limit {
			return took, false
		}
		w.Run(step)
	}
	return took, true
}

func (w *World) fault(format string, args ...any) {
	if len(w.faults) < maxFaults {
		w.faults = append(w.faults, fmt.Errorf("at %v: %s", w.Elapsed(), fmt.Sprintf(format, args...)))
	}
}

// entropy returns a stream of key material that no other draws from.
func (w *World) entropy() *rand.ChaCha8 {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], w.Rand.Uint64())
	return rand.NewChaCha8(seed)
}

// numbered returns the nth address of a /16.
func numbered(a, b byte, n int) netip.Addr {
	return netip.AddrFrom4([4]byte{a, b, byte(n >> 8), byte(n)})
}

// LogTo writes the debug logs of the hosts that start from now on, with the time that clock gives.
func (w *World) LogTo(out io.Writer, clock func() time.Duration) {
	w.Logs = slog.NewTextHandler(out, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration(a.Key, clock())
			}
			return a
		},
	})
}
