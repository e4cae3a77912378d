package tun

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/offload"
)

// tunnelOffloads is TUN_F_UDP_TUNNEL_GSO and TUN_F_UDP_TUNNEL_GSO_CSUM, of Linux 6.17. They need the long virtio header, which a Queue hides.
const tunnelOffloads = 0x080 | 0x100

func (d *Device) setHeaderLen(long bool) error {
	size := HeaderLen
	if long {
		size = offload.LongHeaderLen
	}
	return unix.IoctlSetPointerInt(d.queues[0].fd, unix.TUNSETVNETHDRSZ, size)
}

// learnHeaderLen must come before any queue is used.
func (d *Device) learnHeaderLen() {
	size, _ := unix.IoctlGetUint32(d.queues[0].fd, unix.TUNGETVNETHDRSZ) // where this is refused, it cannot have been set
	for _, q := range d.queues {
		q.long = size == offload.LongHeaderLen
	}
}

// noExtension follows the usual header in a write.
var noExtension offload.Extension

func iovec(b []byte) (v unix.Iovec) {
	v.Base = unsafe.SliceData(b)
	v.SetLen(len(b))
	return v
}

func (q *Queue) readLong(buf []byte) (n int, err error) {
	iovecs := [...]unix.Iovec{iovec(buf[:HeaderLen]), iovec(q.extension[:]), iovec(buf[HeaderLen:])}
	size, _, errno := unix.RawSyscall(unix.SYS_READV, uintptr(q.fd), uintptr(unsafe.Pointer(&iovecs)), uintptr(len(iovecs)))
	if errno == unix.EAGAIN {
		return 0, nil
	} else if errno != 0 {
		return 0, errno
	}
	q.extension.Fold(buf)
	return int(size) - len(q.extension), nil
}
