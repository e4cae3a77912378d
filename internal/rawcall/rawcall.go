// Package rawcall makes system calls that never block, without telling Go's runtime.
//
// An ordinary call wakes the runtime's monitor thread, which then naps for 20 µs at a time, some sixty times, unless all goroutines
// are idle sooner. On a host that mostly sleeps that costs more than the call. A raw call that did block would hold up every
// collection, and so the data path. See journal/night-cpu.md.
package rawcall

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

func result(n, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Read is read(2). Like the others, it fails with a bare unix.Errno.
func Read(fd int, b []byte) (int, error) {
	return result(unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))))
}

// Write is write(2).
func Write(fd int, b []byte) (int, error) {
	return result(unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))))
}

// Poll finds which descriptors are ready now.
func Poll(fds []unix.PollFd) error {
	var noWait unix.Timespec
	_, err := result(unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(fds))), uintptr(len(fds)), uintptr(unsafe.Pointer(&noWait)), 0, 0, 0))
	return err
}

// SetOption is setsockopt(2) for an integer.
func SetOption(fd, level, option, value int) error {
	v := int32(value)
	_, err := result(unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), uintptr(level), uintptr(option), uintptr(unsafe.Pointer(&v)), unsafe.Sizeof(v), 0))
	return err
}

// ReadFile returns as much as fits into b of one of the kernel's own short files.
func ReadFile(name string, b []byte) ([]byte, error) {
	path, err := unix.BytePtrFromString(name)
	if err != nil {
		return nil, err
	}
	here := unix.AT_FDCWD
	fd, err := result(unix.RawSyscall(unix.SYS_OPENAT, uintptr(here), uintptr(unsafe.Pointer(path)), unix.O_RDONLY|unix.O_CLOEXEC))
	if err != nil {
		return nil, err
	}
	n, err := Read(fd, b)
	Close(fd)
	return b[:n], err
}

// Close is close(2), for a descriptor to which nothing was written.
func Close(fd int) { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) }

// Connect6 is connect(2) for an IPv6 datagram socket.
func Connect6(fd int, to netip.AddrPort) error {
	name := unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Addr().As16()}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&name.Port))[:], to.Port())
	_, err := result(unix.RawSyscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&name)), unsafe.Sizeof(name)))
	return err
}
