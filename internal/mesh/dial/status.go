package dial

import (
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// Status describes a handshake that this host began and nobody has answered.
type Status struct {
	Addr     netip.Addr
	Since    mono.Time
	Attempts int
	Remotes  []netip.AddrPort
	Relays   []netip.Addr
	// LastError says why the latest reply was refused, if one was.
	LastError string
	// Forbidden says why this host sends nothing to the first of Remotes, if it sends to none.
	Forbidden string
	// Failed says that a handshake with Addr has timed out in the last minute.
	Failed bool
	// Answer is what the host has said through a lighthouse, or nil.
	Answer *wire.Rendezvous
}

// Pending lists the handshakes under way, then those that timed out in the last minute.
func (d *Dialer) Pending() []Status {
	var pending []Status
	failed := d.failures.list
	for _, addr := range hostmap.SortedAddrs(d.byAddr) {
		if dl := d.byAddr[addr]; dl.wanted() {
			status := d.status(dl)
			// A fresh attempt must not hide why the last one failed.
			if i := slices.IndexFunc(failed, func(f failure) bool { return f.Addr == addr }); i >= 0 {
				status.Failed, status.LastError = true, cmp.Or(status.LastError, failed[i].LastError)
				status.Answer = cmp.Or(status.Answer, failed[i].Answer)
			}
			pending = append(pending, status)
		}
	}
	for _, f := range failed {
		if dl := d.byAddr[f.Addr]; dl == nil || !dl.wanted() {
			pending = append(pending, f.Status)
		}
	}
	return pending
}

func (d *Dialer) status(dl *Dial) Status {
	s := Status{
		Addr: dl.addr, Since: dl.began, Attempts: dl.attempts, Answer: dl.answer,
		Remotes: slices.Clone(dl.tried), Relays: d.RelaysTo(dl.addr),
	}
	if len(s.Relays) == 0 || !d.Self.Config.Relay.UseRelays {
		s.Forbidden = d.whyNone(s.Remotes)
		if refused := d.discovery.Refused(dl.addr); len(s.Remotes) == 0 && len(refused) > 0 {
			s.Remotes, s.Forbidden = refused, hostmap.WhyBarred
		}
	}
	if dl.lastErr != nil {
		s.LastError = dl.lastErr.Error()
	}
	return s
}

// whyNone says why none of a host's addresses can be dialled, and is empty if one can.
func (d *Dialer) whyNone(remotes []netip.AddrPort) string {
	if len(remotes) == 0 || slices.ContainsFunc(remotes, func(to netip.AddrPort) bool { return d.Self.Links.WhyNot(to) == "" }) {
		return ""
	}
	return d.Self.Links.WhyNot(remotes[0])
}

// Len counts the dials, lingering or not.
func (d *Dialer) Len() int { return len(d.byAddr) }

// Indexes counts the dials that have a message 1.
func (d *Dialer) Indexes() int { return len(d.byIndex) }

// Has reports whether there is a dial to addr, in any state.
func (d *Dialer) Has(addr netip.Addr) bool { return d.byAddr[addr] != nil }

// Sending reports whether a message 1 is being sent to addr.
func (d *Dialer) Sending(addr netip.Addr) bool { return d.sending(addr) != nil }

// Dialling returns the host that the message 1 with an index is for.
func (d *Dialer) Dialling(index wire.Index) (addr netip.Addr, ok bool) {
	if dl := d.byIndex[index]; dl != nil {
		return dl.addr, true
	}
	return addr, false
}
