package firewall

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/packet"
	"laneway/internal/pki/pkitest"
)

const outboundOnly = "outbound: [" + anyRule + "]"

func TestWhatAnEntryAdmits(t *testing.T) {
	type list = []string
	for opener, c := range map[string]struct{ allow, deny list }{
		"tcp 10.0.0.1:999 10.0.0.2:80": {
			list{"rst 10.0.0.2:80 10.0.0.1:999", "tcp 10.0.0.2:80 10.0.0.1:999", "tcp 10.0.0.2:80 10.0.0.1:999 first"},
			list{"tcp 10.0.0.2:81 10.0.0.1:999", "tcp 10.0.0.2:80 10.0.0.1:998", "tcp 10.0.0.2:999 10.0.0.1:80", "udp 10.0.0.2:80 10.0.0.1:999", "tcp 192.168.0.1:80 10.0.0.1:999"},
		},
		"udp 10.0.0.1:999 10.0.0.2:53":        {nil, list{"udp 10.0.0.2:53 10.0.0.1:999 later", "unreach 10.0.0.2:53 10.0.0.1:999"}},
		"udp 10.0.0.1:999 10.0.0.2:53 later":  {list{"udp 10.0.0.2:1 10.0.0.1:2 later"}, list{"udp 10.0.0.2:0 10.0.0.1:0"}},
		"ping 10.0.0.1:7 10.0.0.2:0":          {list{"pong 10.0.0.2:7 10.0.0.1:0"}, list{"pong 10.0.0.2:8 10.0.0.1:0"}},
		"ping [fd00::1]:7 [fd00::2]:0":        {list{"pong [fd00::2]:7 [fd00::1]:0"}, list{"pong [fd00::2]:8 [fd00::1]:0"}},
		"47 10.0.0.1:1 10.0.0.2:2":            {list{"47 10.0.0.2:2 10.0.0.1:1"}, list{"47 10.0.0.2:1 10.0.0.1:2"}},
		"47 [fd00::1]:1 [fd00::2]:2":          {list{"47 [fd00::2]:8 [fd00::1]:9"}, list{"132 [fd00::2]:2 [fd00::1]:1"}},
		"udp [fd00::1]:1 [fd00::2]:2 later":   {list{"udp [fd00::2]:8 [fd00::1]:9 later"}, list{"tcp [fd00::2]:2 [fd00::1]:1 later"}},
		"tcp [fd00::1]:999 [fd00::2]:80":      {list{"tcp [fd00::2]:80 [fd00::1]:999"}, list{"tcp 10.0.0.2:80 10.0.0.1:999"}},
		"tcp 10.0.0.1:999 192.168.0.1:80":     {list{"tcp 192.168.0.1:80 10.0.0.1:999"}, list{"tcp 192.168.0.2:80 10.0.0.1:999"}},
		"udp 10.0.0.1:999 10.0.0.2:999 first": {list{"udp 10.0.0.2:999 10.0.0.1:999"}, nil},
	} {
		r := newRig(t, plainHost, outboundOnly)
		r.expect(Allow, Outbound, web, opener)
		for _, text := range c.allow {
			r.expect(Allow, Inbound, web, text)
		}
		for _, text := range c.deny {
			r.expect(NoRule, Inbound, web, text)
		}
	}
}

func TestEntryBelongsToOnePeer(t *testing.T) {
	r := newRig(t, plainHost, outboundOnly)
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:1 10.0.0.2:2")
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:1 192.168.0.1:2")

	r.expect(BadRemoteAddr, Inbound, twin, "udp 10.0.0.2:2 10.0.0.1:1")
	r.expect(BadRemoteAddr, Inbound, web, "udp [::ffff:10.0.0.2]:2 [::ffff:10.0.0.1]:1")
	successor := webHost
	successor.Name = "next-holder-of-the-address"
	r.expect(NoRule, Inbound, PeerOf(ca.Peer(successor)), "udp 10.0.0.2:2 10.0.0.1:1")

	r.expect(Allow, Inbound, web, "udp 10.0.0.2:2 10.0.0.1:1")
	r.expect(Allow, Inbound, web, "udp 192.168.0.1:2 10.0.0.1:1")
}

func TestReplyMayReturnThroughAnotherGatewayThatTheRulesAllow(t *testing.T) {
	const request, reply = "udp 10.0.0.1:1 192.168.0.1:2", "udp 192.168.0.1:2 10.0.0.1:1"
	r := newRig(t, plainHost, outboundOnly)
	r.expect(NoRule, Inbound, twin, reply)
	r.expect(Allow, Outbound, web, request)
	r.expect(Allow, Inbound, twin, reply)
	r.expect(NoRule, Inbound, twin, "udp 192.168.0.1:3 10.0.0.1:1")
	r.expect(BadRemoteAddr, Inbound, PeerOf(ca.Peer(pkitest.Host{Name: "no-gateway", Networks: []string{"10.0.0.4/24"}})), reply)

	// Nor can a gateway to everything join a flow with a host of the overlay.
	exit := PeerOf(ca.Peer(pkitest.Host{Name: "exit", Networks: []string{"10.0.0.5/24"}, UnsafeNetworks: []string{"0.0.0.0/0"}}))
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:1 10.0.0.2:2")
	r.expect(BadRemoteAddr, Inbound, exit, "udp 10.0.0.2:2 10.0.0.1:1")

	r = newRig(t, plainHost, "outbound: [{proto: udp, port: 2, host: web}]")
	r.expect(Allow, Outbound, web, request)
	r.expect(NoRule, Inbound, twin, reply)
	r.expect(Allow, Inbound, web, reply)
}

func TestRenewedCertificateKeepsTheFlowsItCouldOpen(t *testing.T) {
	r := newRig(t, plainHost, "outbound: [{proto: udp, port: 2, group: prod}]")
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:1 10.0.0.2:2")
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:1 192.168.0.1:2")

	renewed := webHost
	renewed.UnsafeNetworks = nil
	peer := PeerOf(otherCA.Peer(renewed))
	r.expect(Allow, Inbound, peer, "udp 10.0.0.2:2 10.0.0.1:1")
	r.expect(BadRemoteAddr, Inbound, peer, "udp 192.168.0.1:2 10.0.0.1:1")

	renewed.Groups = nil
	r.expect(NoRule, Inbound, PeerOf(ca.Peer(renewed)), "udp 10.0.0.2:2 10.0.0.1:1")
}

func TestReloadJudgesFlowsAgain(t *testing.T) {
	r := newRig(t, gatewayHost, "inbound: [{proto: tcp, port: 80-81, local_cidr: any}]")
	r.expect(Allow, Inbound, web, "tcp 10.0.0.2:1 10.0.0.1:80")
	r.expect(Allow, Inbound, web, "tcp 10.0.0.2:1 10.0.0.1:81")
	r.expect(Allow, Inbound, web, "tcp 10.0.0.2:1 172.16.0.1:80")

	const narrower = "inbound: [{proto: tcp, port: 80, local_cidr: any}]"
	r.reload(gatewayHost, narrower)
	r.expect(Allow, Outbound, web, "tcp 10.0.0.1:80 10.0.0.2:1")
	r.expect(Allow, Outbound, web, "tcp 172.16.0.1:80 10.0.0.2:1")
	r.expect(NoRule, Outbound, web, "tcp 10.0.0.1:81 10.0.0.2:1")
	if n := r.Stats().Conntrack; n != 2 {
		t.Errorf("%d flows are left, want 2", n)
	}

	r.reload(plainHost, narrower)
	r.expect(BadLocalAddr, Outbound, web, "tcp 172.16.0.1:80 10.0.0.2:1")
}

func TestTimeouts(t *testing.T) {
	for kind, timeout := range map[string]time.Duration{"tcp": 12 * time.Minute, "udp": 3 * time.Minute, "132": 10 * time.Minute} {
		r := newRig(t, plainHost, outboundOnly)
		r.expect(Allow, Outbound, web, kind+" 10.0.0.1:1 10.0.0.2:2")
		for _, gap := range []time.Duration{timeout, time.Second / 2, timeout, timeout} {
			r.now = r.now.Add(gap)
			r.Sweep(r.now)
			r.expect(Allow, Inbound, web, kind+" 10.0.0.2:2 10.0.0.1:1")
		}
		r.now = r.now.Add(timeout + time.Second)
		r.expect(NoRule, Inbound, web, kind+" 10.0.0.2:2 10.0.0.1:1")
	}

	r := newRig(t, plainHost, outboundOnly+", conntrack: {udp_timeout: 2562047h}")
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:1 10.0.0.2:2")
	r.now = r.now.Add(100_000 * time.Hour)
	r.expect(Allow, Inbound, web, "udp 10.0.0.2:2 10.0.0.1:1")
}

// open opens the flows from..to-1 of a series, and answers them if asked.
func (r *rig) open(peer *Peer, info *packet.Info, from, to int, answer bool) {
	r.t.Helper()
	for n := from; n < to; n++ {
		if got := r.Check(Outbound, renumber(info, n), peer, r.now); got != Allow {
			r.t.Fatalf("flow %d: %v", n, got)
		}
		if answer {
			r.Check(Inbound, reversed(info), peer, r.now)
		}
	}
}

// lost counts the flows of a series whose replies are refused.
func (r *rig) lost(peer *Peer, info *packet.Info, from, to int) (lost int) {
	for n := from; n < to; n++ {
		lost += int(bit(r.Check(Inbound, reversed(renumber(info, n)), peer, r.now) != Allow))
	}
	return lost
}

func (r *rig) slots() (slots int) {
	for i := range r.flows.tables {
		if t := r.flows.tables[i].Load(); t != nil {
			slots += len(t.entries)
		}
	}
	return slots
}

func TestTableGrowsAndShrinks(t *testing.T) {
	const many, few = 20_000, 500
	r := newRig(t, plainHost, outboundOnly)
	udp, tcp := build(t, "udp 10.0.0.1:1 10.0.0.2:2"), build(t, "tcp 10.0.0.1:1 10.0.0.2:2")
	r.open(web, udp, 0, many, false)
	r.open(web, tcp, 0, few, false)
	if lost, s := r.lost(web, udp, 0, many), r.Stats(); lost != 0 || s.Conntrack != many+few || r.slots() > 4*s.Conntrack {
		t.Fatalf("lost %d, %+v in %d slots", lost, s, r.slots())
	}

	r.now = r.now.Add(5 * time.Minute)
	r.Sweep(r.now)
	if lost, s := r.lost(web, tcp, 0, few), r.Stats(); lost != 0 || s.Conntrack != few || r.slots() > 8*few {
		t.Fatalf("lost %d, %+v in %d slots", lost, s, r.slots())
	}

	r.Sweep(r.now.Add(time.Hour))
	if s := r.Stats(); s.Conntrack != 0 || r.slots() != 0 {
		t.Fatalf("%+v in %d slots", s, r.slots())
	}
}

func TestFloodIsBoundedAndSparesOtherFlows(t *testing.T) {
	const buckets, bound, quiet = 32, shardCount * 32 * ways, 100
	r := newRig(t, plainHost, outboundOnly)
	r.flows.limit = buckets
	bystander, established := build(t, "udp 10.0.0.1:1 10.0.0.3:2"), build(t, "udp 10.0.0.1:1 10.0.0.2:2")
	r.open(twin, bystander, 0, quiet, false)
	r.open(web, established, 0, quiet, true)

	r.now = r.now.Add(time.Minute)
	flood := build(t, "tcp 10.0.0.1:1 10.0.0.2:2")
	r.open(web, flood, 0, 5*bound, false)
	if s := r.Stats(); s.Conntrack > bound || r.slots() != bound || int(s.Evicted) != 5*bound+2*quiet-s.Conntrack {
		t.Errorf("%+v in %d slots", s, r.slots())
	}
	if lost := r.lost(web, established, 0, quiet); lost != 0 {
		t.Errorf("unanswered flows evicted %d answered ones", lost)
	}

	r.open(web, flood, 5*bound, 8*bound, true)
	r.open(twin, bystander, quiet, 2*quiet, false)
	r.open(web, flood, 8*bound, 10*bound, true)
	if lost := r.lost(twin, bystander, 0, 2*quiet); lost != 0 {
		t.Errorf("one peer's flood evicted %d flows of another", lost)
	}
}

// Readers take no lock, so they run through tables that are being written,
// replaced and swept.
func TestVerdictsHoldWhileTheTableChanges(t *testing.T) {
	r := newRig(t, plainHost, outboundOnly+", conntrack: {udp_timeout: 1s}")
	known := build(t, "tcp 10.0.0.1:1 10.0.0.2:2")
	r.open(web, known, 0, 200, true)

	var (
		readers sync.WaitGroup
		done    atomic.Bool
	)
	for range 3 {
		readers.Go(func() {
			for info := *known; !done.Load(); runtime.Gosched() {
				if lost, refused := r.lost(web, &info, 0, 200), r.lost(web, &info, 200, 400); lost != 0 || refused != 200 {
					t.Errorf("lost %d known flows and admitted %d unknown ones", lost, 200-refused)
					return
				}
			}
		})
	}
	churn := build(t, "udp 10.0.0.1:1 10.0.0.2:2")
	for round := range 12 {
		r.open(web, churn, 0, 3000, false)
		r.reload([]cert.Certificate{gatewayHost, plainHost}[round%2], outboundOnly+", conntrack: {udp_timeout: 1s}")
		r.Sweep(r.now.Add(time.Minute))
	}
	done.Store(true)
	readers.Wait()
}

func TestCheckDoesNotAllocate(t *testing.T) {
	r := newRig(t, plainHost, outboundOnly)
	r.flows.limit = 1
	info, denied, forged := build(t, "udp 10.0.0.1:1 10.0.0.2:2"), build(t, "tcp 10.0.0.2:1 10.0.0.1:2"), build(t, "tcp 10.0.0.9:1 10.0.0.1:2")
	n := 10_000
	r.open(web, info, 0, n, false)
	allocs := testing.AllocsPerRun(100, func() {
		n++
		r.Check(Outbound, renumber(info, n), web, r.now)
		r.Check(Outbound, info, web, r.now)
		r.Check(Outbound, info, web, r.now.Add(time.Minute))
		r.Check(Inbound, denied, web, r.now)
		r.Check(Inbound, forged, web, r.now)
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func TestSizes(t *testing.T) {
	if size := unsafe.Sizeof(entry{}); size != 64 {
		t.Errorf("an entry takes %d bytes, not one cache line", size)
	}
	if size := unsafe.Sizeof(Firewall{}) + unsafe.Sizeof(policy{}); size > 4096 {
		t.Errorf("an idle firewall takes %d bytes", size)
	}
}

// closeTCP plays the end of connections: a FIN each way and the last acknowledgement, or a reset.
func (r *rig) closeTCP(info packet.Info, from, to int) {
	for n := from; n < to; n++ {
		flags := []uint8{packet.SYN, packet.SYN | packet.ACK, packet.FIN | packet.ACK, packet.FIN | packet.ACK, packet.ACK}
		if n%2 == 0 {
			flags = append(flags[:2], packet.RST)
		}
		for i, f := range flags {
			info.TCPFlags = f
			if dir, p := Outbound, renumber(&info, n); i%2 == 0 {
				r.Check(dir, p, web, r.now)
			} else {
				r.Check(dir.opposite(), reversed(p), web, r.now)
			}
		}
	}
}

func TestEndedConnectionsEvictNoLiveFlow(t *testing.T) {
	const buckets, bound, live = 32, shardCount * 32 * ways, 500
	r := newRig(t, plainHost, outboundOnly)
	r.flows.limit = buckets
	udp, tcp := build(t, "udp 10.0.0.1:1 10.0.0.2:2"), build(t, "tcp 10.0.0.1:1 10.0.0.2:2")
	r.open(web, udp, 0, live, true)
	r.open(twin, build(t, "udp 10.0.0.1:1 10.0.0.3:2"), 0, live, false)
	// Of the connections that live, some reuse the ports of ended ones, some are half closed, and some have ignored a stray reset.
	r.closeTCP(*tcp, 0, 2*live)
	for i, flags := range []uint8{packet.SYN, packet.ACK, packet.FIN | packet.ACK} {
		tcp.TCPFlags = flags
		r.open(web, tcp, i*live, (i+1)*live, false)
		tcp.TCPFlags = packet.ACK
		r.now = r.now.Add(time.Duration(2*i) * time.Second)
		r.lost(web, tcp, i*live, (i+1)*live)
	}
	r.closeTCP(*tcp, 3*live, 3*bound)

	next := newRig(t, plainHost, outboundOnly)
	next.flows.limit, next.now = buckets, r.now
	next.Inherit(r.Save(r.now), r.now)
	next.open(web, udp, live, 2*live, true)
	for _, r := range []*rig{r, next} {
		if udps, tcps, s := r.lost(web, udp, 0, live), r.lost(web, tcp, 0, 3*live), r.Stats(); udps+tcps != 0 || s.Evicted != 0 {
			t.Errorf("%d UDP and %d TCP flows were lost, and %d counted", udps, tcps, s.Evicted)
		}
	}
}

// Connections whose end is never seen outlast any UDP flow, and UDP flows can be as many.
func TestFloodOfOneProtocolSparesTheOthers(t *testing.T) {
	const buckets, bound, quiet = 32, shardCount * 32 * ways, 100
	for _, kinds := range [][2]string{{"udp", "tcp"}, {"tcp", "udp"}} {
		r := newRig(t, plainHost, outboundOnly)
		r.flows.limit = buckets
		few, many := build(t, kinds[0]+" 10.0.0.1:1 10.0.0.2:2"), build(t, kinds[1]+" 10.0.0.1:1 10.0.0.2:2")
		r.open(web, few, 0, quiet, true)
		r.open(web, many, 0, 3*bound, true)
		if lost := r.lost(web, few, 0, quiet); lost != 0 {
			t.Errorf("%s evicted %d flows of %s", kinds[1], lost, kinds[0])
		}
	}
}
