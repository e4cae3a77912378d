package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const udpBatch = 64

// UDPOptions describes numbered UDP flows, each between its own two ports.
// Senders stop after Duration, after Count, or when the context ends.
type UDPOptions struct {
	Flows    int           // default 1
	Rate     float64       // datagrams a second over all flows; 0 is no limit
	Duration time.Duration // 0 is no limit
	Count    uint64        // per flow; 0 is no limit
	// Sizes are payload sizes, used in turn; default 64. The kernel fragments
	// those that exceed the MTU.
	Sizes  []int
	Linger time.Duration // how long to wait for datagrams in flight; default 300 ms
	Port   uint16        // the first flow's destination port, and upwards; default any
	Seed   uint64
	// Segment hands the kernel up to 64 datagrams as one super-packet, which a
	// TUN with UDP offload passes on whole. It needs one size, within the MTU.
	Segment bool
}

func (o UDPOptions) flows() ([]flow, error) {
	if o.Flows < 0 || o.Rate < 0 || o.Duration < 0 {
		return nil, errors.New("flows, rate and duration must not be negative")
	}
	if int(o.Port)+o.Flows > 1<<16 {
		return nil, fmt.Errorf("%d flows from port %d pass port 65535", o.Flows, o.Port)
	}
	if len(o.Sizes) == 0 {
		o.Sizes = []int{64}
	}
	for _, size := range o.Sizes {
		if size < MinDatagram || size > MaxDatagram {
			return nil, fmt.Errorf("datagram size %d is outside %d to %d", size, MinDatagram, MaxDatagram)
		}
	}
	if o.Segment && len(o.Sizes) > 1 {
		return nil, errors.New("segmented sending needs a single datagram size")
	}
	flows := make([]flow, max(o.Flows, 1))
	for i := range flows {
		flows[i] = flow{tag: o.Seed<<16 + uint64(i), sizes: o.Sizes}
	}
	return flows, nil
}

// UDPResult is the record of numbered UDP flows, with their sums.
type UDPResult struct {
	Start   time.Time     `json:"start"`
	Elapsed time.Duration `json:"elapsed_ns"` // time spent sending
	FlowCounts
	OfferedPPS   float64       `json:"offered_pps"`
	DeliveredPPS float64       `json:"delivered_pps"`
	LongestGap   time.Duration `json:"longest_gap_ns"`
	Flows        []FlowResult  `json:"flows"`
}

// UDP sends numbered datagrams from one host to another and checks them.
func UDP(ctx context.Context, from, to Endpoint, o UDPOptions) (*UDPResult, error) {
	sink, err := ListenUDP(to, from.Addr, o)
	if err != nil {
		return nil, err
	}
	sent, err := SendUDP(ctx, from, sink.Addrs, o)
	if err != nil {
		sink.Finish(Offered{})
		return nil, err
	}
	time.Sleep(cmp.Or(o.Linger, 300*time.Millisecond))
	return sink.Finish(sent), nil
}

// Sink is the receiving half of UDP.
type Sink struct {
	// Addrs holds each flow's destination.
	Addrs []netip.AddrPort

	start    time.Time
	checkers []*flowChecker
	stop     context.CancelFunc
	wg       sync.WaitGroup
}

// ListenUDP starts checking the flows that sender will send with the same
// options. The caller must call Finish.
func ListenUDP(at Endpoint, sender netip.Addr, o UDPOptions) (*Sink, error) {
	flows, err := o.flows()
	if err != nil {
		return nil, fmt.Errorf("listen for UDP: %w", err)
	}
	if at.Mapped {
		sender = at.Addr
	}
	ctx, stop := context.WithCancel(context.Background())
	k := &Sink{start: time.Now(), stop: stop}
	for i, f := range flows {
		local := netip.AddrPortFrom(at.Addr, 0)
		if o.Port != 0 {
			local = netip.AddrPortFrom(at.Addr, o.Port+uint16(i))
		}
		s, bound, err := at.openUDP(unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, func() (*net.UDPConn, error) {
			return net.ListenUDP("udp", net.UDPAddrFromAddrPort(local))
		})
		if err != nil {
			k.Finish(Offered{})
			return nil, fmt.Errorf("listen for UDP: %w", err)
		}
		c := &flowChecker{flow: f, sender: sender}
		k.Addrs, k.checkers = append(k.Addrs, bound), append(k.checkers, c)
		k.wg.Go(func() { c.receive(ctx, s, k.start) })
	}
	return k, nil
}

func (e Endpoint) openUDP(forced, plain int, open func() (*net.UDPConn, error)) (s socket, local netip.AddrPort, err error) {
	var c *net.UDPConn
	if err = e.do(func() (err error) { c, err = open(); return err }); err != nil {
		return -1, local, err
	}
	local = c.LocalAddr().(*net.UDPAddr).AddrPort()
	if s, err = detach(c); err == nil {
		if err = s.growBuffer(forced, plain); err != nil {
			s.close()
		}
	}
	return s, local, err
}

// receive checks what reaches s until ctx ends and s is empty, then closes it.
func (c *flowChecker) receive(ctx context.Context, s socket, start time.Time) {
	defer s.close()
	defer s.interruptOn(ctx)()
	b := newBatch(udpBatch, c.largest()+1)
	for {
		n, _ := b.receive(s) // a failure shows as loss
		at := time.Since(start)
		for i := range n {
			if b.headers[i].Namelen == 0 { // what a socket that was shut down returns
				n = i
				break
			}
			c.check(b.buffers[i][:b.headers[i].length], b.source(i), at)
		}
		if n < udpBatch {
			if ctx.Err() != nil {
				c.result.SocketDrops = s.drops()
				return
			}
			// A sleeping reader is woken by whoever delivers, at their cost.
			time.Sleep(500 * time.Microsecond)
		}
	}
}

// Finish stops the sink and compares what it got with what was sent.
func (k *Sink) Finish(sent Offered) *UDPResult {
	k.stop()
	k.wg.Wait()
	r := &UDPResult{Start: k.start, Elapsed: sent.Elapsed}
	for i, c := range k.checkers {
		f := c.result
		if i < len(sent.Flows) {
			f.Sent, f.Refused = sent.Flows[i].Sent, sent.Flows[i].Refused
		}
		f.Lost = f.Sent - min(f.Sent, f.Received)
		f.mark(sent.Elapsed)
		r.add(f.FlowCounts)
		r.LongestGap = max(r.LongestGap, f.Longest.Length)
		r.Flows = append(r.Flows, f)
	}
	if seconds := sent.Elapsed.Seconds(); seconds > 0 {
		r.OfferedPPS, r.DeliveredPPS = float64(r.Sent)/seconds, float64(r.Received)/seconds
	}
	return r
}

// Offered is the sender's record.
type Offered struct {
	Elapsed time.Duration `json:"elapsed_ns"`
	Flows   []FlowCounts  `json:"flows"`
}

// SendUDP is the sending half of UDP. It sends one flow to each address.
func SendUDP(ctx context.Context, from Endpoint, to []netip.AddrPort, o UDPOptions) (Offered, error) {
	flows, err := o.flows()
	if err == nil && len(flows) != len(to) {
		err = fmt.Errorf("%d destinations for %d flows", len(to), len(flows))
	}
	if err != nil {
		return Offered{}, fmt.Errorf("send UDP: %w", err)
	}
	sockets := make([]socket, len(flows))
	for i := range flows {
		sockets[i], _, err = from.openUDP(unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, func() (*net.UDPConn, error) {
			return net.DialUDP("udp", net.UDPAddrFromAddrPort(from.source(unix.IPPROTO_UDP, to[i])), net.UDPAddrFromAddrPort(from.reach(to[i])))
		})
		if err != nil {
			return Offered{}, fmt.Errorf("send UDP: %w", err)
		}
		defer sockets[i].close()
		if o.Segment {
			if err := unix.SetsockoptInt(int(sockets[i]), unix.IPPROTO_UDP, unix.UDP_SEGMENT, flows[i].largest()); err != nil {
				return Offered{}, fmt.Errorf("send UDP in segments: %w", err)
			}
		}
	}
	start := time.Now()
	ctx, stop := context.WithTimeout(ctx, cmp.Or(o.Duration, math.MaxInt64))
	defer stop()
	sent := Offered{Flows: make([]FlowCounts, len(flows))}
	var wg sync.WaitGroup
	for i, f := range flows {
		wg.Go(func() {
			sent.Flows[i] = f.send(ctx, sockets[i], cmp.Or(o.Count, math.MaxUint64), o.Rate/float64(len(flows)), o.Segment)
		})
	}
	wg.Wait()
	sent.Elapsed = time.Since(start)
	return sent, nil
}

func (f flow) send(ctx context.Context, s socket, limit uint64, rate float64, segment bool) (c FlowCounts) {
	// A sender that was kept from running catches up by this much at most, so
	// that a busy machine does not turn a steady flow into bursts.
	backlog := max(rate*0.02, 2)
	b := newBatch(udpBatch, f.largest())
	send := b.send
	if segment {
		send = b.sendJoined
	}
	for credit, last := 1.0, time.Now(); c.Sent < limit && ctx.Err() == nil; {
		n := int(min(udpBatch, limit-c.Sent))
		if rate > 0 {
			now := time.Now()
			credit, last = min(credit+now.Sub(last).Seconds()*rate, backlog), now
			if n = min(n, int(credit)); n == 0 {
				time.Sleep(min(max(time.Duration((1-credit)/rate*1e9), 100*time.Microsecond), Tick))
				continue
			}
		}
		for i := range n {
			b.vectors[i].SetLen(f.fill(b.buffers[i], c.Sent+uint64(i)))
		}
		done, err := send(s, n)
		c.Sent += uint64(done)
		credit -= float64(done)
		if err != nil && !errors.Is(err, unix.EINTR) {
			c.Refused++
			credit--
		}
	}
	return c
}
