package e2e

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

// The modest load keeps every lane busy with both protocols, at 70 Mbit/s.
var (
	modestTCP = traffic.BulkOptions{Streams: 8, Rate: 5e6, Congestion: "cubic"}
	modestUDP = traffic.UDPOptions{Flows: 16, Rate: 3200, Sizes: []int{1200}}
)

// load is checked traffic in one direction, running in the background.
type load struct {
	// The results are set by finish, for the protocols that ran.
	tcp *traffic.BulkResult
	udp *traffic.UDPResult

	t              testing.TB
	name           string
	began          time.Time
	cancel         context.CancelFunc
	done           sync.WaitGroup
	tcpErr, udpErr error
}

// startLoad runs TCP and UDP until finish. Options with no Streams or no Flows
// leave that protocol out.
func startLoad(t testing.TB, from, to traffic.Endpoint, tcp traffic.BulkOptions, udp traffic.UDPOptions) *load {
	ctx, stop := context.WithCancel(t.Context())
	l := &load{t: t, name: from.Addr.String() + " to " + to.Addr.String(), began: time.Now(), cancel: stop}
	if tcp.Streams > 0 {
		l.done.Go(func() { l.tcp, l.tcpErr = traffic.Bulk(ctx, from, to, tcp) })
	}
	if udp.Flows > 0 {
		l.done.Go(func() { l.udp, l.udpErr = traffic.UDP(ctx, from, to, udp) })
	}
	return l
}

// stop first gives a load that has only just been started the time to open its sockets and send.
func (l *load) stop() {
	time.Sleep(time.Until(l.began.Add(time.Second)))
	l.cancel()
}

// loadBothWays starts the modest load from a to b and from b to a.
func loadBothWays(a, b node) loads {
	return loads{startLoad(a.t, a.v4(), b.v4(), modestTCP, modestUDP), startLoad(a.t, b.v4(), a.v4(), modestTCP, modestUDP)}
}

// finish stops the load and requires byte-exact TCP, and that UDP got through.
func (l *load) finish() *load {
	l.t.Helper()
	l.stop()
	l.done.Wait()
	check(l.t, errors.Join(l.tcpErr, l.udpErr))
	if r := l.tcp; r != nil {
		l.t.Logf("%s: TCP %.0f Mbit/s, longest stall %v, %d retransmits", l.name, r.Gbit*1000, r.LongestStall.Round(time.Millisecond), r.Retransmits)
		if err := r.Err(); err != nil || r.Bytes == 0 {
			l.t.Errorf("%s: TCP carried %d bytes: %v", l.name, r.Bytes, err)
		}
	}
	if r := l.udp; r != nil {
		l.t.Logf("%s: UDP lost %d of %d, longest gap %v", l.name, r.Lost, r.Sent, r.LongestGap.Round(time.Millisecond))
		if r.Received == 0 {
			l.t.Errorf("%s: no datagram arrived", l.name)
		}
	}
	return l
}

// onceInOrder requires what a Laneway receiver promises.
func (l *load) onceInOrder() *load {
	l.t.Helper()
	if err := l.udp.Err(); err != nil {
		l.t.Errorf("%s: %v", l.name, err)
	}
	return l
}

// forgiveBacklog forgets reordering within a second of a Nebula sender's
// handshake, unless there is more than its queue can explain. Nebula sends the
// packets that it queued meanwhile after newer ones, and numbers them as it
// sends them, so no receiver can tell.
func (l *load) forgiveBacklog(handshake time.Time) *load {
	apart := func(at time.Duration) bool { return l.udp.Start.Add(at).Sub(handshake).Abs() > time.Second }
	elsewhere := func(f traffic.FlowResult) bool { return slices.ContainsFunc(f.ReorderedAt, apart) }
	if l.udp.Reordered <= chaos.NebulaBacklog && !slices.ContainsFunc(l.udp.Flows, elsewhere) {
		l.udp.Reordered = 0
	}
	return l
}

// losesAtMost bounds the share of datagrams lost.
func (l *load) losesAtMost(share float64) *load {
	l.t.Helper()
	if r := l.udp; r.Loss() > share {
		l.t.Errorf("%s: lost %d of %d datagrams (%d at the socket), more than %g%%", l.name, r.Lost, r.Sent, r.SocketDrops, share*100)
	}
	return l
}

// stallsAtMost bounds the longest silence of every flow and stream.
func (l *load) stallsAtMost(limit time.Duration) *load {
	l.t.Helper()
	if l.tcp != nil && l.tcp.LongestStall > limit {
		l.t.Errorf("%s: TCP stalled for %v, more than %v", l.name, l.tcp.LongestStall, limit)
	}
	if l.udp != nil && l.udp.LongestGap > limit {
		l.t.Errorf("%s: UDP stalled for %v, more than %v", l.name, l.udp.LongestGap, limit)
	}
	return l
}

type loads []*load

// finish stops all the loads at once, and finishes each.
func (all loads) finish() loads {
	for _, l := range all {
		l.stop()
	}
	for _, l := range all {
		l.t.Helper()
		l.finish()
	}
	return all
}
