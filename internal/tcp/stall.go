package tcp

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

const (
	// A host that has read a run writes within answerTime, if only its count. A connection has stalled if it brings nothing after a write
	// for stallTime, and for as long as it took to make. That is if the kernel is resending too. Otherwise it has slowTime more,
	// as its peer may only be busy, and a crowd that connects again makes that worse. The fault may also be beyond a proxy.
	answerTime, stallTime, slowTime = 100 * time.Millisecond, 400 * time.Millisecond, 600 * time.Millisecond
	// lossyShare is one in how many segments a lossy path has had sent again, over each sampleTime.
	lossyShare, sampleTime = 10, 250 * time.Millisecond
)

// socket calls f, unless the connection is closed or goes inside a proxy's TLS.
func (c *conn) socket(f func(fd int)) {
	if socket, ok := c.raw.Conn.(syscall.Conn); ok {
		raw, _ := socket.SyscallConn() // it fails only for nil
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// kernel returns zeros if it cannot tell.
func (c *conn) kernel() (info unix.TCPInfo, unread int) {
	c.socket(func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
		unread, _ = unix.IoctlGetInt(fd, unix.SIOCINQ)
	})
	return info, unread
}

// abort ends it with a reset, as a FIN would wait behind what does not get through.
func (c *conn) abort(why error) {
	c.socket(func(fd int) { _ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) })
	c.end(why)
}

// await watches a write until it has ended and, if it has runs, until anything is read.
func (c *conn) await(hasRuns bool) {
	if hasRuns && c.asked.Get() <= c.heard.Get() {
		c.asked.Set(mono.Now())
	}
	if !c.watched.Swap(true) {
		c.watch.Reset(c.patience)
	}
}

// checkStall runs on c.watch.
func (c *conn) checkStall() {
	c.watched.Store(false)
	asked, heard := c.asked.Get(), c.heard.Get()
	if asked <= heard && !c.writing.Load() || c.ctx.Err() != nil {
		return
	}
	silence := mono.Now().Sub(max(asked, heard))
	info, unread := c.kernel()
	behind, resending := unread > 0 || c.delivering.Load(), info.Retransmits > 0 || info.Lost > 0
	if !behind && (silence >= c.patience+slowTime || silence >= c.patience && resending) {
		c.abort(os.ErrDeadlineExceeded)
	} else if !c.watched.Swap(true) {
		c.watch.Reset(max(c.patience-silence, answerTime))
	}
}

// pathState is what the kernel last showed of a connection's path. It is for the goroutine that reads.
type pathState struct {
	sampled          mono.Time
	segments, resent uint32
	lossySince       mono.Time // or 0
	// full says that the congestion window holds data back.
	full bool
}

func (p *pathState) sample(info *unix.TCPInfo, now mono.Time) {
	sent, resent := info.Data_segs_out-p.segments, info.Total_retrans-p.resent
	p.sampled, p.segments, p.resent = now, info.Data_segs_out, info.Total_retrans
	p.full = info.Notsent_bytes > 0 && info.Snd_wnd > 2*info.Unacked*info.Snd_mss
	if resent*lossyShare <= sent {
		p.lossySince = 0
	} else if p.lossySince == 0 {
		p.lossySince = now
	}
}

// share returns how long the path has held up a connection with that lag. A lane's window fills any path, so there only loss counts.
// The base's flows have no repair, so for them a lasting loss is as bad as a lag.
func (p *pathState) share(pipe int, lag time.Duration) time.Duration {
	switch base, lossy := pipe == 0, p.lossySince != 0; {
	case base && lossy:
		return max(lag, p.sampled.Sub(p.lossySince))
	case lossy || base && p.full:
		return lag
	}
	return 0
}

// blame returns the path's share of a lag.
func (c *conn) blame(lag time.Duration, now mono.Time) time.Duration {
	if now.Sub(c.path.sampled) >= sampleTime {
		info, _ := c.kernel()
		c.path.sample(&info, now)
	}
	return c.path.share(c.number, lag)
}
