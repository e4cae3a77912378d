package crowd

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/ipv4"

	"laneway/internal/lab/traffic"
	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/timer"
)

const (
	pingGap  = time.Second
	pingSize = 56
	// The crowd's packets have an IPv4 header with no options, and then the 8 bytes of ICMP's or UDP's.
	bodyOffset = ipv4.HeaderLen + 8
	// A body is a number, and then bytes that only this number and this peer's address give.
	numberLen = 8
)

func body(peer netip.Addr, number uint64, size int) []byte {
	seed := number + uint64(binary.BigEndian.Uint32(peer.AsSlice()))
	return append(binary.BigEndian.AppendUint64(nil, number), traffic.Expected(seed, size-numberLen)...)
}

// numberOf returns a body's number, and whether all of it is right.
func numberOf(b []byte, peer netip.Addr, size int) (uint64, bool) {
	if len(b) != size {
		return 0, false
	}
	number := binary.BigEndian.Uint64(b)
	return number, bytes.Equal(b, body(peer, number, size))
}

// application is what runs on a peer. It pings, answers pings and may pull a file, and it checks all that it is delivered.
type application struct {
	addr   netip.Addr
	phase  time.Duration // of its pings within pingGap
	flows  []flow
	pull   pull
	pinger *timer.Timer
	outbox [][]byte
	wrong  wrong
}

// wrong counts the packets that should not have been delivered.
type wrong struct {
	damaged int // or meant for another peer
	late    int // behind a later one of their flow, or a second time
}

// flow is the pings to one target. Each is numbered by the time at which it left.
type flow struct {
	target netip.Addr
	newest mono.Time // of those answered

	since   mono.Time     // when the present watch began
	first   time.Duration // from then until a ping that left after it was answered; 0 if none was
	heard   mono.Time
	silence time.Duration // the longest that has ended
}

// watch starts the figures afresh.
func (a *application) watch(now mono.Time) {
	for i, f := range a.flows {
		a.flows[i] = flow{target: f.target, newest: f.newest, since: now, heard: now}
	}
}

func (a *application) start(now mono.Time) {
	a.ping(now)
	a.ask(now)
}

func (a *application) ping(now mono.Time) {
	for _, f := range a.flows {
		a.outbox = append(a.outbox, packettest.Ping(a.addr, f.target, 1, uint16(now.Sub(0)/pingGap), body(a.addr, uint64(now), pingSize)))
	}
	a.keepPinging(now)
}

// keepPinging sets the next ping for the application's own moment, so that peers that start together do not stay in step.
func (a *application) keepPinging(now mono.Time) {
	a.pinger.Set(now.Add(pingGap - (now.Sub(0)+a.phase)%pingGap))
}

func (a *application) receive(ip []byte, now mono.Time) {
	if len(ip) < bodyOffset || netip.AddrFrom4([4]byte(ip[16:])) != a.addr {
		a.wrong.damaged++
		return
	}
	protocol, from, header, payload := ip[9], netip.AddrFrom4([4]byte(ip[12:])), ip[ipv4.HeaderLen:], ip[bodyOffset:]
	switch kind := ipv4.ICMPType(header[0]); {
	case protocol != packet.ICMP:
		a.takeChunk(payload, now)
	case kind == ipv4.ICMPTypeEcho:
		a.outbox = append(a.outbox, packettest.Pong(a.addr, from, binary.BigEndian.Uint16(header[4:]), binary.BigEndian.Uint16(header[6:]), payload))
	case kind == ipv4.ICMPTypeEchoReply:
		a.takeReply(from, payload, now)
	}
}

func (a *application) takeReply(from netip.Addr, payload []byte, now mono.Time) {
	number, ok := numberOf(payload, a.addr, pingSize)
	i := slices.IndexFunc(a.flows, func(f flow) bool { return f.target == from })
	if !ok || i < 0 {
		a.wrong.damaged++
		return
	}
	f, sent := &a.flows[i], mono.Time(number)
	if sent <= f.newest {
		a.wrong.late++
		return
	}
	f.newest, f.silence, f.heard = sent, max(f.silence, now.Sub(f.heard)), now
	if f.first == 0 && sent >= f.since {
		f.first = now.Sub(f.since)
	}
}
