package dial

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/timer"
)

// A handshake that timed out stays listed for failureTime, among the last maxFailures.
const (
	failureTime = time.Minute
	maxFailures = 64
)

// failures remembers the latest handshakes that timed out, oldest first.
type failures struct {
	list   []failure
	expiry *timer.Timer
}

type failure struct {
	Status
	ownRelays ownRelayUse
	until     mono.Time
}

func (f *failures) add(s Status, ownRelays ownRelayUse, now mono.Time) {
	f.forget(s.Addr)
	s.Failed = true
	f.list = append(f.list[max(0, len(f.list)-maxFailures+1):], failure{s, ownRelays, now.Add(failureTime)})
	f.expire(now)
}

func (f *failures) has(addr netip.Addr) bool {
	return slices.ContainsFunc(f.list, func(old failure) bool { return old.Addr == addr })
}

func (f *failures) ownRelayUse(addr netip.Addr) ownRelayUse {
	if i := slices.IndexFunc(f.list, func(old failure) bool { return old.Addr == addr }); i >= 0 {
		return f.list[i].ownRelays
	}
	return notNeeded
}

func (f *failures) forget(addr netip.Addr) {
	f.list = slices.DeleteFunc(f.list, func(old failure) bool { return old.Addr == addr })
}

func (f *failures) expire(now mono.Time) {
	if f.list = slices.DeleteFunc(f.list, func(old failure) bool { return old.until <= now }); len(f.list) > 0 {
		f.expiry.Set(f.list[0].until)
	}
}
