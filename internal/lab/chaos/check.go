package chaos

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// handover is how long data may alternate between an old tunnel and the one replacing it.
const handover = time.Second

// NebulaBacklog is the most packets that Nebula queues for a peer during a handshake.
const NebulaBacklog = 100

// Verdict says whether a record keeps one promise.
type Verdict struct {
	Promise string `json:"promise"`
	// Checked is the number of Units in the promise's scope.
	Checked    uint64   `json:"checked"`
	Unit       string   `json:"unit"`
	Violations []string `json:"violations"`
	// Notes gives the figures behind the verdict.
	Notes []string `json:"notes,omitempty"`
}

// Held reports whether the promise was both tested and kept.
func (v Verdict) Held() bool { return v.Checked > 0 && len(v.Violations) == 0 }

func (v *Verdict) violate(format string, args ...any) {
	v.Violations = append(v.Violations, fmt.Sprintf(format, args...))
}

// Check judges a record against the five promises, and that the tunnel is transparent.
func Check(r *Record) []Verdict {
	verdicts := []Verdict{r.once(), r.inOrder(), r.nebulaPeers(), r.failover(), r.noOrphans(), r.Ledger.transparent()}
	for i, v := range verdicts {
		if len(v.Violations) > 0 && r.Overdue > 0 { // this excuses nothing, but tells where to look first
			verdicts[i].Notes = append(v.Notes, fmt.Sprintf("for lack of CPU, the lab's network delivered %.0f%% of packets late", 100*r.Overdue))
		}
	}
	return verdicts
}

func (r *Record) laneway(name string) bool {
	return slices.ContainsFunc(r.Hosts, func(h Host) bool { return h.Name == name && h.Laneway })
}

// lanewayEnds counts a pair's Laneway hosts. A pair with none is not judged.
func (r *Record) lanewayEnds(p Pair) (n int) {
	for _, name := range []string{p.From, p.To} {
		if r.laneway(name) {
			n++
		}
	}
	return n
}

func (r *Record) once() Verdict {
	v := Verdict{Promise: "Nothing is delivered twice, or from the wrong peer", Unit: "datagrams"}
	for _, d := range r.Datagrams {
		if r.lanewayEnds(d.Pair) == 0 {
			continue
		}
		v.Checked += d.Received
		if d.Duplicates+d.WrongSender+d.Corrupt > 0 {
			v.violate("%v: %d duplicated, %d from the wrong sender, %d corrupt", d.Pair, d.Duplicates, d.WrongSender, d.Corrupt)
		}
	}
	return v
}

// inOrder holds at a Laneway receiver whatever the network does. A Nebula receiver delivers
// what the wire brings, so there it holds for a Laneway sender while the network keeps order.
func (r *Record) inOrder() Verdict {
	v := Verdict{Promise: "A flow's packets arrive in the order sent", Unit: "packets"}
	for _, d := range r.Datagrams {
		switch {
		case r.laneway(d.To):
			if d.Reordered > 0 && !r.nebulaBacklog(d) {
				v.violate("%v: %d of %d out of order, from %v", d.Pair, d.Reordered, d.Received, d.ReorderedAt[:min(len(d.ReorderedAt), 8)])
			}
		case r.laneway(d.From) && r.OrderedNetwork:
			for _, at := range d.ReorderedAt {
				if !slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.reorders(d.At+at) && r.mayHaveMet(f, d.Pair, d.At+at) }) {
					v.violate("%v: out of order on the wire at %v", d.Pair, round(d.At+at))
				}
			}
		default:
			continue
		}
		v.Checked += d.Received
	}
	for _, s := range r.Segments {
		if r.lanewayEnds(s.Pair) < 2 {
			continue
		}
		v.Checked += s.Delivered
		if len(s.MisplacedAt) > 0 {
			v.violate("%v: TCP data from port %d to %d was out of order or doubled at %v", s.Pair, s.Src.Port(), s.Dst.Port(), s.MisplacedAt)
		}
	}
	return v
}

// mayHaveMet reports whether a fault of paths can have touched what a Laneway host sent to a Nebula at a time.
// The wire shows the path only of data that came directly.
func (r *Record) mayHaveMet(f Fault, p Pair, at time.Duration) bool {
	i := slices.IndexFunc(r.Wire, func(w Wire) bool { return w.Pair == p })
	if i < 0 || f.Kind == Reroute {
		return true
	}
	rides := r.Wire[i].There
	return slices.ContainsFunc(rides, func(ride Ride) bool { return ride.Path == f.Path && ride.First < at+slack && ride.Last > at-slack }) ||
		!slices.ContainsFunc(rides, func(ride Ride) bool { return ride.First < at-slack && ride.Last > at })
}

// nebulaBacklog reports whether a flow was reordered only as its Nebula sender
// finished a handshake. Nebula sends the packets that it queued meanwhile after
// newer ones, and numbers them as it sends them, so no receiver can tell.
func (r *Record) nebulaBacklog(d Datagrams) bool {
	i := slices.IndexFunc(r.Wire, func(w Wire) bool { return w.Pair == Pair{d.To, d.From} })
	if i < 0 || len(d.ReorderedAt) == 0 {
		return false
	}
	blamed, handshakes := map[int]bool{}, slices.Concat(r.Wire[i].Handshakes, r.Wire[i].RelayedReplies)
	for _, at := range d.ReorderedAt {
		h := slices.IndexFunc(handshakes, func(h time.Duration) bool { return (d.At + at - h).Abs() < slack })
		if h < 0 {
			return false
		}
		blamed[h] = true
	}
	return d.Reordered <= NebulaBacklog*uint64(len(blamed))
}

func (r *Record) nebulaPeers() Verdict {
	v := Verdict{Promise: "A Nebula peer gets one tunnel and only Nebula's bytes", Unit: "datagrams"}
	for _, w := range r.Wire {
		v.Checked += uint64(w.Datagrams)
		v.Violations = append(v.Violations, w.Violations()...)
	}
	return v
}

// Violations lists the ways in which the Nebula host was not treated as one.
func (w Wire) Violations() []string {
	var v Verdict
	for _, reason := range slices.Sorted(maps.Keys(w.Foreign)) {
		v.violate("%v: %d datagrams with %s", w.Pair, w.Foreign[reason], reason)
	}
	if w.Sprayed {
		v.violate("%v: data sprayed over source ports", w.Pair)
	}
	var latest Tunnel
	for _, t := range w.Tunnels {
		if both := min(latest.Last, t.Last) - t.First; both > handover {
			v.violate("%v: tunnels %d and %d both carried data for %v", w.Pair, latest.Index, t.Index, round(both))
		}
		if t.Last > latest.Last {
			latest = t
		}
	}
	return v.Violations
}

func (r *Record) failover() Verdict {
	v := Verdict{Promise: "Flows resume within 3 s, and TCP is byte-exact", Unit: "flows"}
	r.noteResets(&v)
	r.judgeWaits(&v)
	for _, d := range r.Datagrams {
		if r.lanewayEnds(d.Pair) > 0 {
			v.Checked++
			r.judgeLosses(&v, &d)
		}
	}
	for _, t := range r.Transfers {
		if r.lanewayEnds(t.Pair) == 0 {
			continue
		}
		v.Checked++
		// A host whose daemon is down has no address to connect from or to.
		refused := t.Received == 0 && (t.Error != "" || !r.answered(t.Pair)) && slices.ContainsFunc(r.Faults, func(f Fault) bool {
			return f.Kind == Kill && f.Parts(t.Pair) && t.At < f.end()+slack && t.At+t.Elapsed > f.At
		})
		// Its program must be told, and not see an end.
		_, ended := r.endedWithItsHost(&t)
		ended = ended && t.Error != "" && !t.Corrupt
		if err := t.Err(); err != nil && !refused && !ended && !r.resetByCrash(&t) {
			v.violate("%v: %s started at %v: %v", t.Pair, t.Client, round(t.At), err)
		}
	}
	for _, p := range r.Unreachable {
		if r.lanewayEnds(p) > 0 {
			v.violate("%v: still no answer %v after the last fault", p, recoveryLimit)
		}
	}
	return v
}

func (r *Record) noOrphans() Verdict {
	v := Verdict{Promise: "A tunnel that ends leaves nothing behind", Unit: "tables"}
	for _, left := range r.Remainders {
		v.Checked += uint64(len(left.Tables))
		v.Violations = append(v.Violations, left.Violations()...)
	}
	return v
}

// Violations lists the tables that are not empty.
func (left Remainder) Violations() []string {
	var v Verdict
	if left.Error != "" {
		v.violate("%s: %s", left.Host, left.Error)
	}
	for _, table := range slices.Sorted(maps.Keys(left.Tables)) {
		if n := left.Tables[table]; n != 0 {
			v.violate("%s: %d left in %s", left.Host, n, table)
		}
	}
	return v.Violations
}

func round(d time.Duration) time.Duration { return d.Round(10 * time.Millisecond) }
