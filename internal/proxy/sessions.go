package proxy

import (
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	maxDatagram = 1 << 16
	// maxSessions bounds those of one port or association. The one that was used longest ago makes room.
	maxSessions = 256
	// sessionLife is how long one lasts with no datagram either way (RFC 4787).
	sessionLife = 2 * time.Minute
)

// sessions is the table of a NAT for UDP. One goroutine at a time may call its methods.
type sessions struct {
	log     *slog.Logger
	mu      sync.Mutex
	open    map[string]*session
	readers sync.WaitGroup
}

type session struct {
	net.Conn
	sent time.Time // for the goroutine that sends
}

// send passes a datagram to the key's socket. If there is none it dials one, whose datagrams go to reply.
func (t *sessions) send(key string, datagram []byte, dial func() (net.Conn, error), reply func([]byte)) {
	t.mu.Lock()
	s := t.open[key]
	t.mu.Unlock()
	if s == nil {
		conn, err := dial()
		if err != nil {
			t.log.Info("Cannot pass a datagram on", "error", err)
			return
		}
		s = &session{Conn: conn}
		t.add(key, s)
		t.readers.Go(func() { s.read(reply); t.remove(key, s) })
	}
	s.sent = time.Now()
	_ = s.SetReadDeadline(s.sent.Add(sessionLife))
	_, _ = s.Write(datagram) // it may be lost, as anywhere on its way
}

func (s *session) read(reply func([]byte)) {
	for buf := make([]byte, maxDatagram); ; {
		_ = s.SetReadDeadline(time.Now().Add(sessionLife))
		n, err := s.Read(buf)
		if err != nil {
			return
		}
		reply(buf[:n])
	}
}

func (t *sessions) add(key string, s *session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == nil {
		t.open = map[string]*session{}
	}
	if len(t.open) == maxSessions {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(t.open)), func(a, b string) int { return t.open[a].sent.Compare(t.open[b].sent) })
		_ = t.open[oldest].Close()
		delete(t.open, oldest)
	}
	t.open[key] = s
}

func (t *sessions) remove(key string, s *session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open[key] == s {
		_ = s.Close()
		delete(t.open, key)
	}
}

func (t *sessions) close() {
	t.mu.Lock()
	for _, s := range t.open {
		_ = s.Close()
	}
	clear(t.open)
	t.mu.Unlock()
	t.readers.Wait()
}
