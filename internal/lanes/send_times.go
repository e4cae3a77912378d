package lanes

import (
	"slices"

	"laneway/internal/mono"
)

// maxSendTimes covers more than a second of ticks.
const maxSendTimes = 64

// sendTimes is when a leg's unacknowledged datagrams left, to within a tick.
type sendTimes []sendTime

// sendTime says that so many datagrams had left at a time.
type sendTime struct {
	datagrams uint64
	at        mono.Time
}

// note takes how many datagrams have left, and how many of them are no longer waited for.
func (s *sendTimes) note(sent, settled uint64, now mono.Time) {
	*s = slices.DeleteFunc(*s, func(t sendTime) bool { return t.datagrams <= settled })
	if n := len(*s); sent > settled && n < maxSendTimes && (n == 0 || sent > (*s)[n-1].datagrams) {
		*s = append(*s, sendTime{sent, now})
	}
}

// oldest returns when the first datagram after the settled ones left, or now if there was none at the last tick.
func (s *sendTimes) oldest(settled uint64, now mono.Time) mono.Time {
	for _, t := range *s {
		if t.datagrams > settled {
			return t.at
		}
	}
	return now
}
