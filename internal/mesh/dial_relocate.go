package mesh

import (
	"net/netip"
	"slices"

	"laneway/internal/mono"
)

// search counts the queries for a tunnel's peer since it stopped answering. The last was at queried.
type search struct {
	queries int
	queried mono.Time
}

func searchOf(t *tunnel) *search { return StateOf[search](t) }

// relocate looks for a peer that has stopped answering, and calls it once it may be somewhere else.
func (d *dialer) relocate(t *tunnel, now mono.Time) {
	if len(d.elsewhere(t))+len(d.relaysTo(t.peer.addr)) > 0 {
		d.start(t.peer.addr, forSilence, t.own.Cert.Version(), now)
	} else if s := searchOf(t); s.queries == 0 || now.Sub(s.queried) >= relocateGap {
		s.queries, s.queried = s.queries+1, now
		d.mesh.Query(t.peer.addr, now)
	}
}

// elsewhere returns a peer's addresses but for the one that a tunnel uses.
func (d *dialer) elsewhere(t *tunnel) []netip.AddrPort {
	return slices.DeleteFunc(d.discovery.Candidates(t.peer.addr), func(remote netip.AddrPort) bool { return remote == t.Path().Addr || len(d.Self.routes(remote, 1)) == 0 })
}
