package crowd

import (
	"net"
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet/packettest"
	"laneway/internal/timer"
)

// The crowd's peers have no TCP, so they pull a file over UDP, a burst at a time. A request's number is
// its serial above the first chunk that it wants, and the burst's chunks count up from that. So the numbers always rise.
const (
	filePort    = 7000
	chunkSize   = 1200
	burstChunks = 20
	fileChunks  = 200
	serialShift = 32
	// firstTimeout is TCP's least, and doubles as that does.
	firstTimeout = 200 * time.Millisecond
)

// pull is a peer's download.
type pull struct {
	from         netip.Addr // invalid if it has none
	have, wanted uint32     // chunks: without a gap, and once the burst has come
	serial       uint64
	newest       uint64
	timeout      time.Duration
	retry        *timer.Timer
	ended        mono.Time
}

func (p *pull) pending() bool { return p.from.IsValid() && p.ended == 0 }

func (a *application) ask(now mono.Time) {
	a.pull.timeout = firstTimeout
	a.askAgain(now)
}

func (a *application) askAgain(now mono.Time) {
	p := &a.pull
	if !p.pending() {
		return
	}
	p.serial, p.wanted = p.serial+1, p.have+burstChunks
	request := body(a.addr, p.serial<<serialShift|uint64(p.have), pingSize)
	a.outbox = append(a.outbox, packettest.UDP(netip.AddrPortFrom(a.addr, filePort), netip.AddrPortFrom(p.from, filePort), request))
	p.retry.Set(now.Add(p.timeout))
	p.timeout *= 2
}

func (a *application) takeChunk(payload []byte, now mono.Time) {
	p := &a.pull
	number, ok := numberOf(payload, a.addr, chunkSize)
	switch {
	case !ok:
		a.wrong.damaged++
	case number <= p.newest:
		a.wrong.late++
	case uint32(number) != p.have:
		p.newest = number
	default:
		p.newest, p.have = number, p.have+1
		switch p.have {
		case fileChunks:
			p.ended = now
		case p.wanted:
			a.ask(now)
		}
	}
}

// serveFile answers requests until c is closed. The kernel must cut what c sends into chunks.
func serveFile(c *net.UDPConn) {
	for request, burst := make([]byte, 2*pingSize), []byte(nil); ; burst = burst[:0] {
		n, from, err := c.ReadFromUDPAddrPort(request)
		if err != nil {
			return
		}
		peer := from.Addr().Unmap()
		if first, ok := numberOf(request[:n], peer, pingSize); ok {
			for i := range uint64(burstChunks) {
				burst = append(burst, body(peer, first+i, chunkSize)...)
			}
			_, _ = c.WriteToUDPAddrPort(burst, from) // the peer asks again
		}
	}
}
