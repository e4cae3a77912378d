package tcp

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

func (p *pipe) attachNew() *conn {
	c := &conn{end: func(error) {}, patience: stallTime}
	p.attach(c)
	return c
}

func always(lag time.Duration, _ mono.Time) time.Duration { return lag }

// runLen is that of a run of addByte's.
const runLen = wire.RunHeaderLen + 1

func (p *pipe) addByte(b byte, now mono.Time) { p.add(0, []plane.GSOBatch{{Data: []byte{b}}}, now) }

func (p *pipe) takeBytes(c *conn) (taken string) {
	if message := p.take(c); message != nil {
		for run := range slices.Chunk((*message)[countLen:], runLen) {
			taken += string(run[wire.RunHeaderLen:])
		}
	}
	return taken
}

func TestWhatWasNotConfirmedGoesFirstOnTheNextConnection(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(*pipe, *conn)
		want string
	}{
		"replaced":         {func(*pipe, *conn) {}, "bcd"},
		"ended":            {(*pipe).detach, "bcd"},
		"ended long since": {func(p *pipe, c *conn) { p.detach(c); p.heldUntil.Set(mono.Now() - 1) }, "d"},
	} {
		p := new(pipe)
		old := p.attachNew()
		for _, b := range []byte("abc") {
			p.addByte(b, mono.Now())
			p.take(old)
		}
		p.confirm(old, runLen, mono.Now(), always)
		if c.end(p, old); p.heldUntil.Get() > mono.Now() {
			p.heldUntil.Set(mono.Now().Add(time.Hour)) // however slowly this runs
		}
		p.addByte('d', mono.Now())
		next := p.attachNew()
		p.confirm(old, 3*runLen, mono.Now(), always)
		if stale, got := p.takeBytes(old), p.takeBytes(next); got != c.want || stale != "" {
			t.Errorf("%s: the next took %q, and the old one %q", name, got, stale)
		}
	}
}

func TestOnlyAFirstPartWithNoHoleIsKept(t *testing.T) {
	var u unconfirmed
	for _, size := range []int{10, maxKeptMessage + 1, 20} {
		u.add(make([]byte, size), 1)
	}
	if len(u.runs) != 10 {
		t.Errorf("%d bytes are kept, across a hole", len(u.runs))
	}
	u.confirm(1<<63, 1)
	for range 100 {
		u.add(make([]byte, maxKeptMessage), 1)
	}
	if len(u.runs) != maxKept {
		t.Errorf("%d bytes are kept", len(u.runs))
	}
}

func TestALinkThatAlwaysLagsIsSoonLeftInPeace(t *testing.T) {
	p, now, ended := new(pipe), mono.Now(), 0
	lagOnce := func() {
		c := p.attachNew()
		p.kept.add(make([]byte, runLen), now)
		if now = now.Add(3 * stallTime); p.confirm(c, runLen, now, always) {
			ended++
		}
	}
	for range 20 {
		lagOnce()
	}
	if ended != 2 {
		t.Errorf("%d connections were ended, want those allowed one and two times the patience", ended)
	}
	now = now.Add(lagMemory)
	if lagOnce(); ended != 3 {
		t.Error("a lag after a calm did not end the connection")
	}
}

func TestADialGetsPastAnAddressThatNeverAnswersTLS(t *testing.T) {
	_, host, addr := newPair(t)
	mute := must(net.Listen("tcp", "127.0.0.1:0"))
	defer mute.Close()
	remotes := []config.HostPort{must(config.ParseHostPort(mute.Addr().String())), must(config.ParseHostPort(addr))}
	host.SetRemotes(&config.Config{Relay: config.Relay{TCPRemotes: map[netip.Addr][]config.HostPort{toHub.Addr.Addr(): remotes}}})
	won := host.sessionOn(toHub).race()
	if won.err != nil || won.remote != remotes[1] {
		t.Fatalf("%v won: %v", won.remote, won.err)
	}
	_ = won.conn.Close()
}
