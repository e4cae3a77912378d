package udp

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"laneway/internal/handover"
)

// The kernel chooses a transmit ring, a queue of fq or fq_codel, and in places a route, for each socket. So a successor
// goes on with those that have been used. Its own datagrams would pass what is queued or on its way, and take untested routes.

// UsedSendSockets returns those. The threads that send must have stopped.
func (p *Ports) UsedSendSockets() (used []handover.SendSocket) {
	for row, out := range p.sendSockets.all {
		if out.used.Load() && !out.orphaned() {
			used = append(used, handover.SendSocket{
				FD: out.fd, Row: row, IPv6: out.ipv6, Fragmenting: int(out.how), Link: int(out.link.Load()), Card: int(out.card.Load()), CPU: int(out.cpu.Load()),
			})
		}
	}
	return used
}

// InheritSendSockets puts another process's in place of our own, before anything is sent. It closes the descriptors.
func (p *Ports) InheritSendSockets(used []handover.SendSocket) {
	for _, s := range used {
		if err := errors.Join(p.inheritSendSocket(s), unix.Close(s.FD)); err != nil {
			p.warnOnce(&p.warnedSendSocket, "Cannot take over a sending socket, so what it has queued may be passed", err)
		}
	}
}

func (p *Ports) inheritSendSocket(s handover.SendSocket) error {
	o, how := &p.sendSockets, fragmenting(s.Fragmenting)
	if s.Row < 0 || s.Row >= len(o.table) || how < 0 || how >= anyWay {
		return fmt.Errorf("there is no row %d of kind %d", s.Row, how)
	}
	to, family := anchor4, 0
	if s.IPv6 {
		to, family = netip.IPv6Loopback(), 1
	}
	// The kernel drops the descriptors that we have no room for, and later ones then take their places.
	if bound, err := BoundTo(s.FD); bound != netip.AddrPortFrom(to, p.numbers[slotOf(s.Row)]) {
		return errors.Join(fmt.Errorf("the socket of row %d is bound to %s", s.Row, bound), err)
	}
	r := Route{Slot: slotOf(s.Row), To: netip.AddrPortFrom(to, discardPort), Local: to, Link: s.Link, card: int32(s.Card)}
	out, err := p.addSendSocket(&o.table[s.Row][family], &r)
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	// The config may have changed. Even setting a mark of 0 needs a privilege.
	if mark, _ := unix.GetsockoptInt(s.FD, unix.SOL_SOCKET, unix.SO_MARK); uint32(mark) != o.mark {
		if err := unix.SetsockoptInt(s.FD, unix.SOL_SOCKET, unix.SO_MARK, int(o.mark)); err != nil {
			return err
		}
	}
	_ = setBuffer(s.FD, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, o.writeBuffer) // SetBuffers has reported any refusal
	_, err = unix.Getpeername(s.FD)
	out.connected, out.how = err == nil, how
	out.used.Store(true)
	out.cpu.Store(int32(s.CPU))
	return unix.Dup3(s.FD, out.fd, unix.O_CLOEXEC)
}
