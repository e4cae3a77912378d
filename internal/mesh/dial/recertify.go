package dial

import (
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
)

// Recertify offers this host's present certificate in each dial that has an earlier one, which the peer may have blocked.
func (d *Dialer) Recertify(now mono.Time) {
	for _, addr := range hostmap.SortedAddrs(d.byAddr) {
		if dl := d.sending(addr); dl != nil && d.outdated(dl) {
			d.replace(dl, now)
		}
	}
}

func (d *Dialer) outdated(dl *Dial) bool {
	return dl.prepared() && !d.Self.Identity.Holds(dl.attempt.Credential())
}

// replace makes a new dial beside an old one, which lingers, as the peer may have answered it.
func (d *Dialer) replace(old *Dial, now mono.Time) {
	d.endReplaced(old)
	dl := d.add(old.addr, old.purpose, old.version, now)
	dl.replaced, dl.waiters, dl.wrong = old, old.waiters, old.wrong
	old.waiters, old.purpose = nil, max(old.purpose, ForRenewal) // which repeats nothing as it lingers
	d.linger(old, Lingering, now)
	d.try(dl, now)
	d.ask(dl, now)
}

// endReplaced sees to it that a late reply to the older message makes no tunnel after the newer one has.
func (d *Dialer) endReplaced(dl *Dial) {
	if old := dl.replaced; old != nil && old.attempt != nil {
		d.end(old)
	}
	dl.replaced = nil
}
