package pump

import (
	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/rawcall"
)

// unread finds how far behind the workers are with the sockets that data comes to. One goroutine at a time may use it.
type unread struct {
	sources []*source
	polls   []unix.PollFd
	// empty is when each source was last found with nothing in its socket or in a worker's hands.
	empty []mono.Time
	// earliest is the answer that was given at asked.
	asked, earliest mono.Time
}

func newUnread(sources []*source) *unread {
	u := &unread{}
	for _, s := range sources {
		if s.socket != nil && s.socket.CarriesData() {
			u.sources, u.polls = append(u.sources, s), append(u.polls, unix.PollFd{Fd: int32(s.fd), Events: unix.POLLIN})
		}
	}
	u.empty = make([]mono.Time, len(u.sources))
	return u
}

// since is an order.Unread. A socket is first in, first out, so what is left in it came after all that has been committed.
func (u *unread) since(now mono.Time) mono.Time {
	if now == u.asked {
		return u.earliest
	}
	// The sockets are looked at first, since a batch is counted as in hand before it is read.
	err := rawcall.Poll(u.polls)
	u.asked, u.earliest = now, now
	for i, s := range u.sources {
		if err == nil && u.polls[i].Revents&unix.POLLIN == 0 && s.uncommitted.Load() == 0 {
			u.empty[i] = now
		}
		u.earliest = min(u.earliest, max(u.empty[i], mono.Time(s.committed.Load())))
	}
	return u.earliest
}
