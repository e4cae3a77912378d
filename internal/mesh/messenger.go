package mesh

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// messenger sends the messages that several machines need, and counts and logs. No machine decides anything by it.
type messenger struct {
	plane *plane.Plane
	count Counters
	log   *slog.Logger
	// logLimit paces the log lines that a stranger can cause.
	logLimit *rate.Limiter
	lastTime uint64
}

// nextTime is a handshake's Time field. It rises even when the clock steps back.
func (m *messenger) nextTime(wall time.Time) uint64 {
	m.lastTime = max(m.lastTime+1, uint64(max(0, wall.UnixNano())))
	return m.lastTime
}

// refuse counts a handshake message that was turned away, and now and then says why.
func (m *messenger) refuse(from plane.Path, err error, now mono.Time) {
	m.count.Refused++
	if allow(m.logLimit, now) {
		m.log.Info("Refused a handshake", "from", describe(from), "error", err, "total", m.count.Refused)
	}
}

func (m *messenger) sendHandshake(to plane.Path, h wire.Header, body []byte, now mono.Time) {
	m.count.Tx.Handshake++
	m.plane.SendRaw(to, append(h.Append(make([]byte, 0, wire.HeaderLen+len(body))), body...), now)
}

func (m *messenger) recvError(to plane.Path, index wire.Index, now mono.Time) {
	m.count.Tx.RecvError++
	m.plane.SendRaw(to, wire.Header{Type: wire.TypeRecvError, Index: index}.Append(nil), now)
}

// test sends a test request by whichever way works. It is empty, because older
// Nebula releases crash on a long one.
func (m *messenger) test(t *tunnel, now mono.Time) {
	m.count.Tx.TestRequest++
	t.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, now)
}

func (m *messenger) testOn(t *tunnel, to plane.Path, now mono.Time) {
	m.count.Tx.TestRequest++
	t.SendOn(to, wire.TypeTest, wire.SubtypeTestRequest, nil, now)
}

func allow(limiter *rate.Limiter, now mono.Time) bool { return allowN(limiter, 1, now) }

func allowN(limiter *rate.Limiter, n int, now mono.Time) bool {
	return limiter.AllowN(time.Unix(0, int64(now)), n)
}

func describe(p plane.Path) string {
	if p.Relay != nil {
		return "a relay"
	}
	return p.Addr.String()
}

// close tells the peer that a tunnel is ending.
func (m *messenger) close(t *tunnel, now mono.Time) {
	m.count.Tx.Close++
	t.SendAlong(t.guide().Tunnel, wire.TypeClose, 0, nil, now)
}
