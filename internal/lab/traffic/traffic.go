// Package traffic generates load and checks what arrives: every byte of a TCP
// stream, and the number, content and sender of every UDP datagram.
//
// Bulk and UDP drive both ends from one process. Serve with Pull, Zipf and
// Latency, and ListenUDP with SendUDP, are halves that may run on different
// machines. A function returns an error only when it could not start; what the
// network did to the traffic is in its result, which encodes as JSON.
package traffic

import (
	"context"
	"net/netip"
	"slices"
	"time"
)

// Endpoint is one end of some traffic.
type Endpoint struct {
	// Enter runs a function inside the host's network namespace. Nil means
	// the caller's own.
	Enter func(func() error) error
	// Addr is the host's address. It decides the IP version.
	Addr netip.Addr
	// SourcePort, if set, picks the port of each flow that this end opens.
	SourcePort func(protocol uint8, to netip.AddrPort) uint16
	// Multipath makes its connections MPTCP's. One that falls back to TCP is an error.
	Multipath bool
	// Mapped says that a daemon in user space maps its ports. So it calls a peer's at loopback, and is called from its own address.
	Mapped bool
}

// reach returns what to call for a peer's port.
func (e Endpoint) reach(to netip.AddrPort) netip.AddrPort {
	if e.Mapped {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), to.Port())
	}
	return to
}

func (e Endpoint) source(protocol uint8, to netip.AddrPort) netip.AddrPort {
	if e.SourcePort == nil {
		return netip.AddrPortFrom(e.Addr, 0)
	}
	return netip.AddrPortFrom(e.Addr, e.SourcePort(protocol, to))
}

func (e Endpoint) do(f func() error) error {
	if e.Enter == nil {
		return f()
	}
	return e.Enter(f)
}

// Gap is a time during which nothing arrived.
type Gap struct {
	At     time.Duration `json:"at_ns"` // from the start of the run
	Length time.Duration `json:"length_ns"`
}

const (
	listedGap = 200 * time.Millisecond
	maxGaps   = 4096
	// keptGap is always listed. A flow can have only one such in each second.
	keptGap = time.Second
)

// Gaps describes the silences of one flow, including the wait for its first
// byte and a silence that never ended.
type Gaps struct {
	Longest Gap `json:"longest_gap"`
	// Long lists the first 4,096 gaps of 200 ms or more, and all later ones of 1 s or more.
	Long []Gap `json:"long_gaps,omitempty"`

	last time.Duration
}

// mark ends the current silence at the given time from the start of the run.
func (g *Gaps) mark(at time.Duration) {
	gap := Gap{At: g.last, Length: at - g.last}
	if gap.Length <= 0 {
		return
	}
	g.last = at
	if gap.Length > g.Longest.Length {
		g.Longest = gap
	}
	if gap.Length >= keptGap || gap.Length >= listedGap && len(g.Long) < maxGaps {
		g.Long = append(g.Long, gap)
	}
}

// Percentiles summarises durations by nearest rank.
type Percentiles struct {
	Count int           `json:"count"`
	Min   time.Duration `json:"min_ns"`
	P50   time.Duration `json:"p50_ns"`
	P90   time.Duration `json:"p90_ns"`
	P99   time.Duration `json:"p99_ns"`
	Max   time.Duration `json:"max_ns"`
}

// Summarise returns the percentiles of samples, or zeros if there are none.
func Summarise(samples []time.Duration) Percentiles {
	n := len(samples)
	if n == 0 {
		return Percentiles{}
	}
	s := slices.Sorted(slices.Values(samples))
	rank := func(p int) time.Duration { return s[(n*p+99)/100-1] }
	return Percentiles{Count: n, Min: s[0], P50: rank(50), P90: rank(90), P99: rank(99), Max: s[n-1]}
}

func gbit(bytes int64, d time.Duration) float64 {
	if d <= 0 {
		return 0
	}
	return float64(bytes) * 8 / float64(d.Nanoseconds())
}

func errorText(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// Sleep waits for d, or until ctx ends, and reports whether ctx lasted.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
