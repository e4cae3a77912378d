package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// A Stream is one end of a connection that is carried.
type Stream interface {
	io.ReadWriteCloser
	CloseWrite() error
	// Reset closes it so that its peer sees an error.
	Reset()
}

// kernelStream is reset unless it is closed, so even a daemon that is killed leaves no program with a short file and no error.
type kernelStream struct {
	*net.TCPConn
	// early was read with the request, and comes first.
	early []byte
}

func newKernelStream(c *net.TCPConn, early []byte) *kernelStream {
	_ = c.SetLinger(0) // it fails only once c is closed
	return &kernelStream{c, early}
}

func (k *kernelStream) Read(b []byte) (int, error) {
	if len(k.early) == 0 {
		return k.TCPConn.Read(b)
	}
	n := copy(b, k.early)
	k.early = k.early[n:]
	return n, nil
}

func (k *kernelStream) Reset() { _ = k.TCPConn.Close() }

func (k *kernelStream) Close() error {
	_ = k.SetLinger(-1)
	return k.TCPConn.Close()
}

// Join carries each one's bytes and end to the other, and closes both. If either fails, or the server closes, both are reset.
func (s *Server) Join(a, b Stream) {
	reset := sync.OnceFunc(func() { a.Reset(); b.Reset() })
	defer context.AfterFunc(s.ctx, reset)()
	carry := func(to, from Stream) {
		if pour(to, from) != nil {
			reset()
		}
	}
	var back sync.WaitGroup
	back.Go(func() { carry(a, b) })
	carry(b, a)
	back.Wait()
	_, _ = a.Close(), b.Close() // both have ended, or have been reset
}

// A direction reads into a buffer of smallBuffer bytes, and borrows a larger one while its reads would fill that.
// That is only a medium one while over manyBorrowers have one, as each waits with it.
const smallBuffer, manyBorrowers = 2 << 10, 128

var (
	mediumBuffers, largeBuffers = buffersOf(32 << 10), buffersOf(256 << 10)
	borrowers                   atomic.Int32
)

func buffersOf(size int) *sync.Pool {
	return &sync.Pool{New: func() any { return new(make([]byte, size)) }}
}

// passMuch is pass with a borrowed buffer.
func passMuch(to io.Writer, from io.Reader) (int, error) {
	pool := largeBuffers
	if borrowers.Add(1) > manyBorrowers {
		pool = mediumBuffers
	}
	defer borrowers.Add(-1)
	buf := pool.Get().(*[]byte)
	defer pool.Put(buf)
	return pass(to, from, *buf)
}

func pour(to, from Stream) error {
	small := make([]byte, smallBuffer)
	for {
		n, err := pass(to, from, small)
		for n >= smallBuffer && err == nil {
			n, err = passMuch(to, from)
		}
		if errors.Is(err, io.EOF) {
			return to.CloseWrite()
		} else if err != nil {
			return err
		}
	}
}

// pass makes one read, and writes what that gave.
func pass(to io.Writer, from io.Reader, buf []byte) (int, error) {
	n, err := from.Read(buf)
	if n > 0 {
		if _, err := to.Write(buf[:n]); err != nil {
			return n, err
		}
	}
	return n, err
}
