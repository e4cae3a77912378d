package path

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
)

const (
	// A Record drops the path or link that has been unanswered for longest, to keep within these bounds.
	maxRecordedPaths = 128
	maxRecordedLinks = 32
	// lossLife is how long a Loss stands with no new sample. What follows a longer silence starts afresh.
	lossLife = 10 * time.Second
)

// Record is what a host knows of the ways to one peer. It belongs to the peer, so each of its tunnels starts from what
// the others have found. What lasts only as long as a tunnel's probes and searches is in Path and Manager.
//
// It knows paths, and links. A link is all the paths between two addresses by one next hop, and all relays count as one.
// An idle peer's Record holds one of each. The zero Record is empty.
type Record struct {
	// Lanes has the route that each lane last had, from the base on. It may have gaps.
	Lanes []underlay.Path
	// Alias is the last address of the peer's that was found to be answered from another.
	Alias Alias

	paths, links []*History
}

// Alias says that what is sent to the address Of is answered from Is. Nebula leaves its source address to the kernel.
type Alias struct{ Of, Is netip.AddrPort }

// History is what is known of one path, or of one link.
type History struct {
	key underlay.Path
	// Answered is when a probe or data was last known to have arrived, and asked when the first short probe since then left, or 0.
	Answered, asked mono.Time
	RTT             RTT
	Loss            Loss
	// Fault is why data last had to leave it, at Left.
	Fault Fault
	Left  mono.Time
	// MTU is kept for links alone. A path that is narrower than its link is left, with the Fault Narrow.
	MTU *MTU
}

// MTU is what is known of the longest packets that a link carries.
type MTU struct {
	// Limit is the longest that passes, or 0 for any. The last search for it began at Searched.
	Limit    int
	Searched mono.Time
	// Unconfirmed says that only one search has found it.
	Unconfirmed bool
	// Frames, unless 0, is the length that relay frames call for. Limit may then be above the device's MTU.
	Frames int
}

// Works reports whether it has answered since it last failed, and owes no answer. h may be nil.
func (h *History) Works(now mono.Time) bool {
	return h != nil && h.Answered > h.Left && (h.asked == 0 || now.Sub(h.asked) < h.RTT.PTO())
}

// LeftFor returns the Fault for which it has been left within some time, or else none. h may be nil.
func (h *History) LeftFor(within time.Duration, now mono.Time) Fault {
	if h == nil || now.Sub(h.Left) >= within {
		return ""
	}
	return h.Fault
}

// pathKey holds on to no relay entry.
func pathKey(route underlay.Path) underlay.Path {
	if route.Relay != nil {
		return underlay.Path{}
	}
	return route
}

func linkKey(route underlay.Path) underlay.Path {
	route = pathKey(route)
	return underlay.Path{Local: route.Local, Link: route.Link, Addr: netip.AddrPortFrom(route.Addr.Addr(), 0)}
}

// SameLink reports whether two routes share a link.
func SameLink(a, b underlay.Path) bool { return linkKey(a) == linkKey(b) }

func find(all []*History, key underlay.Path) *History {
	for _, h := range all {
		if h.key == key {
			return h
		}
	}
	return nil
}

func findOrAdd(all *[]*History, key underlay.Path, bound int) *History {
	h := find(*all, key)
	if h != nil {
		return h
	}
	if len(*all) >= bound {
		stalest := slices.MinFunc(*all, func(a, b *History) int { return cmp.Compare(max(a.Answered, a.Left), max(b.Answered, b.Left)) })
		*all = slices.DeleteFunc(*all, func(h *History) bool { return h == stalest })
	}
	h = &History{key: key}
	*all = append(*all, h)
	return h
}

// Path returns the History of a route, or nil if nothing is known of it.
func (r *Record) Path(route underlay.Path) *History { return find(r.paths, pathKey(route)) }

// Link returns the History of a route's link, which may be new.
func (r *Record) Link(route underlay.Path) *History {
	link := findOrAdd(&r.links, linkKey(route), maxRecordedLinks)
	if link.MTU == nil {
		link.MTU = new(MTU)
	}
	return link
}

// HasAnswered reports whether a route's pair of addresses ever has, by any next hop.
func (r *Record) HasAnswered(route underlay.Path) bool {
	return slices.ContainsFunc(r.links, func(h *History) bool { return h.Answered != 0 && h.key.SameEnds(linkKey(route)) })
}

// Arrived notes that some datagrams have arrived by a path, and that some among or before them were lost.
func (r *Record) Arrived(p *Path, lost, arrived int, now mono.Time) {
	for _, h := range [...]*History{findOrAdd(&r.paths, pathKey(p.Route), maxRecordedPaths), r.Link(p.Route)} {
		h.expire(now)
		h.Loss.Add(lost, arrived)
		h.Answered, h.asked, h.RTT = now, 0, p.RTT
	}
}

// lose notes the loss of a probe on a path that had been answering.
func (r *Record) lose(route underlay.Path) {
	if h := r.Path(route); h != nil {
		h.Loss.Add(1, 0)
		r.Link(route).Loss.Add(1, 0)
	}
}

// ask notes that a short probe has left.
func (r *Record) ask(route underlay.Path, now mono.Time) {
	if h := r.Path(route); h != nil && h.asked == 0 {
		h.asked = now
	}
}

// Leave notes that data has had to leave a path.
func (r *Record) Leave(route underlay.Path, why Fault, now mono.Time) {
	findOrAdd(&r.paths, pathKey(route), maxRecordedPaths).leave(why, now)
}

// LeaveLink notes that no path of a route's link would do.
func (r *Record) LeaveLink(route underlay.Path, why Fault, now mono.Time) {
	r.Link(route).leave(why, now)
}

// leave drops the Loss, as what arrived before a failure says nothing of the time after it.
func (h *History) leave(why Fault, now mono.Time) { h.Fault, h.Left, h.Loss = why, now, Loss{} }

// linkLoss returns the Loss of a route's link, which is empty if it is out of date.
func (r *Record) linkLoss(route underlay.Path, now mono.Time) *Loss {
	link := r.Link(route)
	link.expire(now)
	return &link.Loss
}

func (h *History) expire(now mono.Time) {
	if now.Sub(h.Answered) > lossLife {
		h.Loss = Loss{}
	}
}

// CompareLinks compares the loss on one route's link with that on another's, which is in use.
func (r *Record) CompareLinks(route, inUse underlay.Path, now mono.Time) Comparison {
	return r.linkLoss(route, now).Against(r.linkLoss(inUse, now).Rate())
}

// LinkIsLossy reports whether a route's link loses clearly more than FairLoss, over all its paths.
func (r *Record) LinkIsLossy(route underlay.Path, now mono.Time) bool {
	return r.linkLoss(route, now).Against(FairLoss/2) == Worse
}

// CompareWithLossy is CompareLinks where the link in use is lossy. The other is AsGood only if it loses clearly less, and Worse if it loses as much.
func (r *Record) CompareWithLossy(route, inUse underlay.Path, now mono.Time) Comparison {
	lossy := min(max(r.linkLoss(inUse, now).Rate(), FairLoss), maxReference)
	return r.linkLoss(route, now).between(lossy/4, lossy)
}

// leastLoss returns that of the best path, or the mean over all of them unless some path's latest arrivals are too many to be luck.
func (r *Record) leastLoss(mean float64, jitter time.Duration, now mono.Time) float64 {
	least := mean
	for _, h := range r.paths {
		switch {
		case now.Sub(h.Answered) > lossLife:
		case h.RTT.queuedBeyond(jitter): // a full queue drops in bursts, so a run between two of them proves nothing
			return mean
		case h.Answered > h.Left && h.Loss.beats(mean):
			least = min(least, h.Loss.Rate())
		}
	}
	return least
}

// Trim forgets the paths that a search has only tried, which would otherwise stay for as long as the peer is idle.
// It keeps those of Lanes, and those that were left within some time.
func (r *Record) Trim(within time.Duration, now mono.Time) {
	useless := func(h *History) bool { return h.LeftFor(within, now) == "" && !slices.Contains(r.Lanes, h.key) }
	if slices.ContainsFunc(r.paths, useless) {
		r.paths = slices.Clone(slices.DeleteFunc(r.paths, useless)) // which gives back the room
	}
}

// ForgetPaths is for a peer whose ports may all have changed.
func (r *Record) ForgetPaths() { r.paths = nil }

// Assign notes the route of a lane.
func (r *Record) Assign(lane int, route underlay.Path) {
	for len(r.Lanes) <= lane {
		r.Lanes = append(r.Lanes, underlay.Path{})
	}
	r.Lanes[lane] = pathKey(route)
}

// Route returns the direct route that a lane last had, if any.
func (r *Record) Route(lane int) (underlay.Path, bool) {
	if lane >= len(r.Lanes) {
		return underlay.Path{}, false
	}
	return r.Lanes[lane], r.Lanes[lane].Addr.IsValid()
}
