package pump

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Bell gives a descriptor to a Queue or Socket that is in memory. The lock of what it stands for must guard it.
type Bell struct {
	event int
	rung  bool // event is readable
}

// NewBell returns one that is silent.
func NewBell() (Bell, error) {
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		err = fmt.Errorf("create an event: %w", err)
	}
	return Bell{event: event}, err
}

// FD needs no lock.
func (b *Bell) FD() int { return b.event }

// Set makes FD readable or not. Only a change costs a system call, which cannot fail.
func (b *Bell) Set(rung bool) {
	if b.rung == rung {
		return
	}
	call, one := uintptr(unix.SYS_READ), uint64(1)
	if b.rung = rung; rung {
		call = unix.SYS_WRITE
	}
	_, _, _ = unix.RawSyscall(call, uintptr(b.event), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// Close must follow the last Set.
func (b *Bell) Close() error { return unix.Close(b.event) }
