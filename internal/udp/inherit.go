package udp

import (
	"errors"
	"fmt"
)

// inherit takes another process's sockets in place of binding any. They keep their
// order and their sorting program, since that process may still be reading them.
func (p *Ports) inherit(fds []int, ipv6 bool) error {
	group := 0
	for _, fd := range fds {
		s := &Socket{fd: fd, kind: Pool, ipv6: ipv6}
		port, err := s.localPort()
		if err != nil {
			return fmt.Errorf("inherited socket %d: %w", fd, err)
		}
		if len(p.numbers) == 0 || port != p.numbers[0] {
			p.numbers = append(p.numbers, port)
		}
		if s.slot = len(p.numbers) - 1; s.slot == 0 {
			s.kind = Data
			group++
		}
		p.sockets = append(p.sockets, s)
	}
	others := []Kind{Control, Handshake, Punch}
	if p.receivers = group - len(others); p.receivers < 1 {
		return errors.New("too few inherited sockets share the listen port")
	}
	for i, kind := range others {
		p.sockets[p.receivers+i].kind = kind
	}
	return nil
}

// Receivers returns the number of Data sockets.
func (p *Ports) Receivers() int { return p.receivers }
