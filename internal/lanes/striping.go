package lanes

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/place"
	"laneway/internal/qos"
	"laneway/internal/stripe"
	"laneway/internal/wire"
)

// striping is a tunnel's part in lanes.stripe.
type striping struct {
	policy *stripe.Policy // nil unless transfers may be striped
	// wanted says that streams could use lanes that have no transfer, so the scheduler is to find each lane a path of its own.
	wanted bool
	// active says that they do.
	active bool
	lanes  []stripe.Lane // scratch
	// rushed says that an urgent transfer has a large share of a crowd's trunk. It then takes every lane, with no policy.
	rushed bool
}

// lanesWanted returns how many lanes to have, if there is a free path.
func (s *striping) lanesWanted(now mono.Time) int {
	if !s.wanted || !s.policy.Parted(now) {
		return 0
	}
	return len(s.lanes) * 3 / 2
}

// onePolicer reports whether all the lanes are taken to share one. No move would part them, and each starts a window afresh,
// which spoils the trial and takes more than a connection's share.
func (s *striping) onePolicer() bool { return s.policy != nil && s.policy.Blind() }

// mayStripe reports whether the transfers are few enough to gain by it.
func (k *driver) mayStripe() bool {
	fast := 0
	for _, load := range k.demand.loads {
		fast += load.Fast
	}
	return k.host.Stripe && fast < max(k.host.Count, len(k.lanes)-1)
}

// rushRate is the least share of a trunk, in bytes a second, that is worth every lane. Where all hosts are urgent, none has it.
const rushRate = 1e6

// reviewRush finds whether the tunnel is rushed. To clear one path for its transfer would take a crowd seconds: see journal/classes.md.
func (k *driver) reviewRush(now mono.Time) {
	s := &k.demand.striping
	urgent := func(l *lane) bool { return l.load.Bulk > 0 && l.Window().Class == qos.Urgent }
	var share float64
	if k.demand.streamed > 0 && k.tunnel.Rationed(now) && slices.ContainsFunc(k.lanes, urgent) {
		share, _ = k.tunnel.Shares(now)
	}
	s.rushed = share >= rushRate || s.rushed && share >= 2*rushRate/3
}

// planStripes marks the lanes of view, which are by number, that streams are spread over.
func (k *driver) planStripes(view []place.Lane, now mono.Time) {
	s := &k.demand.striping
	if s.rushed {
		*s = striping{rushed: true}
		for _, l := range k.lanes[1:] {
			view[l.number].Striped = l.path != nil && !l.mayHaveFailed(now)
		}
		return
	}
	if !k.mayStripe() || k.scheduler == nil {
		*s = striping{}
		return
	}
	if s.policy == nil {
		s.policy = new(stripe.Policy)
	}
	s.wanted = k.demand.streamed > 0 && !s.policy.Blind()
	s.lanes = s.lanes[:0]
	for _, l := range k.lanes[1:] {
		if v := view[l.number]; v.Usable && l.path.Delay.Known {
			window := l.Window()
			room, _ := window.Room(window.InFlight, now)
			s.lanes = append(s.lanes, stripe.Lane{
				Number: l.number, Lag: v.Lag, Transfers: l.load.Fast, Sent: l.Traffic().TxPackets - window.Repaired, Policed: window.Policed(now) > 0,
				Limited: l.load.Bulk > 0 && (window.UsuallyQueueing() || now.Sub(l.droppedAt) < l.memory()), Idle: window.InFlight == 0 && room > 0,
			})
		}
	}
	queue := func(a, b int) bool { return k.scheduler.UsuallyShare(k.lanes[a].path, k.lanes[b].path) }
	plan := s.policy.Choose(s.lanes, queue, k.base().RTT.Min, now)
	for _, m := range plan.Merges {
		k.lanes[m.To].MergeWindow(k.lanes[m.From].Lane)
	}
	s.active = plan.Striped != stripe.Set{}
	for _, l := range s.lanes {
		view[l.Number].Striped = plan.Striped[l.Number]
	}
}

// measureLags sets each Lag in view, which is by number, and returns the lanes' skew.
func measureLags(lanes []*lane, view []place.Lane) (skew place.Skew) {
	timed := slices.DeleteFunc(append(make([]*lane, 0, 1+wire.MaxLanes), lanes...), func(l *lane) bool { return l.path == nil || !l.path.Delay.Known })
	if len(timed) == 0 {
		return skew
	}
	slices.SortFunc(timed, func(a, b *lane) int { return cmp.Compare(a.path.Delay.Base(), b.path.Delay.Base()) })
	distance := func(l *lane) time.Duration { return l.path.Delay.Base() - timed[0].path.Delay.Base() }
	rtt := timed[0].path.RTT.Min
	for _, l := range timed {
		view[l.number].Lag = distance(l)
		rtt = min(rtt, max(0, l.path.RTT.Min-distance(l)))
	}
	// The peer may have yet to find its quickest way back, which is probably shorter by as much as ours.
	longest := distance(timed[len(timed)-1])
	rtt = max(0, rtt-longest)
	floor := stripe.NeededFloor(rtt, longest)
	if floor == 0 {
		return skew
	}
	skew = place.Skew{RTT: rtt, Floor: floor}
	for _, l := range slices.Backward(timed) {
		if distance(l) >= floor && view[l.number].Usable {
			skew.Opening = l.number
		}
	}
	return skew
}
