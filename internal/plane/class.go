package plane

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// heavyClass is how long a heavy flow's DSCP counts for more than light flows' do.
const heavyClass = 200 * time.Millisecond

// classes is the legs that run beside one, on its path, for flows that inherit a DSCP. A router
// may queue each DSCP apart, so each has a key, sequence and replay window of its own.
type classes struct {
	mu   sync.Mutex
	legs []*sender
}

// classOf returns the leg for a flow whose packet is it, given its lane's own. Flows
// with DSCP 0 keep to that, and so do those that find the leg numbers taken.
func (s *sender) classOf(it *item, heavy bool, now mono.Time) *sender {
	l := s.lane
	if !l.tunnel.plane.cfg.InheritDSCP || s == l.tunnel.nebula.tx || s.path.Fixed() {
		return s
	}
	leg := s.beside(packet.TOS(it.Data) &^ packet.CE)
	l.class.note(leg.class, heavy, now)
	l.tunnel.class.note(leg.class, heavy, now)
	return leg
}

func (s *sender) beside(class uint8) *sender {
	if class == 0 {
		return s
	}
	c := &s.classes
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.legs, func(leg *sender) bool { return leg.class == class }); i >= 0 {
		return c.legs[i]
	}
	if len(c.legs) == wire.LegClasses-1 || s.retired.Load() {
		return s
	}
	leg := s.lane.newLeg(s.leg+1+uint16(len(c.legs)), s.path)
	leg.class, c.legs = class, append(c.legs, leg)
	return leg
}

// others returns the legs beside s.
func (s *sender) others() []*sender {
	s.classes.mu.Lock()
	defer s.classes.mu.Unlock()
	return s.classes.legs
}

// Class is the datagrams of a leg that have one DSCP.
type Class struct {
	TOS  uint8
	Sent uint64
}

// Classes returns those of the current leg, or nil unless it has carried more than one.
func (l *Lane) Classes() []Class {
	s := l.tx.Load()
	others := s.others()
	if len(others) == 0 || len(others) == 1 && s.next.Load() == 0 {
		return nil
	}
	all := []Class{{s.class, s.next.Load()}}
	for _, leg := range others {
		all = append(all, Class{leg.class, leg.next.Load()})
	}
	return all
}

// mainClass is the class of the latest heavy flow, or failing that of the latest light one.
type mainClass struct {
	class atomic.Uint32
	heavy mono.Instant
}

func (m *mainClass) note(class uint8, heavy bool, now mono.Time) {
	if heavy {
		m.heavy.Touch(now)
	}
	if heavy || now.Sub(m.heavy.Get()) > heavyClass {
		m.class.Store(uint32(class))
	}
}

// controlClass puts a probe in the queue that data meets: that of the lane on its path, or else of the whole tunnel.
func (t Lanes) controlClass(path *Path) uint8 {
	if !t.plane.cfg.InheritDSCP {
		return 0
	}
	for number := range 1 + wire.MaxLanes {
		if l := t.Lane(number); l != nil {
			if s := l.tx.Load(); s != nil && s.path == *path && !s.retired.Load() && s.sent() > 0 {
				return uint8(l.class.class.Load())
			}
		}
	}
	return uint8(t.class.class.Load())
}
