package hostmap

import "github.com/slackhq/nebula/cert"

// Quirks is what a tunnel's peer does that a Laneway does not. The machines ask for a quirk by its name,
// and not for the peer's kind, so that each workaround says what it is for. Only this file names Nebula's releases.
type Quirks struct {
	// SinglePath: it has one socket, and one path for both directions of a tunnel.
	SinglePath bool
	// SendsNoReports: it does not say which of our datagrams have come, nor test us when our stream stops.
	SendsNoReports bool
	// DeliversOutOfOrder: it delivers whatever a tunnel's replay window admits, so the sender must keep order across a move.
	DeliversOutOfOrder bool
	// RoamsOnAnyPacket: it sends to the source of our last direct packet, even if that is unreachable, and never returns to a relay.
	RoamsOnAnyPacket bool

	// SendsBeforeConfirm: it takes up a tunnel as soon as it has answered message 1, though we may never get the answer.
	SendsBeforeConfirm bool
	// AnswersForOtherHosts: it also takes up the tunnel of a message 1 that was meant for another host.
	AnswersForOtherHosts bool
	// DropsDataOnRelayedHandshake: it drops its own packets for a moment as it answers a handshake through a relay.
	DropsDataOnRelayedHandshake bool
	// AdvertisesHandshakeSource: as a lighthouse, it hands out the source of the last copy of message 1 that it has read.
	AdvertisesHandshakeSource bool
	// HidesRestart: its handshake after a restart looks like any other.
	HidesRestart bool
	// KeepsOldTunnels: it keeps a replaced tunnel until it gets a close, which it does not acknowledge.
	KeepsOldTunnels bool
	// RevertsToOldTunnel: it may go back to such a tunnel at its next check.
	RevertsToOldTunnel bool
	// LosesRelayOnClose: if our close finds it back on that tunnel, it takes it for the last to the second address in our certificate,
	// and gives up its relay to us. That is 1.10, which cannot be told from its neighbours.
	LosesRelayOnClose bool

	// RequestsEntryOnce: at an end of a relayed pair, it asks once for an entry that moves, and does not say if the response is lost.
	// Later it asks again only for the entry that is named after the target's first address.
	RequestsEntryOnce bool
	// UsesUnansweredEntry: if a handshake reaches it through a relay that has yet to answer its own request, it sends with index 0 from then on.
	UsesUnansweredEntry bool
	// SplitsOnCrossedCalls: if its call crosses that of another like it, each may keep only the tunnel that it began.
	SplitsOnCrossedCalls bool
	// KeepsTunnelWithNoRelay: when its relay tunnel ends it keeps the tunnels that went through it, and drops their data until its timers end them.
	KeepsTunnelWithNoRelay bool
	// FramesFollowPrimary: it sends relay frames on its primary tunnel's entry, as soon as it has one.
	FramesFollowPrimary bool
	// RelayPausesOnRequest: as a relay, it passes on every request, and forwards nothing to the target until that has answered.
	RelayPausesOnRequest bool
	// RelayUsesFirstAddress: as a relay, it forwards by the entry of the first of the sender's addresses that has one.
	RelayUsesFirstAddress bool

	// The rest are of 1.9 and older, which cannot be told apart.

	// DropsTunnelOnRehandshake: it ends its tunnel as it reads a message 1, with our later data still in its socket. That is 1.6.
	DropsTunnelOnRehandshake bool
	// PrefersOwnCall: if its address is the higher, it ignores a call while its own is unanswered. That is 1.6.
	PrefersOwnCall bool
	// KeepsOneRelay: for a tunnel that it has answered, it keeps only the relay of the first copy of message 1. So does 1.10.
	KeepsOneRelay bool
	// RelayPanicsOnMigration: as a relay, it panics at its check of a replaced tunnel, if one of that tunnel's entries
	// has been requested on the new one and the target has yet to answer. That is 1.9.
	RelayPanicsOnMigration bool
	// RelayIgnoresFirstRequest: as a relay, it leaves the first request on a host's new tunnel unanswered. That is 1.6.
	RelayIgnoresFirstRequest bool
	// RelayDropsCrossedEntries: as a relay, it drops both of a pair's entries if their first requests cross. That is 1.6.
	RelayDropsCrossedEntries bool
	// AcceptsLowCounters: it admits a relay frame from its first replay window, however far that window has moved.
	AcceptsLowCounters bool
}

// Quirks are derived on each use, as a responder learns its peer's kind only from the first sealed packet.
func (t *Tunnel) Quirks() Quirks {
	if t.Laneway() {
		return Quirks{}
	}
	// From 1.10 on, a Nebula's handshake names the version of its certificate.
	old := !t.NamedVersion && t.Cert.Cert.Version() == cert.Version1
	// A host that plays Nebula in the simulation leaves out the workarounds that a real one plainly lacks.
	wary := !t.table.asNebula
	return Quirks{
		SinglePath: true, SendsNoReports: true, DeliversOutOfOrder: true, RoamsOnAnyPacket: wary,

		SendsBeforeConfirm: true, AnswersForOtherHosts: wary, DropsDataOnRelayedHandshake: true, AdvertisesHandshakeSource: wary,
		HidesRestart: true, KeepsOldTunnels: true, RevertsToOldTunnel: wary, LosesRelayOnClose: wary,

		RequestsEntryOnce: true, UsesUnansweredEntry: true, KeepsTunnelWithNoRelay: true, FramesFollowPrimary: true,
		SplitsOnCrossedCalls: wary, RelayPausesOnRequest: true, RelayUsesFirstAddress: true,

		DropsTunnelOnRehandshake: old, PrefersOwnCall: old, KeepsOneRelay: old, RelayPanicsOnMigration: old, RelayIgnoresFirstRequest: old && wary,
		RelayDropsCrossedEntries: old && wary, AcceptsLowCounters: old,
	}
}
