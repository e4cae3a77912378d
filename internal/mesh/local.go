package mesh

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/config"
	"laneway/internal/handshake"
	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

// local is this host as every machine in the package sees it: its settings,
// its clocks and its way to the wire. It knows no peer.
type local struct {
	cfg   *config.Config
	id    *pki.Identity
	host  *handshake.Host
	plane *plane.Plane
	ports []uint16
	links *uplink.Set
	stock bool

	wall    func() time.Time
	rand    *rand.Rand
	entropy io.Reader
	timers  timer.Queue
	log     *slog.Logger
	count   Counters

	// complaints paces the log lines that a stranger can cause.
	complaints *rate.Limiter
	lastTime   uint64
	budget     path.Budget
}

// nextTime is a handshake's Time field. It rises even when the clock steps back.
func (l *local) nextTime() uint64 {
	l.lastTime = max(l.lastTime+1, uint64(max(0, l.wall().UnixNano())))
	return l.lastTime
}

// jitter shortens d by up to a quarter, so that hosts that start together drift apart.
func (l *local) jitter(d time.Duration) time.Duration {
	return d - time.Duration(l.rand.Int64N(int64(d)/4+1))
}

// freeIndex draws an index that free accepts.
func (l *local) freeIndex(free func(wire.Index) bool) wire.Index {
	for {
		if index := wire.Index(l.rand.Uint32()); index != 0 && free(index) {
			return index
		}
	}
}

// refuse counts a handshake message that was turned away, and now and then says why.
func (l *local) refuse(from plane.Path, err error, now mono.Time) {
	l.count.Refused++
	if allow(l.complaints, now) {
		l.log.Info("Refused a handshake", "from", describe(from), "error", err, "total", l.count.Refused)
	}
}

func (l *local) sendHandshake(to plane.Path, h wire.Header, body []byte, now mono.Time) {
	l.count.Tx.Handshake++
	l.plane.SendRaw(to, append(h.Append(make([]byte, 0, wire.HeaderLen+len(body))), body...), now)
}

// test sends a test request by whichever way works. It is empty, because older
// Nebula releases crash on a long one.
func (l *local) test(t *tunnel, now mono.Time) {
	l.count.Tx.TestRequest++
	if watch := t.watched.watch; watch != nil {
		watch.Asked(now)
	}
	t.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, now)
}

func (l *local) testOn(t *tunnel, to plane.Path, now mono.Time) {
	l.count.Tx.TestRequest++
	t.SendOn(to, wire.TypeTest, wire.SubtypeTestRequest, nil, now)
}

// onGrid puts a routine timer off a little, so that many tunnels share one wake-up.
func onGrid(at mono.Time) mono.Time {
	const grid = mono.Time(500 * time.Millisecond)
	return at - at%grid + grid
}

func allow(limiter *rate.Limiter, now mono.Time) bool {
	return limiter.AllowN(time.Unix(0, int64(now)), 1)
}

func describe(p plane.Path) string {
	if p.Relay != nil {
		return "a relay"
	}
	return p.Addr.String()
}
