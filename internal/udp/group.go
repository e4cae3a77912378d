package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/wire"
)

// Where the sorting program finds the fields of a wire.Header.
const (
	typeMask    = 0x0f // of the first byte
	indexOffset = 4
)

// bindGroup opens the sockets of the listen port. The kernel numbers a group's
// members in the order they were bound, which is their order in p.sockets.
func (p *Ports) bindGroup(host netip.Addr, port uint16, lighthouse bool) error {
	// The first socket allows sharing only once it is bound. Its bind therefore
	// fails if anyone holds the port, another daemon's group included, and
	// port 0 never lands in somebody else's group.
	err := p.bind(netip.AddrPortFrom(host, port), Data, 0, false)
	if errors.Is(err, unix.EACCES) {
		return fmt.Errorf("%w (a low port needs CAP_NET_BIND_SERVICE)", err)
	} else if err != nil {
		return err
	}
	first := p.sockets[0]
	if port, err = first.localPort(); err != nil {
		return err
	}
	p.numbers = append(p.numbers, port)
	if err := first.allowSharing(); err != nil {
		return err
	}
	for _, kind := range append(make([]Kind, p.receivers-1), Control, Handshake, Punch) {
		if err := p.bind(netip.AddrPortFrom(host, port), kind, 0, true); err != nil {
			return err
		}
	}
	code := sortingProgram(uint32(p.receivers), lighthouse)
	program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	if err := unix.SetsockoptSockFprog(first.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program); err != nil {
		return fmt.Errorf("attach the sorting program: %w", err)
	}
	return nil
}

// sortingProgram is classic BPF, which needs no privilege. It sees the UDP
// payload and returns the number of the group member that gets it. Data goes by
// session index, so one session is read by one thread whatever port it comes from.
// A lighthouse's queries are its data.
func sortingProgram(receivers uint32, lighthouse bool) []unix.SockFilter {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	control, handshake, punch, alsoData := receivers, receivers+1, receivers+2, wire.TypeData
	if lighthouse {
		alsoData = wire.TypeLighthouse
	}
	return []unix.SockFilter{
		0:  {Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		1:  {Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: wire.HeaderLen, Jf: 11}, // short: to 13
		2:  {Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS},
		3:  {Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: typeMask},
		4:  {Code: jumpIfEqual, K: uint32(wire.TypeLaneData), Jt: 3},         // to 8
		5:  {Code: jumpIfEqual, K: uint32(wire.TypeData), Jt: 2},             // to 8
		6:  {Code: jumpIfEqual, K: uint32(alsoData), Jt: 1},                  // to 8
		7:  {Code: jumpIfEqual, K: uint32(wire.TypeHandshake), Jt: 4, Jf: 3}, // to 12, else 11
		8:  {Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: indexOffset},
		9:  {Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: receivers},
		10: {Code: unix.BPF_RET | unix.BPF_A},

		11: {Code: unix.BPF_RET | unix.BPF_K, K: control},
		12: {Code: unix.BPF_RET | unix.BPF_K, K: handshake},

		13: {Code: jumpIfEqual, K: 1, Jf: 1},
		14: {Code: unix.BPF_RET | unix.BPF_K, K: punch},
		15: {Code: unix.BPF_RET | unix.BPF_K, K: control},
	}
}

// DiscardPunches empties the Punch socket. Nobody need wait on it, so the
// keepalives of idle peers wake no thread.
func (p *Ports) DiscardPunches() {
	const most = 1 << 16  // more than fit its buffer, so a flood cannot keep the caller here
	var batch [64]mmsghdr // with no buffers, so that nothing is copied
	for range most / len(batch) {
		n, _, _ := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(p.sockets[p.receivers+2].fd), uintptr(unsafe.Pointer(&batch)), uintptr(len(batch)), unix.MSG_DONTWAIT, 0, 0)
		if int(n) < len(batch) {
			return
		}
	}
}
