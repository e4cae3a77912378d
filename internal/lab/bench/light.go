package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// lightCases measure what a daemon costs when it has little to carry. Nebula runs untuned, which is its cheapest.
func lightCases() []Case {
	// Each daemon sizes itself by its cores, and a hundred that each saw the whole machine would not fit on it.
	fewCores := func(first, h *lab.Host, o *lab.DaemonOptions) {
		if asLighthouse(first, h, o); h.Index > 1 {
			o.Settings = o.Settings.With(lab.Small())
		}
	}
	return []Case{
		{
			Name: "pings", About: "one host pings each of 100 peers once a second", duration: 10 * time.Second,
			lab: lab.Options{Hosts: 102}, untuned: true, role: fewCores, workload: tunnelsOnly(slowPings),
		},
		{
			Name: "absent", About: "1,000 packets a second to 1,000 hosts that the lighthouse does not know", duration: 12 * time.Second,
			untuned: true, role: asLighthouse, workload: tunnelsOnly(toAbsent(1000)),
		},
		{
			Name: "absent-few", About: "the same to 10 hosts", duration: 12 * time.Second,
			untuned: true, role: asLighthouse, workload: tunnelsOnly(toAbsent(10)),
		},
	}
}

// meterCost returns a function that records what the daemons have used since, each, and the datagrams that they have sent and received.
func (t *trial) meterCost(label string, daemons []*lab.Daemon) (record func()) {
	read := func() (cpu time.Duration, datagrams uint64) {
		for _, d := range daemons {
			used, err := d.Process().CPUTime()
			t.check(err)
			cpu, datagrams = cpu+used, datagrams+t.datagramsOf(d)
		}
		return cpu, datagrams
	}
	start := time.Now()
	cpuBefore, datagramsBefore := read()
	return func() {
		cpu, datagrams := read()
		seconds := time.Since(start).Seconds() * float64(len(daemons))
		t.record("CPU ms/s"+label, 1000*(cpu-cpuBefore).Seconds()/seconds)
		t.record("datagrams/s"+label, float64(datagrams-datagramsBefore)/seconds)
	}
}

// datagramsOf counts what a daemon's host has sent and received.
func (t *trial) datagramsOf(d *lab.Daemon) uint64 {
	var links procfs.NetDev
	proc, err := procfs.NewProc(d.Process().Pid())
	if err == nil {
		links, err = proc.NetDev()
	}
	t.check(err)
	return links["eth0"].TxPackets + links["eth0"].RxPackets
}

// slowPings has the second host ping all later ones in turn. It uses one socket, since the kernel
// copies each reply to every raw socket, and charges that to the daemon.
func slowPings(ctx context.Context, t *trial) error {
	// settle outlasts the handshakes, and the tests that punchy.respond makes 5 s later.
	const settle = 7 * time.Second
	var conn *icmp.PacketConn
	if err := t.net.Hosts[1].Do(func() (err error) { conn, err = icmp.ListenPacket("ip4:1", "0.0.0.0"); return err }); err != nil {
		return err
	}
	defer conn.Close()
	var answered atomic.Int64
	go func() {
		for b := make([]byte, 256); ; {
			if _, _, err := conn.ReadFrom(b); err != nil {
				return
			} else if ipv4.ICMPType(b[0]) == ipv4.ICMPTypeEchoReply {
				answered.Add(1)
			}
		}
	}()
	request, err := (&icmp.Message{Type: ipv4.ICMPTypeEcho, Body: &icmp.Echo{Data: make([]byte, 56)}}).Marshal(nil)
	peers, sent := t.net.Hosts[2:], 0
	ping := func(d time.Duration) {
		for gap, start := time.Second/time.Duration(len(peers)), time.Now(); err == nil && time.Since(start) < d; sent++ {
			_, err = conn.WriteTo(request, &net.IPAddr{IP: peers[sent%len(peers)].Overlay.AsSlice()})
			traffic.Sleep(ctx, gap-time.Since(start)%gap)
			err = cmp.Or(err, ctx.Err())
		}
	}
	ping(settle)
	hub, each := t.meterCost("", t.daemons[1:2]), t.meterCost(", a peer", t.daemons[2:])
	ping(t.duration)
	hub()
	each()
	if traffic.Sleep(ctx, settleTime); int(answered.Load()) != sent {
		t.check(fmt.Errorf("%d of %d pings were answered", answered.Load(), sent))
	}
	return err
}

// toAbsent has the second host send UDP to overlay addresses that nobody holds, in turn.
func toAbsent(hosts int) workload {
	return func(ctx context.Context, t *trial) error {
		conn, err := t.net.Hosts[1].ListenUDP(0)
		if err != nil {
			return err
		}
		defer t.meterCost("", t.daemons[1:])()
		start, payload := time.Now(), make([]byte, 64)
		for i := 0; err == nil && time.Since(start) < t.duration && traffic.Sleep(ctx, time.Until(start.Add(time.Duration(i)*ms))); i++ {
			absent := netip.AddrFrom4([4]byte{100, 64, 128 + byte(i%hosts>>8), byte(i % hosts)})
			_, err = conn.WriteToUDPAddrPort(payload, netip.AddrPortFrom(absent, 9))
		}
		return errors.Join(err, conn.Close())
	}
}
