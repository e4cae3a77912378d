package chaos

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// traceTCP records the stalls of every TCP connection, until stop.
func (r *run) traceTCP() (stop func(), err error) {
	t := tracer{start: r.start, names: map[netip.Addr]string{}, connections: map[[2]netip.AddrPort]*connection{}}
	taps := make([]*lab.Tap, len(r.lab.Hosts))
	for i, h := range r.lab.Hosts {
		t.names[h.Overlay] = h.Name
		if taps[i], err = h.TapTCP(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		var segments []lab.Segment
		for more := true; more; {
			more = traffic.Sleep(ctx, 100*time.Millisecond)
			// The taps are read in turn, so only what came before the first is known to be in order.
			before := time.Now()
			for _, tap := range taps {
				var whole bool
				if segments, whole = tap.Take(segments); !whole {
					t.missed = r.Now()
				}
			}
			segments = t.seeAll(segments, before)
			t.readTimers(before.Sub(r.start), r.timerReader())
		}
		r.Locked(func() { r.record.Stalls = t.stalls })
	})
	return func() { cancel(); wg.Wait() }, nil
}

// timerReader returns a function that finds one socket's timer. It lists each host's sockets at most once.
func (r *run) timerReader() func(local, remote netip.AddrPort) (Timer, bool) {
	listed, timers := map[*lab.Host]bool{}, map[[2]netip.AddrPort]Timer{}
	return func(local, remote netip.AddrPort) (Timer, bool) {
		for _, h := range r.lab.Hosts {
			if h.Overlay == local.Addr() && !listed[h] {
				listed[h] = true
				r.listTimers(h, timers)
			}
		}
		timer, ok := timers[[2]netip.AddrPort{local, remote}]
		return timer, ok
	}
}

func (r *run) listTimers(h *lab.Host, timers map[[2]netip.AddrPort]Timer) {
	var sockets []*netlink.InetDiagTCPInfoResp
	_ = h.Do(func() (err error) { // a stall with no timers is not excused
		sockets, err = netlink.SocketDiagTCPInfo(unix.AF_INET)
		return err
	})
	addr := func(ip net.IP, port uint16) netip.AddrPort {
		a, _ := netip.AddrFromSlice(ip)
		return netip.AddrPortFrom(a.Unmap(), port)
	}
	for _, s := range sockets {
		if id, info := s.InetDiagMsg.ID, s.TCPInfo; info != nil {
			timers[[2]netip.AddrPort{addr(id.Source, id.SourcePort), addr(id.Destination, id.DestinationPort)}] = Timer{
				Host: h.Name, At: r.Now(), Backoff: int(info.Backoff), Unacked: int(info.Unacked),
				Timeout: time.Duration(info.Rto) * time.Microsecond, RTT: time.Duration(info.Rtt) * time.Microsecond,
			}
		}
	}
}
