package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// tcpTimeouts returns how often TCP's retransmission timer has run out on n's host.
func (n node) tcpTimeouts() float64 {
	lines := strings.Split(n.run("cat /proc/net/netstat"), "\n")
	count, err := strconv.ParseFloat(strings.Fields(lines[1])[slices.Index(strings.Fields(lines[0]), "TCPTimeouts")], 64)
	check(n.t, err)
	return count
}

// measureUpgrade reports what one upgrade costs transfers from one node to another, and a
// datagram a millisecond each way. With no node to upgrade, it shows the machine's own noise.
func measureUpgrade(b *testing.B, upgraded *node, from, to node, tcp traffic.BulkOptions) {
	const lead = 2 * time.Second
	udp := traffic.UDPOptions{Flows: 1, Rate: 1000, Sizes: []int{200}}
	bulk := startLoad(b, from.v4(), to.v4(), tcp, traffic.UDPOptions{})
	time.Sleep(lead)
	timeouts := from.tcpTimeouts()
	light := loads{startLoad(b, from.v4(), to.v4(), traffic.BulkOptions{}, udp), startLoad(b, to.v4(), from.v4(), traffic.BulkOptions{}, udp)}
	time.Sleep(200 * time.Millisecond)
	began := time.Since(bulk.began)
	if upgraded != nil {
		upgraded.upgrade()
		log := upgraded.Log()
		pause, err := time.ParseDuration(strings.Fields(log[strings.LastIndex(log, "pause=")+len("pause="):])[0])
		check(b, err)
		b.ReportMetric(pause.Seconds()*1000, "pause-ms")
	}
	time.Sleep(time.Until(bulk.began.Add(began + 1500*time.Millisecond)))
	b.ReportMetric(from.tcpTimeouts()-timeouts, "timeouts")
	append(light, bulk).finish()
	b.ReportMetric(float64(max(light[0].onceInOrder().udp.Lost, light[1].onceInOrder().udp.Lost)), "lost-ms")
	b.ReportMetric(max(light[0].udp.LongestGap, light[1].udp.LongestGap).Seconds()*1000, "gap-ms")
	b.ReportMetric(bulk.tcp.GbitBetween(lead-time.Second, lead), "Gbit-before")
	b.ReportMetric(bulk.tcp.GbitBetween(began, began+time.Second), "Gbit-during")
	b.ReportMetric(0, "ns/op")
}

// Run these with -benchtime 1x.

func BenchmarkUpgradeAtFullLoad(b *testing.B) {
	for i, who := range []string{"sender", "receiver", "nobody"} {
		b.Run(who, func(b *testing.B) {
			_, x, y := newPair(b, lab.Options{Path: lab.Path{Rate: 2.5 * lab.Gbit}}, ours, ours)
			x.reach(y, patience)
			measureUpgrade(b, []*node{&x, &y, nil}[i], x, y, traffic.BulkOptions{Streams: 8, Congestion: "cubic"})
		})
	}
}

// sprayFlows sends a datagram on each of so many flows once a second, until the benchmark ends.
func sprayFlows(b *testing.B, from, to node, flows int) {
	const perSocket, burst = 25_000, 250 // so that no port is an ephemeral one
	for range flows / perSocket {
		var conn *net.UDPConn
		check(b, from.Host.Do(func() (err error) { conn, err = net.ListenUDP("udp4", nil); return err }))
		go func() {
			defer conn.Close()
			tick := time.Tick(time.Second * burst / perSocket)
			for i := 0; b.Context().Err() == nil; i++ {
				if _, _ = conn.WriteToUDPAddrPort([]byte{0}, netip.AddrPortFrom(to.Host.Overlay, uint16(1+i%perSocket))); i%burst == 0 {
					<-tick
				}
			}
		}()
	}
}

func BenchmarkUpgradeWith100000Flows(b *testing.B) {
	for name, out := range map[string]int{"out": 100_000, "in": 0, "both": 50_000} {
		b.Run(name, func(b *testing.B) {
			_, x, y := newPair(b, lab.Options{}, ours, ours)
			x.reach(y, patience)
			sprayFlows(b, x, y, out)
			sprayFlows(b, y, x, 100_000-out)
			measureUpgrade(b, &x, x, y, traffic.BulkOptions{Streams: 1, Rate: 1e6})
		})
	}
}

func BenchmarkUpgradeOfAHubWith900Peers(b *testing.B) {
	b.Run("half Nebula", func(b *testing.B) { upgradeHub(b, nil, ours, binaries.Latest) })
	b.Run("all with lanes", func(b *testing.B) { upgradeHub(b, lab.Settings{"lanes.open": "always"}, ours) })
}

func upgradeHub(b *testing.B, settings lab.Settings, versions ...string) {
	l := lab.ForTest(b, lab.Options{Hosts: 901})
	o := software(b, ours)
	o.Peers, o.Settings = l.Hosts[1:2], settings
	hub, peers := startNode(b, l.Hosts[0], o), make([]node, 900)
	var group errgroup.Group
	group.SetLimit(32)
	for i := range peers {
		o := software(b, versions[i%len(versions)])
		o.Peers, o.Limits.CPUs = l.Hosts[:1], []int{i % runtime.NumCPU()}
		if i == 0 {
			o.Limits.CPUs = nil
		}
		group.Go(func() (err error) {
			peers[i].t = b
			if peers[i].Daemon, err = l.Hosts[1+i].Start(o); err == nil {
				_, err = traffic.Ping(b.Context(), peers[i].v4(), hub.Host.Overlay, traffic.PingOptions{UntilReply: true, Interval: 100 * time.Millisecond, Count: 100})
			}
			return err
		})
	}
	check(b, group.Wait())
	if settings != nil {
		eventually(b, 4*patience, func() error {
			if slices.ContainsFunc(hub.status().Peers, func(p api.Peer) bool { return p.LanesUp() == 0 }) {
				return errors.New("a peer has no lanes")
			}
			return nil
		})
	}
	for i := range 3 {
		b.Run(fmt.Sprint(i), func(b *testing.B) {
			measureUpgrade(b, &hub, peers[0], hub, traffic.BulkOptions{Streams: 8, Rate: 250e6, Congestion: "cubic"})
			b.ReportMetric(float64(len(hub.status().Peers)), "peers")
			b.ReportMetric(float64(hub.counter("handshakes_completed")+hub.counter("handshakes_answered")), "handshakes")
		})
	}
}
