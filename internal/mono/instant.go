package mono

import (
	"sync/atomic"
	"time"
)

// Instant is a Time that many threads keep fresh without all writing it. Its zero value is "not yet".
type Instant struct{ at atomic.Int64 }

// Get returns the time.
func (i *Instant) Get() Time { return Time(i.at.Load()) }

// Set gives it any value.
func (i *Instant) Set(t Time) { i.at.Store(int64(t)) }

// Swap is Set, and returns the value before.
func (i *Instant) Swap(t Time) Time { return Time(i.at.Swap(int64(t))) }

// CompareAndSwap is Set if the value is old, and reports whether it was.
func (i *Instant) CompareAndSwap(old, t Time) bool { return i.at.CompareAndSwap(int64(old), int64(t)) }

// Touch brings it to within a millisecond of now.
func (i *Instant) Touch(now Time) {
	if now.Sub(i.Get()) >= time.Millisecond {
		i.Set(now)
	}
}

// Follow is Touch, but never leaves i before other.
func (i *Instant) Follow(other *Instant, now Time) {
	if last := i.Get(); last < other.Get() && last < now {
		i.Set(now)
	}
	i.Touch(now)
}

// Age returns how long ago it was, or a negative Duration for "not yet".
func (i *Instant) Age(now Time) time.Duration {
	if i.Get() == 0 {
		return -1
	}
	return max(0, now.Sub(i.Get()))
}

// SetAge takes what Age returned, perhaps in another process.
func (i *Instant) SetAge(age time.Duration, now Time) {
	if age >= 0 {
		i.Set(max(1, now.Add(-age)))
	}
}
