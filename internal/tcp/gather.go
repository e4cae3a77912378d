package tcp

import (
	"bufio"
	"cmp"
	"net"
	"sync"
)

var gatherers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// gathering lies below TLS, which would make a system call and a packet for each record of 16 kB.
type gathering struct {
	net.Conn
	mu     sync.Mutex    // as TLS and the WebSocket also write while they read
	buffer *bufio.Writer // nil but during gather
}

func (g *gathering) Write(b []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.buffer == nil {
		return g.Conn.Write(b)
	}
	return g.buffer.Write(b)
}

// gather joins the writes that are made during a call.
func (g *gathering) gather(write func() error) error {
	buffer := gatherers.Get().(*bufio.Writer)
	defer gatherers.Put(buffer)
	buffer.Reset(g.Conn)
	g.mu.Lock()
	g.buffer = buffer
	g.mu.Unlock()
	err := write()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.buffer = nil
	return cmp.Or(err, buffer.Flush())
}

// gatheringListener accepts gathering connections.
type gatheringListener struct{ net.Listener }

func (l gatheringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &gathering{Conn: conn}, err
}
