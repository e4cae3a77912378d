package bench

import (
	"net/netip"
	"time"

	"laneway/internal/sim"
)

// A throttled port pair gets a rate in bit/s, with a bucket that lasts so long.
const throttleRate, throttleBucket = 2 * mbit, 120 * ms

// throttle polices each port pair once it has carried the scenario's Quota.
func (t *trial) throttle() {
	type account struct {
		bytes int
		paid  time.Duration
	}
	accounts := map[[2]netip.AddrPort]account{}
	t.Net.Tap = func(d sim.Datagram) bool {
		pair := [2]netip.AddrPort{d.From, d.To}
		a := accounts[pair]
		if a.bytes += len(d.Data); a.bytes > t.Quota {
			a.paid = max(a.paid, t.Elapsed()) + time.Duration(8*len(d.Data))*second/throttleRate
		}
		if a.paid > t.Elapsed()+throttleBucket {
			return false
		}
		accounts[pair] = a
		return true
	}
}
