package traffic

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// PingOptions describes ICMP echo requests, which need CAP_NET_RAW.
type PingOptions struct {
	Count      int           // 0 means until the context ends
	Interval   time.Duration // default 10 ms
	Size       int           // of the payload; default 56, at least 24
	Wait       time.Duration // for replies after the last request; default 1 s
	UntilReply bool          // stop at the first reply
}

// PingResult is the record of a ping.
type PingResult struct {
	Sent       int           `json:"sent"`
	Received   int           `json:"received"`
	Duplicates int           `json:"duplicates"`
	Corrupt    int           `json:"corrupt"`
	FirstReply time.Duration `json:"first_reply_ns"` // from the first request
	RTT        Percentiles   `json:"rtt"`
	Gaps
}

// An echo's payload is the run's tag, its number, when it left, and pattern.
const echoHeader = 24

// Ping sends echo requests at a steady pace, whether or not replies come.
func Ping(ctx context.Context, from Endpoint, to netip.Addr, o PingOptions) (*PingResult, error) {
	size := cmp.Or(o.Size, 56)
	if size < echoHeader || size > MaxDatagram {
		return nil, fmt.Errorf("ping: size %d is outside %d to %d", size, echoHeader, MaxDatagram)
	}
	network, ask, answer := "ip4:1", icmp.Type(ipv4.ICMPTypeEcho), icmp.Type(ipv4.ICMPTypeEchoReply)
	if to.Is6() {
		network, ask, answer = "ip6:58", ipv6.ICMPTypeEchoRequest, ipv6.ICMPTypeEchoReply
	}
	var c *net.IPConn
	if err := from.do(func() (err error) {
		c, err = net.ListenIP(network, &net.IPAddr{IP: from.Addr.AsSlice()})
		return err
	}); err != nil {
		return nil, fmt.Errorf("ping: %w", err)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	p := pinger{tag: rand.Uint64(), size: size, start: time.Now(), seen: map[uint64]bool{}}
	if err := hearOnly(c, uint16(p.tag), to.Is6()); err != nil {
		return nil, errors.Join(fmt.Errorf("ping: %w", err), c.Close())
	}
	go func() {
		buf := make([]byte, size+128)
		for {
			n, _, err := c.ReadFrom(buf)
			if err != nil {
				return
			}
			if m, err := icmp.ParseMessage(answer.Protocol(), buf[:n]); err == nil && m.Type == answer {
				if echo, ok := m.Body.(*icmp.Echo); ok && p.check(echo.Data) && o.UntilReply {
					stop()
				}
			}
		}
	}()
	sent := 0
	for ; sent < cmp.Or(o.Count, math.MaxInt) && ctx.Err() == nil; sent++ {
		m := icmp.Message{Type: ask, Body: &icmp.Echo{ID: int(uint16(p.tag)), Seq: int(uint16(sent)), Data: p.payload(uint64(sent))}}
		if b, err := m.Marshal(nil); err == nil {
			_, _ = c.WriteTo(b, &net.IPAddr{IP: to.AsSlice()}) // a refusal shows as loss
		}
		Sleep(ctx, cmp.Or(o.Interval, 10*time.Millisecond))
	}
	ended := time.Since(p.start)
	r := p.finish(sent, ended)
	for r.Received < sent && (!o.UntilReply || r.Received == 0) && time.Since(p.start) < ended+cmp.Or(o.Wait, time.Second) {
		time.Sleep(5 * time.Millisecond)
		r = p.finish(sent, ended)
	}
	return &r, c.Close()
}

// hearOnly keeps a raw socket from being woken for every ping on its host.
func hearOnly(c *net.IPConn, id uint16, is6 bool) error {
	var header bpf.Instruction = bpf.LoadMemShift{}
	if is6 { // whose sockets are not shown the IP header
		header = bpf.LoadConstant{Dst: bpf.RegX}
	}
	program, err := bpf.Assemble([]bpf.Instruction{
		header,
		bpf.LoadIndirect{Off: 4, Size: 2},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(id), SkipFalse: 1},
		bpf.RetConstant{Val: math.MaxInt32},
		bpf.RetConstant{},
	})
	if err != nil {
		return err
	}
	return ipv4.NewPacketConn(c).SetBPF(program)
}

type pinger struct {
	tag   uint64
	size  int
	start time.Time

	mu     sync.Mutex
	seen   map[uint64]bool
	times  []time.Duration
	result PingResult
}

func (p *pinger) payload(number uint64) []byte {
	b := binary.BigEndian.AppendUint64(nil, p.tag)
	b = binary.BigEndian.AppendUint64(b, number)
	b = binary.BigEndian.AppendUint64(b, uint64(time.Since(p.start)))
	return append(b, Expected(number, p.size-echoHeader)...)
}

// check records a reply, and reports whether it was a new and intact one.
func (p *pinger) check(b []byte) bool {
	if len(b) < echoHeader || binary.BigEndian.Uint64(b) != p.tag {
		return false // another ping has the same ID
	}
	now, number := time.Since(p.start), binary.BigEndian.Uint64(b[8:])
	p.mu.Lock()
	defer p.mu.Unlock()
	switch r := &p.result; {
	case !bytes.Equal(b[echoHeader:], Expected(number, p.size-echoHeader)):
		r.Corrupt++
	case p.seen[number]:
		r.Duplicates++
	default:
		p.seen[number] = true
		p.times = append(p.times, now-time.Duration(binary.BigEndian.Uint64(b[16:])))
		r.Received++
		r.FirstReply = cmp.Or(r.FirstReply, now)
		r.mark(now)
		return true
	}
	return false
}

// finish returns the record so far.
func (p *pinger) finish(sent int, ended time.Duration) PingResult {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.result.mark(ended)
	r := p.result
	r.Sent, r.RTT = sent, Summarise(p.times)
	return r
}
