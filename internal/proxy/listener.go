package proxy

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// maxConnections bounds the TCP connections of one listener. More wait in its backlog.
	maxConnections = 4096
	// acceptPause follows a failure to accept, as for want of descriptors.
	acceptPause = 50 * time.Millisecond
)

// serve handles each connection on a goroutine of its own, until the listener is closed.
func serve[C net.Conn](s *Server, accept func() (C, error), handle func(C)) {
	places := make(chan struct{}, maxConnections)
	s.running.Go(func() {
		for {
			places <- struct{}{}
			c, err := accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				s.log.Warn("Cannot accept a connection", "error", err)
				time.Sleep(acceptPause)
				<-places
			default:
				s.running.Go(func() { handle(c); <-places })
			}
		}
	})
}

// limitedListener is serve's bound for net/http. Unlike netutil's, its connections show their net.TCPConn.
type limitedListener struct {
	*net.TCPListener
	places chan struct{}
}

// placed has a place of a limitedListener until it is closed.
type placed struct {
	*net.TCPConn
	leave func()
}

func (l limitedListener) Accept() (net.Conn, error) {
	l.places <- struct{}{}
	leave := sync.OnceFunc(func() { <-l.places })
	c, err := l.AcceptTCP()
	if err != nil {
		leave()
		return nil, err
	}
	return &placed{c, leave}, nil
}

func (p *placed) Close() error {
	p.leave()
	return p.TCPConn.Close()
}
