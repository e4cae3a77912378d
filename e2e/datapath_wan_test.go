package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/ipv4"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

const (
	wanRate  = 20 * lab.Mbit
	wanQueue = 300 * time.Millisecond
)

var wanTCP = traffic.BulkOptions{Streams: 4, Congestion: "cubic"}

// wanLab is one slow path with a deep queue, changed by edit.
func wanLab(edit func(*lab.Path)) lab.Options {
	o := lab.Options{Plain: true, Paths: 1, Path: lab.Path{Rate: wanRate, Queue: wanQueue, Delay: time.Millisecond}}
	edit(&o.Path)
	return o
}

func oursWith(t testing.TB, settings lab.Settings) lab.DaemonOptions {
	o := software(t, ours)
	o.Settings = settings
	return o
}

// medianPing takes a second.
func (n node) medianPing(other node) time.Duration {
	p, err := traffic.Ping(n.t.Context(), n.v4(), other.Host.Overlay, traffic.PingOptions{Count: 100})
	check(n.t, err)
	n.t.Logf("ping: %d of %d, %+v", p.Received, p.Sent, p.RTT)
	if p.Received < p.Sent/2 {
		n.t.Errorf("only %d of %d pings were answered", p.Received, p.Sent)
	}
	return p.RTT.P50
}

func TestECNKeepsAMarkingQueueShortWithoutLoss(t *testing.T) {
	t.Parallel()
	for _, ipv6 := range []bool{false, true} {
		t.Run(fmt.Sprint("ipv6=", ipv6), func(t *testing.T) {
			t.Parallel()
			o, end := wanLab(func(p *lab.Path) { p.Mark = 5 * time.Millisecond }), node.v4
			if o.IPv6 = ipv6; ipv6 {
				end = node.v6
			}
			dual := software(t, ours)
			dual.Cert = onlyV2
			_, nodes := newFleet(t, o, dual, dual)
			a, b := nodes[0], nodes[1]
			check(t, a.Host.Sysctl("net.ipv4.tcp_ecn=1"))
			a.reach(b, patience)
			running := startLoad(t, end(a), end(b), wanTCP, traffic.UDPOptions{})
			eventually(t, patience, func() error {
				if p := a.peer(b); !slices.ContainsFunc(append(p.Lanes, p.Base), func(l api.Lane) bool { return l.Full }) {
					return fmt.Errorf("no lane is full: %+v", p)
				}
				return nil
			})
			time.Sleep(2 * time.Second) // in which a queue that nothing held back would fill
			if rtt := a.medianPing(b); rtt > wanQueue/6 {
				t.Errorf("a ping takes %v", rtt)
			}
			if p := a.peer(b); slices.ContainsFunc(append(p.Lanes, p.Base), func(l api.Lane) bool { return l.ECNFault != "" }) {
				t.Errorf("congestion was taken for a faulty path: %+v", p)
			}
			running.finish()
			if lost := a.peer(b).TxLost; lost != 0 {
				t.Errorf("%d datagrams were lost", lost)
			}
		})
	}
}

// Their smallest windows fill more than the queue's threshold, so every datagram is marked for good.
func TestECNStaysOnWhileManyTransfersKeepAQueueMarking(t *testing.T) {
	t.Parallel()
	noLanes := oursWith(t, lab.Settings{"lanes.count": 0})
	_, nodes := newFleet(t, wanLab(func(p *lab.Path) { p.Mark = 5 * time.Millisecond }), noLanes, noLanes)
	a, b := nodes[0], nodes[1]
	check(t, a.Host.Sysctl("net.ipv4.tcp_ecn=1"))
	a.command(0, "ping", b.Host.Overlay.String(), "--interval", "50ms") // which measures the empty path
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 32, Congestion: "cubic"}, traffic.UDPOptions{})
	time.Sleep(3 * wire.MaxMarking)
	if rtt, fault := a.medianPing(b), a.peer(b).Base.ECNFault; rtt > wanQueue/3 || fault != "" {
		t.Errorf("a ping takes %v, and the path's fault is %q", rtt, fault)
	}
	running.finish()
}

func TestAFixedDSCPIsOnEveryDatagramToNebula(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{}, oursWith(t, lab.Settings{"listen.dscp": "cs1"}), roomyIfNebula(t, binaries.Latest))
	a, b := nodes[0], nodes[1]
	check(t, a.Host.Sysctl("net.ipv4.tcp_ecn=1"))
	capture, err := a.Host.Capture()
	check(t, err)
	a.reach(b, patience)
	startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 1, Bytes: 1 << 20}, traffic.UDPOptions{}).finish()
	sent := slices.DeleteFunc(capture.Stop(), func(d lab.Datagram) bool { return !d.Outgoing })
	if i := slices.IndexFunc(sent, func(d lab.Datagram) bool { return d.TOS != 8<<2|packet.NotECT }); i >= 0 || len(sent) < 100 {
		t.Errorf("datagram %d of %d has the wrong TOS", i, len(sent))
	}
}

func TestAnInheritedDSCPPassesTheQueueAndKeepsOrder(t *testing.T) {
	t.Parallel()
	const expedited, phases, perPhase = 46 << 2, 4, 150
	o := wanLab(func(p *lab.Path) { p.Classes, p.Queue = true, 60*time.Millisecond })
	_, nodes := newFleet(t, o, oursWith(t, lab.Settings{"listen.dscp": "inherit"}), software(t, ours))
	a, b := nodes[0], nodes[1]
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), wanTCP, traffic.UDPOptions{})
	a.awaitLanes(b)
	defer a.watchNonces()()
	capture, err := a.Host.Capture()
	check(t, err)
	from, err := a.Host.ListenUDP(0)
	check(t, err)
	defer from.Close()
	sink, err := b.Host.ListenUDP(7)
	check(t, err)

	// Each datagram holds when it was sent. The flow is expedited in odd phases, and both hosts are upgraded in the first of those.
	start := time.Now()
	var sentAt []time.Duration
	var delays [2][]time.Duration
	done := make(chan struct{})
	go func() {
		defer close(done)
		for buf := make([]byte, 9); ; {
			if _, err := sink.Read(buf); err != nil {
				return
			}
			at := time.Duration(binary.BigEndian.Uint64(buf))
			sentAt, delays[buf[8]] = append(sentAt, at), append(delays[buf[8]], time.Since(start)-at)
		}
	}()
	for i := range phases * perPhase {
		odd := i / perPhase % 2
		if i == perPhase*3/2 {
			b.upgrade()
			a.upgrade()
		}
		check(t, ipv4.NewConn(from).SetTOS(odd*expedited))
		_, err := from.WriteToUDPAddrPort(append(binary.BigEndian.AppendUint64(nil, uint64(time.Since(start))), byte(odd)), netip.AddrPortFrom(b.Host.Overlay, 7))
		check(t, err)
		time.Sleep(4 * time.Millisecond)
	}
	running.finish()
	check(t, sink.Close())
	<-done
	if replays := b.drops("replay") + b.drops("repeated"); replays > phases*perPhase/20 { // a few are last datagrams, sent again
		t.Errorf("%d datagrams were taken for replays", replays)
	}
	plain, quick := traffic.Summarise(delays[0]), traffic.Summarise(delays[1])
	t.Logf("best effort %+v, expedited %+v", plain, quick)
	if !slices.IsSorted(sentAt) || len(sentAt) < phases*perPhase*8/10 || quick.P50 > plain.P50/2 {
		t.Errorf("%d arrived, in order: %v", len(sentAt), slices.IsSorted(sentAt))
	}

	classOf := map[wire.Header]uint8{}
	for _, d := range capture.Stop() {
		if h, err := wire.ParseHeader(d.Payload); err == nil && d.Outgoing && h.Type == wire.TypeLaneData {
			leg := wire.Header{Index: h.Index, Reserved: h.Reserved}
			if tos, seen := classOf[leg]; seen && tos != d.TOS {
				t.Fatalf("leg %+v carries TOS %#x and %#x", leg, tos, d.TOS)
			}
			classOf[leg] = d.TOS
		}
	}
}

func TestARateCapHoldsThroughReloadUpgradeAndRestart(t *testing.T) {
	t.Parallel()
	capAt := func(rate lab.Rate) lab.Settings {
		return lab.Settings{"listen.rate_caps": []map[string]string{{"range": "0.0.0.0/0", "rate": rate.String()}}}
	}
	_, nodes := newFleet(t, lab.Options{}, oursWith(t, capAt(wanRate/2)), software(t, ours), roomyIfNebula(t, binaries.Latest))
	a, b, nebula := nodes[0], nodes[1], nodes[2]
	a.reach(b, patience)
	a.reach(nebula, patience)
	running := loads{
		startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 15, Congestion: "cubic"}, lightUDP),
		startLoad(t, a.v4(), nebula.v4(), traffic.BulkOptions{Streams: 1, Congestion: "bbr"}, traffic.UDPOptions{}),
	}
	// Each peer gets half. Status counts no IP and UDP headers, which are 2%.
	holds := func(when string, rate lab.Rate) {
		eventually(t, patience, func() error {
			start, toB, toNebula := time.Now(), a.peer(b).TxBytes, a.peer(nebula).TxBytes
			time.Sleep(time.Second)
			share := func(bytes uint64) float64 { return 8 * float64(bytes) / time.Since(start).Seconds() / float64(rate) }
			x, y := share(a.peer(b).TxBytes-toB), share(a.peer(nebula).TxBytes-toNebula)
			t.Logf("%s, Laneway gets %.2f of %v, and Nebula %.2f", when, x, rate, y)
			if min(x, y) < 0.4 || x+y > 1.05 {
				return errors.New("the cap is not held, or not shared")
			}
			return nil
		})
	}
	holds("at the start", wanRate/2)
	check(t, a.Configure(capAt(wanRate)))
	check(t, a.Reload())
	holds("after a reload", wanRate)
	if rtt := a.medianPing(b); rtt > 10*time.Millisecond {
		t.Errorf("a ping takes %v", rtt)
	}
	if p := a.peer(b); p.TxLost != 0 || a.drops("rate_cap") == 0 {
		t.Errorf("the cap dropped %d packets, and the paths are blamed for %d", a.drops("rate_cap"), p.TxLost)
	}
	a.awaitVerdict(b, "rate_cap", "^Sending .* cap of 20.0 Mbit/s")
	a.upgrade()
	holds("after an upgrade", wanRate)
	check(t, a.Restart())
	holds("after a restart", wanRate)
	running.finish()[0].onceInOrder()
}
