package udp

import (
	"errors"
	"net/netip"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/affinity"
	"laneway/internal/mono"
	"laneway/internal/rawcall"
)

// Recent kernels choose a connected socket's transmit ring afresh whenever the socket is
// empty, and also when the choice is a second old, with datagrams still in the old ring.
// A send socket forestalls the latter: it renews the choice while it is empty, or failing
// that, from the CPU that chose last. Renewal also restores a route that IPv6 has let go.
const (
	renewIfEmpty = 500 * time.Millisecond
	renewAnyway  = 900 * time.Millisecond
	// msgProbe, with MSG_CONFIRM, makes a send look up its route and go no further.
	msgProbe = 0x10
)

var kernelReselects = sync.OnceValue(func() bool {
	text, err := os.ReadFile("/proc/sys/net/core/txq_reselection_ms")
	return err == nil && string(text) != "0\n"
})

// sendmmsg sends messages through the send socket's one ring. Its system calls are raw, as
// an ordinary one wakes the runtime's monitor, which costs a mostly idle host more than the send.
func (o *sendSocket) sendmmsg(messages []mmsghdr, how fragmenting, now mono.Time) (int, unix.Errno) {
	reselects, lost := kernelReselects(), false
	if reselects || o.ipv6 {
		switch cpu := int32(currentCPU()); {
		case cpu == o.cpu.Load():
		case !o.empty():
			lost = o.connected && !o.routeless.Load() && o.lostRoute()
		case reselects:
			o.cpu.Store(cpu)
		}
	}
	age := now.Sub(mono.Time(o.renewed.Load()))
	if lost || o.connected && age >= renewIfEmpty && (reselects && age >= renewAnyway || o.empty()) {
		return o.renewAndSend(messages, how, lost || reselects, now)
	}
	o.mu.RLock()
	if o.suits(how) {
		defer o.mu.RUnlock()
		return sendmmsg(o.fd, messages)
	}
	o.mu.RUnlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.adapt(how)
	return sendmmsg(o.fd, messages)
}

// lostRoute reports whether IPv6 has let go of the socket's route, and so of its ring. It does so when a rule changes or an address goes.
func (o *sendSocket) lostRoute() bool {
	if !o.ipv6 {
		return false
	}
	// A probe that names its destination drops a stale route as a send would, and keeps no other.
	var to sockaddr
	length := to.set(netip.AddrPortFrom(netip.IPv6Loopback(), discardPort), true)
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(o.fd), 0, 0, unix.MSG_CONFIRM|msgProbe, uintptr(unsafe.Pointer(&to)), uintptr(length))
	_, err := unix.GetsockoptInt(o.fd, unix.IPPROTO_IPV6, unix.IPV6_MTU)
	return errors.Is(err, unix.ENOTCONN)
}

// renewAndSend leaves the ring alone if there is a queue, unless it must choose again.
func (o *sendSocket) renewAndSend(messages []mmsghdr, how fragmenting, must bool, now mono.Time) (int, unix.Errno) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.adapt(how)
	switch {
	case o.empty():
		o.cpu.Store(int32(currentCPU()))
		return o.renewRoute(messages, now)
	case must:
		var sent int
		var errno unix.Errno
		affinity.On(int(o.cpu.Load()), func() { sent, errno = o.renewRoute(messages, now) })
		return sent, errno
	}
	return sendmmsg(o.fd, messages)
}

// renewRoute sends the first message, with which this CPU picks the socket's ring.
func (o *sendSocket) renewRoute(messages []mmsghdr, now mono.Time) (int, unix.Errno) {
	// Setting this option drops the socket's route and ring, and the probe restores the route.
	// Connecting again would do both, but would also change the socket's hash and IPv6 flow label.
	_ = rawcall.SetOption(o.fd, unix.SOL_SOCKET, unix.SO_DONTROUTE, 0)
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(o.fd), 0, 0, unix.MSG_CONFIRM|msgProbe, 0, 0)
	o.routeless.Store(o.lostRoute())
	sent, errno := sendmmsg(o.fd, messages[:1])
	if errno == 0 {
		o.renewed.Store(int64(now))
	}
	return sent, errno
}

// empty reports whether all that the send socket sent has left the host.
func (o *sendSocket) empty() bool { return unsent(o.fd) == 0 }

// unsent returns the memory that a socket's datagrams take while they are still in the host, or 0 if that is unknown.
func unsent(fd int) int {
	var queued int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&queued)))
	return int(queued)
}

func currentCPU() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	return int(cpu)
}

func sendmmsg(fd int, messages []mmsghdr) (int, unix.Errno) {
	sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(fd),
		uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
	return int(sent), errno
}
