package chaos

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"laneway/internal/lab/traffic"
)

const (
	// failoverLimit is the promise.
	failoverLimit = 3 * time.Second
	// recoveryLimit bounds the wait after a host's own fault, for which no time
	// is promised. Stock takes up to 27 s to give up a tunnel, and TCP, backing
	// off, may take as long again to notice the new one.
	recoveryLimit = 60 * time.Second
	// slack covers data still in flight or buffered when a fault ends.
	slack = time.Second
	// handover is how long data may alternate between an old tunnel and the
	// one replacing it.
	handover = time.Second
)

// StockBacklog is the most packets that stock queues for a peer during a handshake.
const StockBacklog = 100

// Verdict says whether a record keeps one promise.
type Verdict struct {
	Promise string `json:"promise"`
	// Checked is the number of Units in the promise's scope.
	Checked    uint64   `json:"checked"`
	Unit       string   `json:"unit"`
	Violations []string `json:"violations"`
	// Notes lists what went past a limit, and was shown not to be the tunnel's doing.
	Notes []string `json:"notes,omitempty"`
}

// Held reports whether the promise was both tested and kept.
func (v Verdict) Held() bool { return v.Checked > 0 && len(v.Violations) == 0 }

func (v *Verdict) violate(format string, args ...any) {
	v.Violations = append(v.Violations, fmt.Sprintf(format, args...))
}

// Check judges a record against the five promises.
func Check(r *Record) []Verdict {
	return []Verdict{r.once(), r.inOrder(), r.stockPeers(), r.failover(), r.noOrphans()}
}

func (r *Record) laneway(name string) bool {
	return slices.ContainsFunc(r.Hosts, func(h Host) bool { return h.Name == name && h.Laneway })
}

// once holds wherever the receiver is Laneway, whoever sends.
func (r *Record) once() Verdict {
	v := Verdict{Promise: "Nothing is delivered twice, or from the wrong peer", Unit: "datagrams"}
	for _, d := range r.Datagrams {
		if !r.laneway(d.To) {
			continue
		}
		v.Checked += d.Received
		if d.Duplicates+d.WrongSender+d.Corrupt > 0 {
			v.violate("%v: %d duplicated, %d from the wrong sender, %d corrupt", d.Pair, d.Duplicates, d.WrongSender, d.Corrupt)
		}
	}
	return v
}

// inOrder also holds wherever the receiver is Laneway. A stock receiver
// delivers in whatever order the path chose.
func (r *Record) inOrder() Verdict {
	v := Verdict{Promise: "A flow's packets arrive in the order sent", Unit: "datagrams"}
	for _, d := range r.Datagrams {
		if !r.laneway(d.To) {
			continue
		}
		v.Checked += d.Received
		if d.Reordered > 0 && !r.stockBacklog(d) {
			v.violate("%v: %d of %d out of order", d.Pair, d.Reordered, d.Received)
		}
	}
	return v
}

// stockBacklog reports whether a flow was reordered only as its stock sender
// finished a handshake. Stock sends the packets that it queued meanwhile after
// newer ones, and numbers them as it sends them, so no receiver can tell.
func (r *Record) stockBacklog(d Datagrams) bool {
	i := slices.IndexFunc(r.Wire, func(w Wire) bool { return w.Pair == Pair{d.To, d.From} })
	if i < 0 || len(d.ReorderedAt) == 0 {
		return false
	}
	blamed := map[int]bool{}
	for _, at := range d.ReorderedAt {
		h := slices.IndexFunc(r.Wire[i].Handshakes, func(h time.Duration) bool { return (d.At + at - h).Abs() < slack })
		if h < 0 {
			return false
		}
		blamed[h] = true
	}
	return d.Reordered <= StockBacklog*uint64(len(blamed))
}

func (r *Record) stockPeers() Verdict {
	v := Verdict{Promise: "A stock peer gets one tunnel and only stock's bytes", Unit: "datagrams"}
	for _, w := range r.Wire {
		v.Checked += uint64(w.Datagrams)
		v.Violations = append(v.Violations, w.Violations()...)
	}
	return v
}

// Violations lists the ways in which the stock host was not treated as one.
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

// failover holds for every pair with a Laneway host in it.
func (r *Record) failover() Verdict {
	v := Verdict{Promise: "Flows resume within 3 s, and TCP is byte-exact", Unit: "flows"}
	inScope := func(p Pair) bool { return r.laneway(p.From) || r.laneway(p.To) }
	for _, d := range r.Datagrams {
		if !inScope(d.Pair) {
			continue
		}
		v.Checked++
		for _, s := range r.stalls(d.Pair, d.At, d.Gaps) {
			v.violate("%v: UDP %s", d.Pair, stalled(s))
		}
	}
	for _, t := range r.Transfers {
		if !inScope(t.Pair) {
			continue
		}
		v.Checked++
		for _, s := range r.stalls(t.Pair, t.At, t.Gaps) {
			text, trace := fmt.Sprintf("%v: %s %s", t.Pair, t.Client, stalled(s)), r.traceOf(&t, s.First, s.Last)
			if trace != nil {
				text += fmt.Sprintf(", with losses over %v and a TCP timeout of %v", round(trace.lossSpan()), round(trace.timeout()))
			}
			if r.tcpsOwn(trace) {
				v.Notes = append(v.Notes, text)
			} else {
				v.violate("%s", text)
			}
		}
		// A host whose daemon is down has no address to connect from or to.
		refused := t.Received == 0 && r.down(t.Pair, t.At, t.At+t.Elapsed)
		if err := t.Err(); err != nil && !refused {
			v.violate("%v: %s started at %v: %v", t.Pair, t.Client, round(t.At), err)
		}
	}
	for _, p := range r.Unreachable {
		if inScope(p) {
			v.violate("%v: still no answer %v after the last fault", p, recoveryLimit)
		}
	}
	return v
}

// stalls returns a flow's gaps that pass the limit, and that no fault excuses.
func (r *Record) stalls(p Pair, start time.Duration, gaps traffic.Gaps) (found []Span) {
	for _, g := range gaps.Long {
		if from := start + g.At; g.Length > failoverLimit && !r.excused(p, from, from+g.Length) {
			found = append(found, Span{from, from + g.Length})
		}
	}
	return found
}

func stalled(s Span) string {
	return fmt.Sprintf("stalled for %v at %v", round(s.Last-s.First), round(s.First))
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
