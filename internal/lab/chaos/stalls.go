package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"laneway/internal/lab/traffic"
)

const (
	// failoverLimit is the promise.
	failoverLimit = 3 * time.Second
	// recoveryLimit bounds any wait after an outage. Nebula takes up to 27 s to give up
	// a tunnel, and TCP, backing off, may take as long again to notice the new one.
	recoveryLimit = 60 * time.Second
	// slack covers data still in flight or buffered when a fault ends.
	slack = time.Second
	// aftermath is how long after an outage a wait is compared with the control's. An outage can
	// leave TCP with a timeout of seconds, which it meets only at its next loss.
	aftermath = 10 * time.Second

	// A flow is still on a degraded path if it loses this share of its datagrams, and at least so
	// many. That is half of what the mildest fault takes.
	degradedShare = 0.15
	degradedCount = 10
)

// wait is a time in which a flow received nothing, although both its hosts were up.
type wait struct {
	Span
	Pair
	client string
	after  Kind // the outage of one of its hosts that it followed, if any
	lost   []time.Duration
}

func (w *wait) udp() bool { return w.client == "UDP" }

// waits lists every flow's gaps, less the time for which one of its hosts was out.
func (r *Record) waits() (all []wait) {
	reach := slack
	if r.Control != nil || r.IsControl {
		reach = aftermath
	}
	faults := slices.SortedFunc(slices.Values(r.Faults), byStart)
	add := func(flow wait, start time.Duration, gaps traffic.Gaps) {
		for _, g := range gaps.Long {
			w := flow
			w.Span = Span{start + g.At, start + g.At + g.Length}
			for _, f := range faults {
				if f.At >= w.Last || f.end()+reach <= w.First || !f.Parts(w.Pair) {
					continue
				}
				if before := w; w.First < f.At {
					before.Last = f.At
					all = append(all, before)
				}
				w.First, w.after = max(w.First, f.end()), f.Kind
			}
			if w.First < w.Last {
				all = append(all, w)
			}
		}
	}
	for _, d := range r.Datagrams {
		add(wait{Pair: d.Pair, client: "UDP"}, d.At, d.Gaps)
	}
	for _, t := range r.Transfers {
		if at, ended := r.endedWithItsHost(&t); ended && t.Error != "" {
			t.Long = slices.DeleteFunc(slices.Clone(t.Long), func(g traffic.Gap) bool { return t.At+g.At+g.Length > at })
		}
		add(wait{Pair: t.Pair, client: t.Client, lost: t.LostAt}, t.At, t.Gaps)
	}
	return all
}

// Recovery is a wait that counts from the end of an outage of one of the flow's hosts.
type Recovery struct {
	Pair
	Client      string
	After       Kind
	At, Took    time.Duration
	LanewayEnds int
}

// SlowRecoveries lists the waits of over 3 s after an outage, which Check allows as far as the control does.
func (r *Record) SlowRecoveries() (slow []Recovery) {
	for _, w := range r.waits() {
		if ends := r.lanewayEnds(w.Pair); ends > 0 && w.after != "" && w.Last-w.First > failoverLimit {
			slow = append(slow, Recovery{w.Pair, w.client, w.after, w.First, w.Last - w.First, ends})
		}
	}
	return slow
}

func (r Recovery) String() string {
	return fmt.Sprintf("%v: %s stalled for %v at %v, after a %s", r.Pair, r.Client, round(r.Took), round(r.At), r.After)
}

// waitClass groups the waits that are compared with each other.
type waitClass struct {
	after Kind
	udp   bool
}

// longestWaits returns the longest wait of each class, among the chosen pairs.
func longestWaits(waits []wait, chosen func(Pair) bool) map[waitClass]time.Duration {
	longest := map[waitClass]time.Duration{}
	for _, w := range waits {
		if class := (waitClass{w.after, w.udp()}); chosen(w.Pair) {
			longest[class] = max(longest[class], w.Last-w.First)
		}
	}
	return longest
}

// judgeWaits allows each wait 3 s. After an outage it may instead be as long as the control's longest
// after that kind of outage, or for TCP twice that, which is one more retry.
func (r *Record) judgeWaits(v *Verdict) {
	waits, control := r.waits(), map[waitClass]time.Duration{}
	if r.Control != nil {
		control = longestWaits(r.Control.waits(), func(Pair) bool { return true })
	}
	for _, w := range waits {
		limit, text := failoverLimit, fmt.Sprintf("%v: %s stalled for %v at %v", w.Pair, w.client, round(w.Last-w.First), round(w.First))
		if w.after != "" {
			nebula := control[waitClass{w.after, w.udp()}]
			if !w.udp() {
				nebula *= 2
			}
			if limit = min(max(limit, nebula), recoveryLimit); r.Control == nil {
				limit = recoveryLimit
			}
			text += fmt.Sprintf(", after a %s, which allows %v", w.after, round(limit))
		}
		if r.lanewayEnds(w.Pair) > 0 && w.Last-w.First > limit {
			v.violate("%s%s", text, w.losses())
		}
	}
	ours := longestWaits(waits, func(p Pair) bool { return r.lanewayEnds(p) == 2 })
	mixed := longestWaits(waits, func(p Pair) bool { return r.lanewayEnds(p) == 1 })
	for _, after := range append([]Kind{""}, kindsOf[Hosts]...) {
		for _, class := range []waitClass{{after, true}, {after, false}} {
			if ours[class]+mixed[class]+control[class] == 0 {
				continue
			}
			note := fmt.Sprintf("%v: %v between Laneway hosts, %v with Nebula", class, round(ours[class]), round(mixed[class]))
			if r.Control != nil {
				note += fmt.Sprintf(", %v in the control", round(control[class]))
			}
			v.Notes = append(v.Notes, note)
		}
	}
}

func (c waitClass) String() string {
	text := "longest wait of TCP"
	if c.udp {
		text = "longest wait of UDP"
	}
	if c.after != "" {
		text += " after a " + string(c.after)
	}
	return text
}

// losses says when the tunnel lost the connection's segments, from the start of the wait.
func (w *wait) losses() string {
	var times []time.Duration
	for _, at := range w.lost {
		if at > w.First-slack && at < w.Last {
			times = append(times, round(at-w.First))
		}
	}
	if len(times) == 0 {
		return ""
	}
	return fmt.Sprint(", and lost segments at ", slices.Compact(times))
}

// judgeLosses finds the flows that stay on a degraded path, and so lose much without ever stalling.
// It looks from 3 s into each fault of a path or link until the fault ends or another begins.
// If all of the pair's data kept off the faults, what it lost while it entered a queue that dropped as much does not count.
func (r *Record) judgeLosses(v *Verdict, d *Datagrams) {
	for _, f := range r.Faults {
		if f.Kind.in(Hosts) {
			continue
		}
		calm := Span{f.At + failoverLimit, f.end()}
		if d.For != 0 { // it may have met the fault only as it began
			calm = Span{max(f.At, d.At) + failoverLimit, min(f.end(), d.At+d.For)}
		}
		for _, g := range r.Faults {
			if g.At > f.At || g.end() > f.At && g.Parts(d.Pair) {
				calm.Last = min(calm.Last, g.At)
			}
		}
		var lost uint64
		keptOff := r.keptOffFaults(d.Pair, calm)
		for _, l := range d.LostAt {
			at := d.At + l.At // the tick in which the next datagram came
			if at >= calm.First && at+traffic.Tick <= calm.Last && (!keptOff || r.dropsMet(d.Pair, Span{at - traffic.Tick, at + traffic.Tick}) < l.Count) {
				lost += l.Count
			}
		}
		if due := float64(d.Sent) * (calm.Last - calm.First).Seconds() / cmp.Or(d.For, r.Duration).Seconds(); lost >= degradedCount && float64(lost) > degradedShare*due && !r.knownClear(d.Pair, calm) {
			v.violate("%v: UDP still lost %d of about %.0f from %v to %v, during %v", d.Pair, lost, due, round(calm.First), round(calm.Last), f)
		}
	}
}

// knownClear reports whether the wire shows that a pair's data kept off every faulty path for a time.
// It can for a pair with a Nebula host, whose one path its own transfers may fill until it loses as much as a degraded one.
func (r *Record) knownClear(p Pair, during Span) bool {
	i := slices.IndexFunc(r.Wire, func(w Wire) bool { return w.Pair == p || w.Pair == Pair{p.To, p.From} })
	if i < 0 {
		return false
	}
	rides := r.Wire[i].There
	if r.Wire[i].Pair != p {
		rides = r.Wire[i].Back
	}
	return !metFault(r.Faults, p, rides, during)
}
