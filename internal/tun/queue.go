package tun

import (
	"unsafe"

	"laneway/internal/offload"

	"golang.org/x/sys/unix"
)

const (
	// HeaderLen is the size of the virtio-net header before every packet.
	HeaderLen = offload.HeaderLen
	// MaxRead is the most that one Read returns, header included.
	MaxRead = HeaderLen + 64<<10
	// MaxParts is the most pieces that one Write gathers.
	MaxParts = 130
)

// Queue is one of the device's descriptors.
type Queue struct {
	fd int
	// long says that the device has the long header. extension is the rest of the last one read.
	long      bool
	extension offload.Extension
}

// FD returns the descriptor, for polling.
func (q *Queue) FD() int { return q.fd }

// Read takes one packet, behind its header, into buf, which should hold MaxRead
// bytes. It never blocks: n is 0 when nothing waits. Errors are bare unix.Errno
// values; unix.EBADFD means that the device was deleted.
func (q *Queue) Read(buf []byte) (n int, err error) {
	if q.long {
		return q.readLong(buf)
	}
	size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(q.fd),
		uintptr(unsafe.Pointer(unsafe.SliceData(buf))), uintptr(len(buf)))
	if errno == unix.EAGAIN {
		return 0, nil
	} else if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// Write gives the kernel one packet, gathered from 1 to MaxParts parts, of which
// the first starts with the header. Any thread may call it on any queue. The
// kernel runs its receive path inside the call, so of two writes, the one that
// returned before the other began is delivered first. A forwarded packet's transmit ring
// goes by the queue, so a flow must keep to one.
//
// Errors are bare unix.Errno values. unix.EINVAL means a malformed packet or
// header, and unix.EIO that the device is down.
func (q *Queue) Write(parts [][]byte) error {
	var errno unix.Errno
	if len(parts) == 1 && !q.long {
		_, _, errno = unix.RawSyscall(unix.SYS_WRITE, uintptr(q.fd),
			uintptr(unsafe.Pointer(unsafe.SliceData(parts[0]))), uintptr(len(parts[0])))
	} else {
		errno = q.gather(parts)
	}
	if errno != 0 {
		return errno
	}
	return nil
}

func (q *Queue) gather(parts [][]byte) unix.Errno {
	if len(parts) == 0 || len(parts) > MaxParts {
		return unix.EINVAL
	}
	var room [MaxParts + 2]unix.Iovec
	iovecs := append(room[:0], iovec(parts[0]))
	if q.long {
		iovecs = append(room[:0], iovec(parts[0][:HeaderLen]), iovec(noExtension[:]), iovec(parts[0][HeaderLen:]))
	}
	for _, part := range parts[1:] {
		iovecs = append(iovecs, iovec(part))
	}
	_, _, errno := unix.RawSyscall(unix.SYS_WRITEV, uintptr(q.fd), uintptr(unsafe.Pointer(&room)), uintptr(len(iovecs)))
	return errno
}

func (q *Queue) close() error {
	fd := q.fd
	if fd < 0 {
		return nil
	}
	q.fd = -1
	return unix.Close(fd)
}
