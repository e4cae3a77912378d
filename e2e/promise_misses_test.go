package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

const (
	// These are above the longest stalls that open bugs have been seen to cause: of TCP with Nebula, and of any other flow.
	knownStallLimit = 15 * time.Second
	nearMiss        = 5 * time.Second
	// longTimeouts is how long after an outage TCP may still have the timeout that it left.
	longTimeouts = 10 * time.Second
)

// takeOutKnownMisses reports what open bugs did in a chaos run as expected failures, and takes only that out of the record.
func takeOutKnownMisses(t *testing.T, r *chaos.Record) {
	var slow []error
	for _, w := range r.SlowRecoveries() {
		if w.Client == "UDP" && w.LanewayEnds == 2 && w.Took > knownStallLimit {
			t.Error(w)
		} else {
			slow = append(slow, errors.New(w.String()))
		}
	}
	knownbug.Sometimes(t, "slow-after-an-outage", errors.Join(slow...))

	for _, miss := range []struct {
		bug     string
		takeOut func(*chaos.Record)
	}{
		{"nebula-stays-on-a-degraded-path", degradedWithNebula},
		{"pause-passes-for-a-round-trip", udpWithNebulaAfterAnOutage},
		{"tcp-stalls-with-nebula", tcpWithNebula},
	} {
		before := violations(r)
		miss.takeOut(r)
		after := violations(r)
		var shown []error
		for _, text := range before {
			if !slices.Contains(after, text) {
				shown = append(shown, errors.New(text))
			}
		}
		knownbug.Sometimes(t, miss.bug, errors.Join(shown...))
	}
}

func violations(r *chaos.Record) (all []string) {
	for _, v := range chaos.Check(r) {
		all = append(all, v.Violations...)
	}
	return all
}

// wireOf returns the wire of a pair of a Laneway host and a Nebula, and nil for any other.
func wireOf(r *chaos.Record, p chaos.Pair) *chaos.Wire {
	if i := slices.IndexFunc(r.Wire, func(w chaos.Wire) bool { return w.Pair == p || w.Pair == chaos.Pair{From: p.To, To: p.From} }); i >= 0 {
		return &r.Wire[i]
	}
	return nil
}

// shorten shortens each gap of a flow by a stall that is known. That ends where an outage begins, and the wait after it is still judged.
func shorten(r *chaos.Record, p chaos.Pair, start time.Duration, gaps []traffic.Gap, limit time.Duration, known func(chaos.Span) bool) {
	for i := range gaps {
		g := &gaps[i]
		stall := chaos.Span{First: start + g.At, Last: start + g.At + g.Length}
		for _, f := range r.Faults {
			if f.Parts(p) && f.At > stall.First {
				stall.Last = min(stall.Last, f.At)
			}
		}
		if length := stall.Last - stall.First; length < limit && known(stall) {
			g.At, g.Length = g.At+length, g.Length-length
		}
	}
}

func degradedWithNebula(r *chaos.Record) {
	for i := range r.Datagrams {
		d := &r.Datagrams[i]
		if w := wireOf(r, d.Pair); w != nil {
			d.LostAt = nil
			shorten(r, d.Pair, d.At, d.Long, nearMiss, func(stall chaos.Span) bool { return metDegradedPath(r, w, stall) })
		}
	}
}

func udpWithNebulaAfterAnOutage(r *chaos.Record) {
	for _, d := range r.Datagrams {
		shorten(r, d.Pair, d.At, d.Long, nearMiss, func(stall chaos.Span) bool {
			return wireOf(r, d.Pair) != nil && afterOutage(r, d.Pair, stall, 2*time.Second)
		})
	}
}

func tcpWithNebula(r *chaos.Record) {
	for _, t := range r.Transfers {
		w, isReal := wireOf(r, t.Pair), t.Client != "TCP" && t.Client != "pull"
		shorten(r, t.Pair, t.At, t.Long, knownStallLimit, func(stall chaos.Span) bool {
			return w != nil && (isReal || metDegradedPath(r, w, stall) || r.FullPathExplains(&t, stall) ||
				lostBriefly(&t, stall) && (opening(&t, stall) || afterOutage(r, t.Pair, stall, longTimeouts)))
		})
	}
}

// metDegradedPath reports whether a Nebula pair was on a lossy, flapping or narrow path as a flow stalled.
func metDegradedPath(r *chaos.Record, w *chaos.Wire, stall chaos.Span) bool {
	return slices.ContainsFunc(r.Faults, func(f chaos.Fault) bool {
		from, to := max(f.At, stall.First-time.Second), min(f.At+f.For, stall.First+failoverLimit)
		return from < to && slices.Contains([]chaos.Kind{chaos.Lossy, chaos.SmallOnly, chaos.Flap, chaos.Flutter}, f.Kind) &&
			slices.ContainsFunc(slices.Concat(w.There, w.Back), func(ride chaos.Ride) bool {
				return ride.Path == f.Path && ride.First < to && ride.Last > from-time.Second
			})
	})
}

// lostBriefly reports whether a connection lost segments for too short a time to stall for 3 s, unless its timeout was long.
func lostBriefly(t *chaos.Transfer, stall chaos.Span) bool {
	lost := slices.DeleteFunc(slices.Clone(t.LostAt), func(at time.Duration) bool { return at < stall.First || at > stall.Last-traffic.Tick })
	return len(lost) == 0 || lost[len(lost)-1]-lost[0] <= 1100*time.Millisecond
}

func opening(t *chaos.Transfer, stall chaos.Span) bool {
	return stall.First-t.At < 1500*time.Millisecond
}

func afterOutage(r *chaos.Record, p chaos.Pair, stall chaos.Span, within time.Duration) bool {
	return slices.ContainsFunc(r.Faults, func(f chaos.Fault) bool {
		return f.Parts(p) && stall.First > f.At && stall.First < f.At+f.For+within
	})
}

// tcpStall is the symptom of a load whose TCP stalled for longer than is promised.
func (l *load) tcpStall() error {
	if l.tcp.LongestStall > failoverLimit {
		return fmt.Errorf("%s: TCP stalled for %v", l.name, l.tcp.LongestStall)
	}
	return nil
}
