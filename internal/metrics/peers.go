package metrics

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"laneway/internal/api"
	"laneway/internal/logging"
)

const (
	// maxGroups and maxPeers bound the label values. Further groups count as otherGroups, and further peers are left out.
	maxGroups = 32
	maxPeers  = 128
	maxLabel  = 64

	noGroup, otherGroups = "(none)", "(other)"
)

// counts are running totals, for sending and then for receiving.
type counts struct{ bytes, packets, lost [2]uint64 }

func countsOf(p api.Peer) counts {
	return counts{[2]uint64{p.TxBytes, p.RxBytes}, [2]uint64{p.TxPackets, p.RxPackets}, [2]uint64{p.TxLost, p.RxLost}}
}

// add adds the rise from before to after. A count of losses falls when a datagram turns out to be only late.
func (c *counts) add(before, after counts) {
	rise := func(from, to uint64) uint64 { return to - min(from, to) }
	for i := range 2 {
		c.bytes[i] += rise(before.bytes[i], after.bytes[i])
		c.packets[i] += rise(before.packets[i], after.packets[i])
		c.lost[i] += rise(before.lost[i], after.lost[i])
	}
}

// account is the traffic of a group, or of one peer.
type account struct {
	counts
	members []*api.Peer // during a reading
}

// ledger turns the totals of tunnels, which come and go, into counters that only rise. The zero value is ready.
type ledger struct {
	// turn is held from the start of a status to its sums. The status waits for the goroutine that ends tunnels, so end takes only mu.
	turn, mu sync.Mutex

	tunnels map[uint32]counts // as far as they are counted, by local index
	// ended is not nil during a reading, whose status may still list the tunnels in it.
	ended  map[uint32]bool
	groups map[string]*account
	peers  map[[2]string]*account // by name and address
}

func (l *ledger) makeTables() {
	if l.groups == nil {
		l.tunnels, l.groups, l.peers = map[uint32]counts{}, map[string]*account{}, map[[2]string]*account{}
	}
}

// read passes use a new status, in turn with other readers. A scrape can outlast the reload
// that ends its server, and an older status after a newer one would count some traffic twice.
func (l *ledger) read(ctx context.Context, source Source, use func(*api.Status)) error {
	l.turn.Lock()
	defer l.turn.Unlock()
	l.mu.Lock()
	l.ended = map[uint32]bool{}
	l.mu.Unlock()
	status, err := source(ctx)
	if err == nil {
		use(status)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = nil
	return err
}

// end counts the rest of what a tunnel carried, and forgets it.
func (l *ledger) end(p api.Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended != nil {
		l.ended[p.LocalIndex] = true
	}
	l.makeTables()
	if p.TxPackets+p.RxPackets > 0 {
		accounts := l.groupAccounts(p)
		if a := l.peers[peerKey(p)]; a != nil {
			accounts = append(accounts, a)
		}
		for _, a := range accounts {
			a.add(l.tunnels[p.LocalIndex], countsOf(p))
		}
	}
	delete(l.tunnels, p.LocalIndex)
}

// samples takes a reading. patterns is stats.peers.
func (l *ledger) samples(s *api.Status, patterns []string) []sample {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.makeTables()
	leftOut := 0
	l.makeRoom(s.Peers, patterns)
	for i, p := range s.Peers {
		before, after := l.tunnels[p.LocalIndex], countsOf(p)
		if l.ended[p.LocalIndex] {
			before = after
		} else {
			l.tunnels[p.LocalIndex] = after
		}
		accounts := l.groupAccounts(p)
		if slices.ContainsFunc(patterns, p.Matches) {
			if a := open(l.peers, peerKey(p), maxPeers); a != nil {
				accounts = append(accounts, a)
			} else {
				leftOut++
			}
		}
		for _, a := range accounts {
			a.add(before, after)
			a.members = append(a.members, &s.Peers[i])
		}
	}

	all := []sample{{name: "peers_left_out", help: "Peers that stats.peers names but has no room for.", value: float64(leftOut)}}
	for _, name := range slices.Sorted(maps.Keys(l.groups)) {
		a, by := l.groups[name], label{"group", name}
		all = append(all, sample{name: "group_peers", help: "Peers with a tunnel.", labels: []label{by}, value: float64(len(a.members))})
		all = append(all, a.samples("group_", by)...)
		a.members = nil
	}
	for key, a := range l.peers {
		all = append(all, a.samples("peer_", label{"peer", key[0]}, label{"addr", key[1]})...)
		a.members = nil
	}
	return append(all, laneSamples(s.Peers, l.peers)...)
}

// makeRoom closes the accounts of peers that have gone or are not named and, if
// there is no room for another, of groups that have no peer.
func (l *ledger) makeRoom(peers []api.Peer, patterns []string) {
	named, inUse := map[[2]string]bool{}, map[string]bool{otherGroups: true}
	for _, p := range peers {
		named[peerKey(p)] = slices.ContainsFunc(patterns, p.Matches)
		for _, name := range groupsOf(p) {
			inUse[name] = true
		}
	}
	full := len(l.groups) >= maxGroups
	maps.DeleteFunc(l.peers, func(key [2]string, a *account) bool { return !named[key] })
	maps.DeleteFunc(l.groups, func(name string, a *account) bool { return full && !inUse[name] })
}

func (l *ledger) groupAccounts(p api.Peer) (accounts []*account) {
	for _, name := range groupsOf(p) {
		a := open(l.groups, name, maxGroups)
		if a == nil {
			a = open(l.groups, otherGroups, maxGroups+1)
		}
		if !slices.Contains(accounts, a) {
			accounts = append(accounts, a)
		}
	}
	return accounts
}

// open returns the account for key, or nil if it has none and there are limit others.
func open[K comparable](accounts map[K]*account, key K, limit int) *account {
	if accounts[key] == nil && len(accounts) < limit {
		accounts[key] = new(account)
	}
	return accounts[key]
}

func groupsOf(p api.Peer) []string {
	if len(p.Certificate.Groups) == 0 {
		return []string{noGroup}
	}
	names := make([]string, len(p.Certificate.Groups))
	for i, name := range p.Certificate.Groups {
		names[i] = labelValue(name)
	}
	return names
}

func peerKey(p api.Peer) [2]string { return [2]string{labelValue(p.Name), p.Addrs[0].String()} }

// labelValue makes a certificate's text short, printable and valid UTF-8, without which a whole scrape fails.
func labelValue(text string) string {
	return logging.Escape(text[:min(len(text), maxLabel)])
}

func (a *account) samples(prefix string, by ...label) (all []sample) {
	add := func(name, help string, counter bool, value float64, more label) {
		all = append(all, sample{name: prefix + name, help: help, labels: append(slices.Clip(by), more), counter: counter, value: value})
	}
	for i, direction := range []label{{"direction", "tx"}, {"direction", "rx"}} {
		add("bytes_total", "Data bytes carried.", true, float64(a.bytes[i]), direction)
		add("packets_total", "Data packets carried.", true, float64(a.packets[i]), direction)
		add("lost_packets_total", "Data packets lost between the hosts.", true, float64(a.lost[i]), direction)
	}
	var rtts, queues []float64
	for _, p := range a.members {
		if p.RTTMillis > 0 {
			rtts = append(rtts, p.RTTMillis/1000)
		}
		if p.Software == api.Laneway {
			deepest := slices.MaxFunc(append([]api.Lane{p.Base}, p.Lanes...), func(a, b api.Lane) int { return cmp.Compare(a.QueueMillis, b.QueueMillis) })
			queues = append(queues, deepest.QueueMillis/1000)
		}
	}
	spread := func(name, help string, values []float64) {
		if slices.Sort(values); len(values) > 0 {
			add(name, help, false, values[len(values)/2], label{"stat", "median"})
			add(name, help, false, values[len(values)-1], label{"stat", "max"})
		}
	}
	spread("rtt_seconds", "The round trip, over the peers.", rtts)
	spread("queue_seconds", "The queueing delay on each peer's worst lane, over the peers.", queues)
	return all
}
