package hostmap

import (
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// Messenger sends the messages that several machines need, and counts and logs. No machine decides anything by it.
type Messenger struct {
	plane *plane.Plane
	Count Counters
	Log   *slog.Logger
	// LogLimit paces the log lines that a stranger can cause.
	LogLimit *rate.Limiter
	lastTime uint64
}

// NewMessenger returns one that has counted nothing.
func NewMessenger(p *plane.Plane, log *slog.Logger) *Messenger {
	return &Messenger{plane: p, Log: log, LogLimit: rate.NewLimiter(1, 10)}
}

// NextTime is a handshake's Time field. It rises even when the clock steps back.
func (m *Messenger) NextTime(wall time.Time) uint64 {
	m.lastTime = max(m.lastTime+1, uint64(max(0, wall.UnixNano())))
	return m.lastTime
}

// Refuse counts a handshake message that was turned away, and now and then says why.
func (m *Messenger) Refuse(from plane.Path, err error, now mono.Time) {
	m.Count.Refused++
	if errors.Is(err, pki.ErrBlocklisted) {
		m.Count.Blocklisted++
	}
	if Allow(m.LogLimit, now) {
		m.Log.Info("Refused a handshake", "from", Describe(from), "error", err, "total", m.Count.Refused)
	}
}

// Handshake sends a handshake message of either number.
func (m *Messenger) Handshake(to plane.Path, h wire.Header, body []byte, now mono.Time) {
	m.Count.Tx.Handshake++
	m.plane.SendRaw(to, append(h.Append(make([]byte, 0, wire.HeaderLen+len(body))), body...), now)
}

// Rehandshake sends a message 1 that may end a tunnel at its peer, behind the data that is sealed for that tunnel.
func (m *Messenger) Rehandshake(t *Tunnel, to plane.Path, body []byte, now mono.Time) {
	m.Count.Tx.Handshake++
	t.Nebula().SendRawBehind(to, append(wire.Header{Counter: 1}.Append(nil), body...), now)
}

// RecvError says that this host lacks an index.
func (m *Messenger) RecvError(to plane.Path, index wire.Index, now mono.Time) {
	m.RetryAfter(to, index, 0, now)
}

// RetryAfter is a RecvError for a Laneway's message 1, which names a wait before the next copy.
func (m *Messenger) RetryAfter(to plane.Path, index wire.Index, wait time.Duration, now mono.Time) {
	m.Count.Tx.RecvError++
	m.plane.SendRaw(to, wire.Header{Type: wire.TypeRecvError, Index: index, Counter: uint64(wait.Microseconds())}.Append(nil), now)
}

// Test sends a test request by whichever way works. It is empty, because older
// Nebula releases crash on a long one.
func (m *Messenger) Test(t *Tunnel, now mono.Time) {
	m.Count.Tx.TestRequest++
	t.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, now)
}

// TestOn is Test on a given path.
func (m *Messenger) TestOn(t *Tunnel, to plane.Path, now mono.Time) {
	m.Count.Tx.TestRequest++
	t.SendOn(to, wire.TypeTest, wire.SubtypeTestRequest, nil, now)
}

// Describe names the far end of a path, for a log or a status.
func Describe(p plane.Path) string {
	if p.Relay != nil {
		return "a relay"
	}
	if p.Carrier == underlay.DialledTCP {
		return "TCP"
	} else if p.OverTCP() {
		return "TCP " + p.Addr.String()
	}
	return p.Addr.String()
}

// Close tells the peer that a tunnel is ending.
func (m *Messenger) Close(t *Tunnel, now mono.Time) {
	m.Count.Tx.Close++
	t.SendAlong(t.Guide().Tunnel, wire.TypeClose, 0, nil, now)
}
