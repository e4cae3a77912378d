package storm

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab/traffic"
	"laneway/internal/lanes"
)

// maxLogLines is far above what the log's rate limits pass in one storm, and far
// below a line for each datagram of a flood.
const maxLogLines = 1000

// births holds when each host's last process was known to have gone, by name.
type births map[string]time.Time

// live reports whether a tunnel in a status is to the process that its peer runs now.
func (b births) live(s *api.Status, p api.Peer) bool {
	return s.Host.Time.Sub(b[p.Name]).Seconds() > p.AgeSeconds
}

// census is the status of every host, by name. Nebula and stopped hosts have an empty one.
type census map[string]*api.Status

func (f *fleet) census(ctx context.Context) (census, error) {
	nodes := f.all()
	statuses := make([]*api.Status, len(nodes))
	if err := each(ctx, nodes, func(i int, n node) (err error) {
		statuses[i], err = n.query(ctx, api.Query{})
		return err
	}); err != nil {
		return nil, err
	}
	c := census{}
	for i, n := range nodes {
		c[n.Host.Name] = statuses[i]
	}
	return c, nil
}

// view returns one host's view of another, or nil.
func (c census) view(from, of string) *api.Peer { return viewIn(c[from], of) }

func viewIn(status *api.Status, of string) *api.Peer {
	peers := status.Peers
	if i := slices.IndexFunc(peers, func(p api.Peer) bool { return p.Name == of }); i >= 0 {
		return &peers[i]
	}
	return nil
}

// judge waits for the ends to agree, and lists what the storm broke.
func (f *fleet) judge(ctx context.Context, before census, restarted []node, target node, s *Storm) error {
	var after census
	for start := time.Now(); ; traffic.Sleep(ctx, time.Second) {
		var err error
		if after, err = f.census(ctx); err != nil {
			return err
		}
		s.Violations = nil
		for _, p := range f.peers {
			s.Violations = append(s.Violations, after.disagreements(p, target, f.lanesBetween(p, target))...)
		}
		if len(s.Violations) == 0 || time.Since(start) > patience {
			break
		}
	}

	for _, n := range restarted {
		before[n.Host.Name] = &api.Status{}
	}
	for _, n := range f.all() {
		name := n.Host.Name
		s.Violations = append(s.Violations, after.casualties(before, name, f.born)...)
		rise := func(counter string) uint64 { return after[name].Counters[counter] - before[name].Counters[counter] }
		s.Made += rise("handshakes_completed")
		s.TimedOut += rise("handshakes_timed_out")
		s.Moves += rise("failovers") + rise("port_moves")
		s.ProbeBytes += rise("probe_bytes")
	}
	was, is := before[target.Host.Name].Drops, after[target.Host.Name].Drops
	s.Refused, s.Shed = is["handshake_refused"]-was["handshake_refused"], is["handshake_shed"]-was["handshake_shed"]
	s.Overflow = is["socket_full"] - was["socket_full"]
	for _, queue := range []string{"live", "wanted", "handshake", "hint"} {
		counter := queue + "_events_refused"
		s.Overflow += after[target.Host.Name].Counters[counter] - before[target.Host.Name].Counters[counter]
	}

	if missing := len(f.peers) - s.Bases.Count; missing > 0 {
		s.violate("%d peers had no answer from %s in %v", missing, target.Host.Name, patience)
	}
	if s.Lanes.Count < s.LanesWanted {
		s.violate("only %d of %d lanes were up in %v", s.Lanes.Count, s.LanesWanted, patience)
	}
	if s.Witness != nil && s.Witness.Error != "" {
		s.violate("the witness's transfer: %s", s.Witness.Error)
	}
	if target.ours && s.LogLines > maxLogLines {
		s.violate("%s logged %d lines", target.Host.Name, s.LogLines)
	}
	return nil
}

// disagreements checks that a and b hold one tunnel, the same one, with its lanes up.
func (c census) disagreements(a, b node, lanes int) (found []string) {
	for _, ends := range [][2]node{{a, b}, {b, a}} {
		if !ends[0].ours {
			continue
		}
		from, of := ends[0].Host.Name, ends[1].Host.Name
		switch view, back := c.view(from, of), c.view(of, from); {
		case view == nil:
			found = append(found, fmt.Sprintf("%s has no tunnel to %s", from, of))
		case view.Tunnels != 1:
			found = append(found, fmt.Sprintf("%s has %d tunnels to %s", from, view.Tunnels, of))
		case view.LanesUp() != lanes || len(view.Lanes) != lanes:
			found = append(found, fmt.Sprintf("%s has %d of %d lanes up to %s, and should have %d", from, view.LanesUp(), len(view.Lanes), of, lanes))
		case back != nil && view.RemoteIndex != back.LocalIndex:
			found = append(found, fmt.Sprintf("%s and %s use different tunnels", from, of))
		}
	}
	return found
}

// casualties lists the live tunnels that a host lost, and the lanes that it
// declared dead. No path fails in a storm, so only a tunnel that is older than
// its peer's process may do either.
func (c census) casualties(before census, host string, born births) (found []string) {
	for _, was := range before[host].Peers {
		if is := c.view(host, was.Name); born.live(before[host], was) && (is == nil || is.LocalIndex != was.LocalIndex) {
			found = append(found, fmt.Sprintf("%s lost its live tunnel to %s", host, was.Name))
		}
	}
	for _, is := range c[host].Peers {
		for _, move := range is.Moves {
			failed := move.Reason == lanes.ReasonDead
			if born.live(c[host], is) && failed && move.Time.After(before[host].Host.Time) {
				found = append(found, fmt.Sprintf("%s moved lane %d to %s from %s to %s: %s", host, move.Lane, is.Name, move.From, move.To, move.Reason))
			}
		}
	}
	return found
}

// dismiss stops the peers in good order, and lists what the hub keeps of them.
func (f *fleet) dismiss(ctx context.Context) (orphans []string) {
	var failed atomic.Int32
	if err := each(ctx, f.peers, func(_ int, p node) error {
		err := p.Stop()
		if err != nil {
			failed.Add(1)
		}
		return err
	}); err != nil {
		return []string{fmt.Sprintf("%d of %d peers failed to stop: %v", failed.Load(), len(f.peers), err)}
	}
	for start := time.Now(); f.hub.ours; traffic.Sleep(ctx, poll) {
		status, err := f.hub.query(ctx, api.Query{})
		if err != nil {
			return []string{err.Error()}
		}
		if orphans = leftovers(status); len(orphans) == 0 || time.Since(start) > patience {
			break
		}
	}
	return orphans
}

// leftovers compares the hub's tables with what its tunnels to the witness and the lighthouses explain.
func leftovers(hub *api.Status) (found []string) {
	if n := len(hub.Peers); n > fixedHosts-1 {
		return []string{fmt.Sprintf("the hub still lists %d peers", n)}
	}
	lanes := 0
	for _, p := range hub.Peers {
		lanes += len(p.Lanes)
	}
	n := len(hub.Peers)
	for _, table := range []struct {
		name string
		most int
	}{
		{"peers", n},
		{"plane_peers", n},
		{"tunnels", n},
		{"lane_links", n},
		{"lanes_up", lanes},
		{"indexes", n + lanes},
		{"unconfirmed_tunnels", 0},
		{"pending_handshakes", 0},
		{"pending_lane_handshakes", 0},
		{"jobs", 0},
		{"held_packets", 0},
	} {
		if size, ok := hub.Tables[table.name]; !ok || size > table.most {
			found = append(found, fmt.Sprintf("the hub has %d in %s, and should have %d", size, table.name, table.most))
		}
	}
	return found
}
