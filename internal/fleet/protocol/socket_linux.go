package protocol

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// segmentSize gets both directions through a path that silently drops long packets. Linux's own search for the MTU starts there, but is off by default.
const segmentSize = 1024

func (d *Dialer) setOptions(_, _ string, c syscall.RawConn) (err error) {
	closed := c.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTime.Milliseconds()))
		if err == nil {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize)
		}
	})
	return errors.Join(closed, err, d.setMark("", "", c))
}

func (d *Dialer) setMark(_, _ string, c syscall.RawConn) (err error) {
	if d.Mark == 0 { // as any other takes a privilege
		return nil
	}
	closed := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, int(d.Mark)) })
	return errors.Join(closed, err)
}
