package drill

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

const (
	filePort, udpPort = 8000, 8001
	pingGap           = 200 * time.Millisecond
	// lead has receivers listen before senders start, whatever their clocks say.
	lead = 250 * time.Millisecond
)

// udpSizes mixes whole datagrams with fragmented ones.
var udpSizes = []int{200, 900, 64, 3000}

// work is all that one host does, until the end of Settle.
func (r *run) work(ctx context.Context, h *host) error {
	p := r.plan
	end := p.WarmUp + p.Load
	if h.serves {
		server, err := traffic.Serve(h.endpoint(), filePort, "cubic")
		if err != nil {
			return err
		}
		defer server.Close()
	}
	r.until(ctx, 0)
	if err := r.meet(ctx, h, AtStart, p.WarmUp-2*lead); err != nil || h.Role != Worker {
		return err
	}
	group, load := errgroup.WithContext(ctx)
	group.Go(func() error { return r.receiveUDP(load, h) })
	r.until(load, p.WarmUp)
	group.Go(func() error { return r.pull(load, h) })
	group.Go(func() error {
		to := []netip.AddrPort{netip.AddrPortFrom(p.Hosts[h.Next].Overlay, udpPort)}
		_, err := traffic.SendUDP(load, h.endpoint(), to, r.udpFrom(h.Host))
		return err
	})
	group.Go(func() error {
		if !r.until(load, end) {
			return nil
		}
		h.restarting.Wait()
		last := end + p.Settle - time.Second
		if late := r.Now() - last; late > 0 {
			return fmt.Errorf("%s was not back until %v after the last pings: allow longer to settle", h.Name, late.Round(time.Millisecond))
		}
		return r.meet(load, h, AtEnd, last)
	})
	err := group.Wait()
	if err == nil {
		r.until(ctx, end+p.Settle) // others may still be pulling
	}
	return err
}

func (r *run) seedOf(h *Host) uint64 {
	return r.plan.Seed<<16 + uint64(binary.BigEndian.Uint16(h.Overlay.AsSlice()[2:]))
}

func (r *run) udpFrom(h *Host) traffic.UDPOptions {
	return traffic.UDPOptions{Rate: r.plan.UDPRate, Duration: r.plan.Load, Sizes: udpSizes, Port: udpPort, Seed: r.seedOf(h)}
}

func (r *run) receiveUDP(ctx context.Context, h *host) error {
	from := r.plan.previous(h.Host)
	r.until(ctx, r.plan.WarmUp-lead)
	sink, err := traffic.ListenUDP(h.endpoint(), from.Overlay, r.udpFrom(from))
	if err != nil {
		return err
	}
	r.until(ctx, r.plan.WarmUp+r.plan.Load+lead)
	// How many were sent is known only on another machine, and no promise depends on it.
	result := sink.Finish(traffic.Offered{Elapsed: r.plan.Load})
	d := chaos.Datagrams{Pair: chaos.Pair{From: from.Name, To: h.Name}, At: result.Start.Sub(r.Start), FlowResult: result.Flows[0]}
	r.Locked(func() { r.record.Datagrams = append(r.record.Datagrams, d) })
	return nil
}

func (r *run) pull(ctx context.Context, h *host) error {
	servers := r.plan.serversOf(h.Host)
	addrs := make([]netip.AddrPort, len(servers))
	for i, s := range servers {
		addrs[i] = netip.AddrPortFrom(s.Overlay, filePort)
	}
	// Hosts that all began with a pull would be a burst that no fault caused.
	offset := r.plan.Think * time.Duration(r.seedOf(h.Host)%64) / 64 % r.plan.Load
	r.until(ctx, r.plan.WarmUp+offset)
	result, err := traffic.Zipf(ctx, []traffic.Endpoint{h.endpoint()}, addrs, traffic.ZipfOptions{
		MinSize: min(32<<10, r.plan.MaxFile), MaxSize: r.plan.MaxFile, Think: r.plan.Think, Seed: r.seedOf(h.Host),
		Duration: r.plan.Load - offset, Grace: max(r.plan.Settle-time.Second, time.Second),
	})
	if err != nil {
		return err
	}
	r.Locked(func() {
		for _, p := range result.Pulls {
			r.record.Transfers = append(r.record.Transfers, chaos.Transfer{
				Pair: chaos.Pair{From: servers[p.Server].Name, To: h.Name}, Client: "pull", At: result.Start.Sub(r.Start) + p.At, StreamResult: p.StreamResult,
			})
		}
	})
	return nil
}

// meet pings every host that h talks to, at once, until each answers or the time is up.
func (r *run) meet(ctx context.Context, h *host, stage Stage, until time.Duration) error {
	if h.Role == Finder {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.Start.Add(until))
	defer cancel()
	others := r.plan.serversOf(h.Host)
	if next := &r.plan.Hosts[h.Next]; h.Role == Worker && !slices.Contains(others, next) {
		others = append(others, next)
	}
	var group errgroup.Group
	for _, other := range others {
		group.Go(func() error {
			p, err := traffic.Ping(ctx, h.endpoint(), other.Overlay, traffic.PingOptions{UntilReply: true, Interval: pingGap, Wait: time.Millisecond})
			if err != nil {
				return fmt.Errorf("%s: %w", h.Name, err)
			}
			m := Meeting{Pair: chaos.Pair{From: h.Name, To: other.Name}, Stage: stage, Took: p.FirstReply}
			r.Locked(func() { r.record.Meetings = append(r.record.Meetings, m) })
			return nil
		})
	}
	return group.Wait()
}

// recordWire records what Laneway hosts send to this machine's Nebula hosts, until stop.
func (r *run) recordWire() (stop func(), err error) {
	senders := map[netip.AddrPort]*Host{}
	for i, h := range r.plan.Hosts {
		if h.Laneway {
			senders[h.Public] = &r.plan.Hosts[i]
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	stop = func() { cancel(); wg.Wait() }
	for _, h := range r.hosts {
		if h.Laneway {
			continue
		}
		capture, err := h.machine.Capture()
		if err != nil {
			stop()
			return nil, err
		}
		wg.Go(func() { r.readWire(ctx, h, capture, senders) })
	}
	return stop, nil
}

func (r *run) readWire(ctx context.Context, h *host, capture *lab.Capture, senders map[netip.AddrPort]*Host) {
	watchers := map[*Host]*chaos.WireRecorder{}
	for more := true; more; {
		more = traffic.Sleep(ctx, 250*time.Millisecond)
		datagrams := capture.Take()
		for i, d := range datagrams {
			port := d.Src.Port() - (d.Src.Port()-uint16(r.plan.FirstPort))%portBlock
			sender := senders[netip.AddrPortFrom(d.Src.Addr(), port)]
			if sender == nil {
				continue
			}
			if watchers[sender] == nil {
				watchers[sender] = &chaos.WireRecorder{Wire: chaos.Wire{Pair: chaos.Pair{From: sender.Name, To: h.Name}}}
			}
			watchers[sender].Read(r.Start, d.Src.Addr(), datagrams[i:i+1])
		}
	}
	r.Locked(func() {
		for _, w := range watchers {
			r.record.Wire = append(r.record.Wire, w.Wire)
		}
	})
}
