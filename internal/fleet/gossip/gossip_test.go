package gossip

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
)

const step = 10 * time.Millisecond

func addr(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }

// network joins nodes on a virtual clock. A message takes one step, and those of a step arrive in any order.
type network struct {
	now      time.Time
	nodes    []*Node
	peers    map[int][]netip.Addr
	random   *rand.Rand
	loss     float64
	inFlight []flight
	// alter, if set, sees each message as it leaves.
	alter      func(from int, body []byte)
	sent       int
	unreadable int
	rivals     []int // the nodes that have fetched one
}

type flight struct {
	from int
	Message
}

func newNetwork(seed uint64) *network {
	return &network{now: time.Unix(1e9, 0), peers: map[int][]netip.Addr{}, random: rand.New(rand.NewPCG(seed, 0))}
}

func (n *network) add(p *policy.Signed, freshness Freshness, lighthouses ...netip.Addr) *Node {
	i := len(n.nodes)
	node := New(p, freshness, func() []netip.Addr { return n.peers[i] }, n.now)
	node.SetRole(Role{Lighthouses: lighthouses, Required: lighthouses})
	n.nodes = append(n.nodes, node)
	return node
}

func (n *network) meet(a, b int) {
	n.peers[a], n.peers[b] = append(n.peers[a], addr(b)), append(n.peers[b], addr(a))
	n.apply(a, n.nodes[a].Met(addr(b)))
	n.apply(b, n.nodes[b].Met(addr(a)))
}

func (n *network) apply(i int, out Output) {
	for _, m := range out.Send {
		if n.sent++; n.alter != nil {
			n.alter(i, m.Body)
		}
		if slices.Contains(n.peers[i], m.Peer) && n.random.Float64() >= n.loss {
			n.inFlight = append(n.inFlight, flight{i, m})
		}
	}
	if out.Fetched != nil {
		n.nodes[i].Adopt(out.Fetched, n.now)
	}
	if out.Rival != nil {
		n.rivals = append(n.rivals, i)
	}
	if out.Unreadable != nil {
		n.unreadable++
	}
}

func (n *network) run(d time.Duration) {
	for end := n.now.Add(d); n.now.Before(end); n.now = n.now.Add(step) {
		arrived := n.inFlight
		n.inFlight = nil
		n.random.Shuffle(len(arrived), func(i, j int) { arrived[i], arrived[j] = arrived[j], arrived[i] })
		for _, f := range arrived {
			to := int(f.Peer.As4()[2])<<8 | int(f.Peer.As4()[3])
			if f.Ping {
				n.nodes[f.from].Pinged(f.Peer, n.now)
			}
			n.apply(to, n.nodes[to].Handle(Message{Peer: addr(f.from), Body: f.Body}, n.now))
		}
		for i, node := range n.nodes {
			if !n.now.Before(node.Deadline()) {
				n.apply(i, node.Tick(n.now))
			}
		}
	}
}

func TestAPolicySpreadsThroughLossAndThenTheHostsFallQuiet(t *testing.T) {
	fleet := policytest.New()
	old, next := fleet.Policy(1, 0), fleet.Policy(2, 600)
	for seed := range uint64(5) {
		n := newNetwork(seed)
		n.add(old, Confirmed)
		for i := 1; i < 50; i++ {
			n.add(old, Confirmed, addr(0))
			n.meet(i, 0)
			n.meet(i, n.random.IntN(i))
		}
		n.loss = 0.2
		n.nodes[0].Adopt(next, n.now)
		n.run(time.Minute)
		if i := slices.IndexFunc(n.nodes, func(node *Node) bool { return node.Serial() != 2 || node.Holds() }); i >= 0 {
			t.Errorf("seed %d: host %d has policy %d", seed, i, n.nodes[i].Serial())
		}
		n.sent = 0
		if n.run(askGap); n.sent > 2*49 {
			t.Errorf("seed %d: 49 idle hosts cause %d messages in %v", seed, n.sent, askGap)
		}
	}
}

func TestAStartingHostAdmitsNobodyUnderAnOldPolicy(t *testing.T) {
	fleet := policytest.New()
	old, next := fleet.Policy(1, 0), fleet.Policy(2, 5000)
	for name, first := range map[string]struct {
		freshness Freshness
		lead      time.Duration
	}{"a lighthouse that is behind answers first": {Confirmed, secondOpinion / 2}, "a lighthouse that is starting too answers first": {Starting, MaxHold / 2}} {
		n := newNetwork(1)
		n.add(old, first.freshness)
		n.add(next, Confirmed)
		host := n.add(old, Starting, addr(0), addr(1))
		n.add(old, Confirmed) // an ordinary peer, whose word does not count
		n.meet(2, 3)
		n.run(time.Second)
		n.meet(2, 0)
		n.run(first.lead)
		for n.meet(2, 1); host.Holds(); {
			n.run(step)
		}
		if host.Serial() != 2 || host.Freshness() != Confirmed {
			t.Errorf("%s: the host admits peers under policy %d, with freshness %d", name, host.Serial(), host.Freshness())
		}
	}
}

func TestAHostThatNobodyAnswersGoesOnUnconfirmedIfToldTo(t *testing.T) {
	p, n := policytest.New().Policy(1, 0), newNetwork(1)
	n.add(p, Confirmed)
	host := n.add(p, Starting, addr(0))
	host.role.AdmitUnconfirmed = true
	if n.run(MaxHold); !host.Holds() {
		t.Error("it gave up early")
	}
	if n.run(step); host.Holds() || host.Freshness() != Unconfirmed {
		t.Errorf("its freshness is %d", host.Freshness())
	}
	n.meet(0, 1)
	if n.run(time.Second); host.Freshness() != Confirmed {
		t.Error("a late answer does not count")
	}
}

func TestPeersThatSendRubbishSpoilOnlyTheirOwnFetches(t *testing.T) {
	fleet, n := policytest.New(), newNetwork(1)
	next := fleet.Policy(2, 600)
	n.add(next, Confirmed)
	host := n.add(fleet.Policy(1, 0), Confirmed, addr(0))
	n.alter = func(from int, body []byte) {
		if from > 1 && body[0] == kindBlock {
			body[len(body)-1]++
		}
	}
	meetLiars := func() {
		for range 2 * maxFetches {
			n.add(next, Confirmed)
			n.meet(1, len(n.nodes)-1)
		}
		n.run(2 * step)
	}
	meetLiars()
	if n.run(MaxHold / 2); host.Serial() != 1 || !host.Holds() {
		t.Fatal("the host admits peers, though it has heard of a newer policy")
	}
	n.run(MaxHold)
	if meetLiars(); host.Holds() {
		t.Error("they can shut the host's peers out for ever")
	}
	n.meet(0, 1)
	if n.run(time.Second); host.Serial() != 2 {
		t.Error("they keep the lighthouse's copy from the host")
	}
}

func TestAForgedAnnouncementChangesNothing(t *testing.T) {
	p, now := policytest.New().Policy(1, 0), time.Now()
	raised := p.Header
	raised.Serial++
	for _, h := range []policy.Header{raised, policytest.New().Policy(9, 0).Header} {
		node := New(p, Confirmed, nil, now)
		if out := node.Handle(Message{Peer: addr(1), Body: encode(kindAnnounce, announce{Header: h})}, now); len(out.Send) > 0 || node.Holds() {
			t.Errorf("policy %d draws %v", h.Serial, out)
		}
	}
}

func TestAPolicyOfALaterFormatIsReportedOnceAndNotTaken(t *testing.T) {
	fleet, n := policytest.New(), newNetwork(1)
	later := &policy.Signed{Bytes: fleet.Resign(policy.Header{Format: 2, Serial: 2}, []byte("?"))}
	later.Header, _ = policy.ParseHeader(later.Bytes)
	n.add(later, Confirmed)
	host := n.add(fleet.Policy(1, 0), Starting, addr(0))
	n.meet(0, 1)
	if n.run(time.Minute); host.Serial() != 1 || host.Holds() || n.unreadable != 1 {
		t.Errorf("the host has policy %d, after %d reports", host.Serial(), n.unreadable)
	}
}

func FuzzHandle(f *testing.F) {
	fleet, now := policytest.New(), time.Now()
	own, next := fleet.Policy(1, 100), fleet.Policy(2, 0)
	news := encode(kindAnnounce, announce{Header: next.Header})
	f.Add(news)
	f.Add(encode(kindRequest, request{1, 0, 0xffff}))
	f.Add(append(encode(kindBlock, block{2, 0}), next.Bytes[policy.HeaderLen:]...))
	f.Fuzz(func(t *testing.T, body []byte) {
		node := New(own, Confirmed, nil, now)
		node.Handle(Message{Peer: addr(1), Body: news}, now)
		out := node.Handle(Message{Peer: addr(1), Body: body}, now)
		if len(out.Send) > window || out.Fetched != nil && out.Fetched.Header != next.Header {
			t.Errorf("got %+v", out)
		}
	})
}

func TestHostsFetchEachOthersPolicyOfOneSerialOnce(t *testing.T) {
	fleet, n := policytest.New(), newNetwork(1)
	n.add(fleet.Policy(4, 1), Confirmed, addr(1))
	n.add(fleet.Policy(4, 5000), Confirmed, addr(0))
	n.meet(0, 1)
	if n.run(time.Minute); !slices.Equal(slices.Sorted(slices.Values(n.rivals)), []int{0, 1}) {
		t.Errorf("the nodes %v have fetched the other's", n.rivals)
	}

	n.loss, n.rivals = 0.3, nil
	starting := n.add(fleet.Policy(4, 1), Starting, addr(1))
	for n.meet(2, 1); starting.Holds(); {
		n.run(step)
	}
	if !slices.Equal(n.rivals, []int{2}) {
		t.Error("a starting host is confirmed by a lighthouse whose policy it lacks")
	}
}
