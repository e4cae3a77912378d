package e2e

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

// The run is long enough for every kind of fault.
func TestPromisesHoldInChaos(t *testing.T) {
	clients, _ := chaos.InstalledClients()
	hosts, rate := 7, 50*lab.Mbit // which take four cores, as the rate scales the load
	if runtime.NumCPU() < 8 {
		hosts, rate = 5, 20*lab.Mbit // which take two, so no other test runs meanwhile
	} else {
		t.Parallel()
	}
	record, err := chaos.Run(t.Context(), chaos.Options{
		Binary: software(t, ours).Binary, Hosts: hosts, Faults: chaos.AllGroups(), NoControl: true, Duration: 90 * time.Second, PathRate: rate, Clients: clients,
		Progress: func(at time.Duration, what string) { t.Logf("%5.1fs %s", at.Seconds(), what) },
	})
	check(t, err)
	if r := record.Routes; min(r.IPv4, r.IPv6, r.Relayed) == 0 {
		t.Errorf("some kind of route had no pair: %+v", r)
	}
	for _, v := range chaos.Check(record) {
		for _, text := range v.Violations {
			t.Log("lanelab chaos would report: ", text)
		}
		for _, text := range v.Notes {
			t.Log(text)
		}
	}
	allowKnownMisses(record)
	for _, v := range chaos.Check(record) {
		if !v.Held() {
			t.Errorf("%s (%d %s): %q", v.Promise, v.Checked, v.Unit, v.Violations)
		}
	}
}

// allowKnownMisses takes out of a record what `lanelab chaos` reports of pairs with Nebula in a few runs, so that this
// test can have a fresh seed. docs/promises.md lists these misses. All that concerns two Laneway hosts stays.
func allowKnownMisses(r *chaos.Record) {
	for i := range r.Wire { // one for each pair of a Laneway host and a Nebula
		w := &r.Wire[i]
		isPair := func(p chaos.Pair) bool { return p == w.Pair || p == chaos.Pair{From: w.To, To: w.From} }
		for j := range r.Datagrams {
			d := &r.Datagrams[j]
			if isPair(d.Pair) {
				d.LostAt = nil
			}
		}
		for j := range r.Transfers {
			if t := &r.Transfers[j]; isPair(t.Pair) {
				for k := range t.Long {
					allowKnownStall(r, w, t, &t.Long[k])
				}
			}
		}
	}
}

// allowKnownStall shortens a gap by a stall that is a known miss. That ends where an outage begins, and the wait after it is still judged.
func allowKnownStall(r *chaos.Record, w *chaos.Wire, t *chaos.Transfer, g *traffic.Gap) {
	stall := chaos.Span{First: t.At + g.At, Last: t.At + g.At + g.Length}
	for _, f := range r.Faults {
		if f.Parts(t.Pair) && f.At > stall.First {
			stall.Last = min(stall.Last, f.At)
		}
	}
	length, isReal := stall.Last-stall.First, t.Client != "TCP" && t.Client != "pull"
	if length < 5*failoverLimit && (isReal || metDegradedPath(r, w, stall) || waitedForItsTimer(r, t, stall)) {
		g.At, g.Length = g.At+length, g.Length-length
	}
}

// metDegradedPath reports whether a Nebula pair was on a lossy, flapping or narrow path as its TCP stalled.
func metDegradedPath(r *chaos.Record, w *chaos.Wire, stall chaos.Span) bool {
	return slices.ContainsFunc(r.Faults, func(f chaos.Fault) bool {
		from, to := max(f.At, stall.First-time.Second), min(f.At+f.For, stall.First+failoverLimit)
		return from < to && slices.Contains([]chaos.Kind{chaos.Lossy, chaos.SmallOnly, chaos.Flap, chaos.Flutter}, f.Kind) &&
			slices.ContainsFunc(slices.Concat(w.There, w.Back), func(ride chaos.Ride) bool {
				return ride.Path == f.Path && ride.First < to && ride.Last > from-time.Second
			})
	})
}

// waitedForItsTimer reports whether a connection that was opening, or that an outage had just left with
// a long timeout, lost segments for too short a time to stall any other for 3 s.
func waitedForItsTimer(r *chaos.Record, t *chaos.Transfer, stall chaos.Span) bool {
	lost := slices.DeleteFunc(slices.Clone(t.LostAt), func(at time.Duration) bool { return at < stall.First || at > stall.Last-traffic.Tick })
	if len(lost) > 0 && lost[len(lost)-1]-lost[0] > 1100*time.Millisecond {
		return false
	}
	return stall.First-t.At < 1500*time.Millisecond || slices.ContainsFunc(r.Faults, func(f chaos.Fault) bool {
		return f.Parts(t.Pair) && stall.First > f.At && stall.First < f.At+f.For+10*time.Second
	})
}
