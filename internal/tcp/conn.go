package tcp

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

const (
	writeTime = 10 * time.Second
	// idleTime ends a pipe that its dialler has no use for. A tunnel is tested more often. Its peer waits twice as long.
	idleTime = 30 * time.Second
	// unsent is the most that waits in the kernel, where it can be neither seen nor dropped.
	unsent = 128 << 10
	// Until its session is proved, a connection may bring runs of up to strangerLength bytes. Others are dropped.
	strangerLength = 4 << 10
)

var (
	errReplaced = errors.New("the peer has connected again")
	errSuspect  = errors.New("another connection has stalled")
	errLags     = errors.New("it is too slow")
	errStopped  = errors.New("this host has stopped")
	errIdle     = errors.New("it is idle")
)

// conn is one WebSocket.
type conn struct {
	*pipe
	ws  *websocket.Conn
	raw *gathering
	ctx context.Context
	end context.CancelCauseFunc
	// patience is stallTime, and how long it took to make from begun, which is a few round trips.
	begun    time.Time
	patience time.Duration
	// watch runs checkStall, and watched says that it is set.
	watch   *time.Timer
	watched atomic.Bool
	// writing and delivering say that it waits for the socket, and for its inbox.
	writing, delivering atomic.Bool
	// owed says that a run has been read since the last write.
	owed atomic.Bool
	// asked is when runs were first written since it last heard anything.
	asked, heard mono.Instant
	// count is of the bytes of the runs that have been read.
	count atomic.Uint64
	path  pathState
}

// carry runs ws as the pipe's connection until it ends, and returns why.
func (p *pipe) carry(ws *websocket.Conn, begun time.Time) error {
	c := &conn{pipe: p, ws: ws, raw: ws.NetConn().(*tls.Conn).NetConn().(*gathering), begun: begun, patience: p.session.carrier.stall + time.Since(begun)}
	c.watch = time.AfterFunc(math.MaxInt64, c.checkStall)
	defer c.watch.Stop()
	c.ctx, c.end = context.WithCancelCause(p.session.carrier.ctx)
	c.heard.Set(mono.Now())
	p.attach(c)
	var both sync.WaitGroup
	both.Go(func() { c.end(c.read()) })
	both.Go(func() { c.end(c.write()) })
	<-c.ctx.Done()
	_ = c.raw.Close() // TLS would wait to say so
	both.Wait()
	p.detach(c)
	err := context.Cause(c.ctx)
	p.session.carrier.log.Debug("A connection by TCP ended", "addr", p.session.path.Addr, "pipe", p.number, "after", time.Since(begun), "patience", c.patience, "error", err)
	// What stalls one, as a NAT that forgets, mostly stalls all. Traffic would find each out in turn.
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
		p.session.endUnheard(max(c.asked.Get(), c.heard.Get()).Add(answerTime), errSuspect)
	}
	return err
}

func (c *conn) write() error {
	answer, idle := time.NewTimer(answerTime), time.NewTicker(idleTime/4)
	defer idle.Stop()
	for answerSet := true; ; {
		var err error
		if queued := c.take(c); queued != nil {
			err = c.send(*queued)
			release(queued)
		}
		if err != nil {
			return err
		}
		if c.owed.Load() && !answerSet {
			answerSet = true
			answer.Reset(answerTime)
		}
		select {
		case <-c.wake:
		case <-answer.C:
			if answerSet = false; c.owed.Load() {
				err = c.send(make([]byte, countLen))
			}
		case <-idle.C:
			if c.isIdle(mono.Now()) {
				err = errIdle
			}
		case <-c.ctx.Done():
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (p *pipe) isIdle(now mono.Time) bool {
	if p.session.dialled() {
		return now.Sub(p.used.Get()) > idleTime
	}
	return now.Sub(p.session.proved.Get()) > 2*idleTime
}

func (c *conn) send(message []byte) error {
	c.owed.Store(false)
	binary.BigEndian.PutUint64(message, c.count.Load())
	_ = c.ws.SetWriteDeadline(time.Now().Add(writeTime)) // it only stores that
	c.writing.Store(true)
	defer c.writing.Store(false)
	c.await(len(message) > countLen)
	return c.raw.gather(func() error { return c.ws.WriteMessage(websocket.BinaryMessage, message) })
}

func (c *conn) read() error {
	for count := make([]byte, countLen); ; {
		_, message, err := c.ws.NextReader()
		if err == nil {
			_, err = io.ReadFull(message, count)
		}
		if err != nil {
			return err
		}
		if c.confirm(c, binary.BigEndian.Uint64(count), mono.Now(), c.blame) {
			c.abort(errLags)
			return errLags
		}
		for err == nil {
			c.heard.Set(mono.Now())
			err = c.readRun(message)
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
	}
}

// readRun returns io.EOF at the end of the message.
func (c *conn) readRun(message io.Reader) error {
	var header [wire.RunHeaderLen]byte
	if _, err := io.ReadFull(message, header[:]); err != nil {
		return err
	}
	h, s := wire.ParseRunHeader(header), c.session
	if !s.dialled() && s.proved.Get() == 0 && h.Length > strangerLength {
		_, err := io.CopyN(io.Discard, message, int64(h.Length))
		c.counted(h)
		return err
	}
	data := runs.Get().(*[udp.SlotSize]byte)[:h.Length]
	if _, err := io.ReadFull(message, data); err != nil {
		return err
	}
	c.counted(h)
	now := mono.Now()
	s.pipes[pipeOf(h.Channel)].use(now)
	c.delivering.Store(true)
	defer c.delivering.Store(false)
	c.inbox.add(c.ctx, udp.Message{Data: data, Segment: int(h.Segment), From: s.path.Addr, Carrier: s.path.Carrier, Channel: h.Channel, Stamp: now})
	return nil
}

// counted follows the reading of a run.
func (c *conn) counted(h wire.RunHeader) {
	c.count.Add(wire.RunHeaderLen + uint64(h.Length))
	if !c.owed.Swap(true) {
		c.signal()
	}
}

// setOptions is for the sockets of either end. An accepted one has its listener's.
func (c *Carrier) setOptions(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsent) // it only tunes
		if mark := c.mark.Load(); mark != 0 {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, int(mark))
		}
	})
	return errors.Join(closed, err)
}
