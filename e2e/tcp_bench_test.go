package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/fileserver"
	"laneway/internal/lab/traffic"
)

// BenchmarkRelayed times transfers through a relay, which one end reaches by UDP or by TCP. Run it with -benchtime 1x.
func BenchmarkRelayed(b *testing.B) {
	// Each of the two hops has a round trip of 20 ms.
	far := lab.Path{Rate: 200 * lab.Mbit, Queue: 20 * time.Millisecond, Delay: 10 * time.Millisecond}
	lossy := far
	lossy.Loss = 0.001
	for _, network := range []struct {
		name string
		lab.Options
	}{{"unshaped", lab.Options{}}, {"40ms", lab.Options{Plain: true, Path: far}}, {"lossy", lab.Options{Plain: true, Path: lossy}}} {
		for _, way := range []string{"pull", "push"} {
			for _, carrier := range []string{"udp", "tcp"} {
				b.Run(fmt.Sprintf("%s/%s/%s", network.name, way, carrier), func(b *testing.B) { timeRelayed(b, network.Options, way, carrier) })
			}
		}
	}
}

func timeRelayed(b *testing.B, o lab.Options, way, carrier string) {
	o.Hosts = 3
	l := lab.ForTest(b, o)
	hub, alone, server := l.Hosts[0], l.Hosts[1], l.Hosts[2]
	start := func(h *lab.Host, settings lab.Settings) node {
		o := software(b, ours)
		o.Lighthouses, o.Relays, o.Settings = []*lab.Host{hub}, []*lab.Host{hub}, settings
		return startNode(b, h, o)
	}
	check(b, l.Partition([]*lab.Host{alone}, []*lab.Host{server}))
	for _, h := range l.Hosts {
		check(b, fileserver.SetCongestion(h, "cubic"))
	}
	if carrier == "tcp" {
		blockUDP(b, l, alone)
	}
	relay, far := start(hub, lab.Settings{"relay.tcp_listen": tcpPort}), start(server, nil)
	far.reach(relay, patience)
	began := time.Now()
	near := start(alone, tcpRemote(hub))
	near.reach(far, patience)
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "first-ms")

	from, to := far.v4(), near.v4()
	if way == "push" {
		from, to = to, from
	}
	calls := make(chan *traffic.PingResult)
	go func() {
		time.Sleep(2 * time.Second)
		p, _ := traffic.Ping(b.Context(), near.v4(), server.Overlay, traffic.PingOptions{Interval: 20 * time.Millisecond, Count: 150})
		calls <- p
	}()
	r, err := traffic.Bulk(b.Context(), from, to, traffic.BulkOptions{Streams: 8, Duration: 6 * time.Second, Congestion: "cubic"})
	check(b, err)
	check(b, r.Err())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(r.Gbit*1000, "Mbit/s")
	b.ReportMetric((<-calls).RTT.P50.Seconds()*1000, "call-ms")
}
