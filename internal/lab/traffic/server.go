package traffic

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// request opens every connection to a Server.
type request struct {
	Kind requestKind
	Seed uint64
	Size int64
}

type requestKind uint8

const (
	pull requestKind = iota
	echo
	// These belong to a Session, and may follow each other.
	get
	put
	tell
)

// Server answers Pull, Zipf, Latency and a Session.
type Server struct {
	Addr netip.AddrPort

	stop context.CancelFunc
	wg   sync.WaitGroup
}

// Serve starts a server. Port 0 picks a free port, and an empty congestion
// control means the system's.
func Serve(at Endpoint, port uint16, congestion string) (*Server, error) {
	ln, err := at.listenTCP(port, congestion)
	if err != nil {
		return nil, fmt.Errorf("serve traffic: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = ln.Close() })
	s := &Server{Addr: ln.Addr().(*net.TCPAddr).AddrPort(), stop: stop}
	s.wg.Go(func() {
		for ctx.Err() == nil {
			if c, err := ln.AcceptTCP(); err == nil {
				s.wg.Go(func() { answer(ctx, c) })
			} else {
				time.Sleep(time.Millisecond) // out of descriptors, or closing
			}
		}
	})
	return s, nil
}

// Close ends the server and its connections.
func (s *Server) Close() {
	s.stop()
	s.wg.Wait()
}

// answer reports no errors: the client's record shows them.
func answer(ctx context.Context, c *net.TCPConn) {
	defer func() { _ = c.Close() }()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	var req request
	if binary.Read(c, binary.BigEndian, &req) != nil {
		return
	}
	switch req.Kind {
	case echo:
		_, _ = io.Copy(c, c)
	case pull:
		if s, err := detach(c); err == nil {
			defer s.close()
			defer s.interruptOn(ctx)()
			_, _ = sendStream(ctx, s, req.Seed, req.Size, 0)
		}
	default:
		for answerSession(c, req) == nil && binary.Read(c, binary.BigEndian, &req) == nil {
			continue
		}
	}
}

func (e Endpoint) ask(ctx context.Context, server netip.AddrPort, req request) (*net.TCPConn, error) {
	c, err := e.dialTCP(ctx, server, "")
	if err != nil {
		return nil, err
	}
	if err := binary.Write(c, binary.BigEndian, req); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

// Pull fetches and checks size bytes from a Server on a new connection. It
// gives up when ctx ends.
func Pull(ctx context.Context, client Endpoint, server netip.AddrPort, seed uint64, size int64) StreamResult {
	r, start := StreamResult{Sent: size}, time.Now()
	c, err := client.ask(ctx, server, request{Seed: seed, Size: size})
	var s socket
	if err == nil {
		s, err = detach(c)
	}
	if err == nil {
		defer s.close()
		defer s.interruptOn(ctx)()
		err = r.receive(s, seed, start)
	}
	r.Elapsed = time.Since(start)
	r.mark(r.Elapsed)
	if ctx.Err() != nil && r.Received < size {
		err = errAbandoned
	}
	r.Error = errorText(err)
	return r
}
