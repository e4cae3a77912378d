package tcp

import (
	"container/list"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"laneway/internal/plane"
	"laneway/internal/underlay"
)

const (
	// A connection is closed after strangerTime, or once maxStrangers have come after it, unless its session has been proved.
	strangerTime = 5 * time.Second
	maxStrangers = 1024
	maxRequest   = 8 << 10
	// maxSessions bounds those that have been accepted.
	maxSessions = 16384
	// sessionLinger is how long one keeps its path with no connection.
	sessionLinger = 10 * time.Second
)

// listener accepts connections. They outlast it.
type listener struct {
	carrier *Carrier
	addr    string
	socket  net.Listener
	server  *http.Server

	mu        sync.Mutex
	strangers list.List // of *stranger, oldest first
}

// stranger is a connection that is yet to be judged.
type stranger struct {
	conn    net.Conn
	came    time.Time
	session *session // nil until it has named one. listener.mu guards it
}

type strangerKey struct{}

// Listen accepts connections at addr, or none if that is empty.
func (c *Carrier) Listen(addr string) error {
	if c.listener != nil && c.listener.addr == addr {
		return nil
	}
	if c.StopListening(); addr == "" {
		return nil
	}
	certificate, err := selfSigned()
	if err != nil {
		return err
	}
	config := net.ListenConfig{Control: c.setOptions}
	config.SetMultipathTCP(false)
	socket, err := config.Listen(c.ctx, "tcp", addr)
	if err != nil {
		return fmt.Errorf("relay.tcp_listen: %w", err)
	}
	l := &listener{carrier: c, addr: addr, socket: socket}
	routes := http.NewServeMux()
	routes.Handle("GET "+urlPath, l)
	l.server = &http.Server{Handler: routes, ConnContext: l.watch, MaxHeaderBytes: maxRequest, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	c.listener = l
	c.running.Go(func() {
		_ = l.server.Serve(tls.NewListener(gatheringListener{socket}, &tls.Config{Certificates: certificate}))
	}) // until it is closed
	return nil
}

// StopListening frees the port.
func (c *Carrier) StopListening() {
	if c.listener != nil {
		_, _ = c.listener.server.Close(), c.listener.socket.Close() // the server may not have the socket yet
		c.listener = nil
	}
}

func selfSigned() ([]tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{DNSNames: []string{"laneway.invalid"}, NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(10, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, err
}

// watch takes each connection as it is accepted.
func (l *listener) watch(ctx context.Context, conn net.Conn) context.Context {
	s := &stranger{conn: conn.(*tls.Conn).NetConn(), came: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.strangers.Len() == maxStrangers {
		l.judge(l.strangers.Front())
	}
	place := l.strangers.PushBack(s)
	time.AfterFunc(strangerTime, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.judge(place)
	})
	return context.WithValue(ctx, strangerKey{}, s)
}

// judge is called with mu held, and may be called again.
func (l *listener) judge(place *list.Element) {
	if s := l.strangers.Remove(place).(*stranger); s.session == nil || s.session.proved.Get() == 0 {
		_ = s.conn.Close()
	}
}

func (l *listener) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id, idErr := hex.DecodeString(r.Header.Get(sessionHeader))
	number, pipeErr := strconv.ParseUint(r.Header.Get(pipeHeader), 10, 8)
	if idErr != nil || len(id) != len(sessionID{}) || pipeErr != nil || number >= pipes || !websocket.IsWebSocketUpgrade(r) {
		http.Error(w, "laneway: this is for the tunnels of hosts that have no UDP", http.StatusBadRequest)
		return
	}
	c := l.carrier
	s := c.join(sessionID(id), netip.MustParseAddrPort(r.RemoteAddr))
	if s == nil {
		http.Error(w, "laneway: too many sessions", http.StatusServiceUnavailable)
		return
	}
	defer c.leave(s)
	ws, err := (&websocket.Upgrader{}).Upgrade(w, r, nil)
	if err != nil { // which it has answered
		return
	}
	caller := r.Context().Value(strangerKey{}).(*stranger)
	l.mu.Lock()
	caller.session = s
	l.mu.Unlock()
	_ = s.pipes[number].carry(ws, caller.came) // the dialler tries again, and logs
}

// join returns the session for one more connection, or nil if there is no room.
// A new one's path has the connection's source, with the next port that no other's has.
func (c *Carrier) join(id sessionID, from netip.AddrPort) *session {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil || c.accepted[id] == nil && len(c.accepted) == maxSessions {
		return nil
	}
	if c.accepted[id] == nil {
		for from = netip.AddrPortFrom(from.Addr().Unmap().WithZone(""), from.Port()); c.sessions[from] != nil; {
			from = netip.AddrPortFrom(from.Addr(), from.Port()%math.MaxUint16+1)
		}
		c.sessions[from] = c.newSession(id, plane.Path{Carrier: underlay.AcceptedTCP, Addr: from})
		c.accepted[id] = c.sessions[from]
	}
	c.running.Add(1)
	c.accepted[id].connections++
	return c.accepted[id]
}

func (c *Carrier) leave(s *session) {
	defer c.running.Done()
	linger := sessionLinger
	if s.proved.Get() == 0 {
		linger = 0
	}
	time.AfterFunc(linger, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if s.connections--; s.connections == 0 {
			delete(c.sessions, s.path.Addr)
			delete(c.accepted, s.id)
		}
	})
}
