package firewall

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

const (
	// maxRefusals bounds the list. When it is full, the older half makes room.
	maxRefusals = 256
	// refusalAge is how long a refusal stays listed.
	refusalAge = 10 * time.Minute
)

// Refusal counts the packets that were refused for one reason, from or to one peer, for one port.
type Refusal struct {
	packet.Flow // of the latest
	Peer        string
	PeerAddr    netip.Addr
	Direction   Direction
	Verdict     Verdict
	Packets     uint64
	Last        mono.Time

	reported mono.Time
}

type refusalKey struct {
	host      uint64
	port      uint16
	proto     uint8
	direction Direction
	verdict   Verdict
}

// refusals remembers the latest. Only a refused packet comes here.
type refusals struct {
	mu     sync.Mutex
	latest map[refusalKey]Refusal
	report func(Refusal)
}

// OnRefusal has report called for each kind of refusal, at most once a second, on the packet's thread.
// It must come before the first Check.
func (f *Firewall) OnRefusal(report func(Refusal)) { f.refusals.report = report }

// note returns its verdict. A thread does not wait for another, so a flood may be undercounted.
func (r *refusals) note(v Verdict, dir Direction, info *packet.Info, peer *Peer, now mono.Time) Verdict {
	if !r.mu.TryLock() {
		return v
	}
	k := refusalKey{peer.host, info.DstPort, info.Proto, dir, v}
	e, known := r.latest[k]
	if !known {
		r.makeRoom()
		e = Refusal{Peer: peer.name, PeerAddr: peer.addrs[0], Direction: dir, Verdict: v}
	}
	e.Flow, e.Packets, e.Last = info.Flow, e.Packets+1, now
	due := !known || now.Sub(e.reported) >= time.Second
	if due {
		e.reported = now
	}
	r.latest[k] = e
	r.mu.Unlock()
	if due && r.report != nil {
		r.report(e)
	}
	return v
}

func (r *refusals) makeRoom() {
	if r.latest == nil {
		r.latest = map[refusalKey]Refusal{}
	}
	if len(r.latest) < maxRefusals {
		return
	}
	times := make([]mono.Time, 0, maxRefusals)
	for _, e := range r.latest {
		times = append(times, e.Last)
	}
	slices.Sort(times)
	r.forget(times[maxRefusals/2])
}

func (r *refusals) forget(until mono.Time) {
	maps.DeleteFunc(r.latest, func(_ refusalKey, e Refusal) bool { return e.Last <= until })
}

// Refusals returns the recent ones, in no order.
func (f *Firewall) Refusals(now mono.Time) []Refusal {
	f.refusals.mu.Lock()
	defer f.refusals.mu.Unlock()
	f.refusals.forget(now.Add(-refusalAge))
	return slices.Collect(maps.Values(f.refusals.latest))
}

// Unanswered returns the TCP flows that this host opened, has sent on since the given time, and
// has had no reply to. That is all that a peer's refusal shows at this end. It reads the whole flow table.
func (f *Firewall) Unanswered(since mono.Time) map[packet.Flow]bool {
	flows := map[packet.Flow]bool{}
	expires := since.Add(f.policy.Load().timeout(packet.TCP))
	for i := range f.flows.shards {
		f.flows.shards[i].Lock()
		if t := f.flows.tables[i].Load(); t != nil {
			for slot := range t.entries {
				e := &t.entries[slot]
				if s := e.state(); t.used(slot) && s.opener == Outbound && !s.answered && s.expires > expires {
					if flow := e.loadKey().outbound(); flow.Proto == packet.TCP && flow.DstPort != 0 {
						flows[flow] = true
					}
				}
			}
		}
		f.flows.shards[i].Unlock()
	}
	return flows
}

// outbound undoes set.
func (k key) outbound() packet.Flow {
	flow := packet.Flow{SrcPort: uint16(k[4]), DstPort: uint16(k[4] >> 16), Proto: uint8(k[4] >> 48), V6: k[4]>>56&1 != 0}
	for i := range 2 {
		binary.LittleEndian.PutUint64(flow.Src[8*i:], k[i])
		binary.LittleEndian.PutUint64(flow.Dst[8*i:], k[2+i])
	}
	return flow
}
