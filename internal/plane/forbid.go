package plane

import "net/netip"

// Permit says whether a direct path may be sent on. peer has the overlay addresses of the host that it leads to, if those are known.
type Permit func(peer []netip.Addr, path Path) bool

// SetPermit has SendOn and SendRaw, which belong to the control goroutine, ask before they send.
func (p *Plane) SetPermit(permit Permit) { p.own.permit = permit }

func (p *Plane) permits(peer []netip.Addr, path Path) bool {
	if path.Fixed() || p.own.permit == nil || p.own.permit(peer, path) {
		return true
	}
	p.drop(DropForbidden, 1)
	return false
}

// Reconsider asks whether t's primary path is permitted. If it is not, nothing of t's
// leaves between its addresses and by its link, from any port, until the next call.
func (t *Tunnel) Reconsider() {
	path := t.path.Load()
	if permit := t.plane.own.permit; path.Fixed() || permit == nil || permit(t.addrs, *path) {
		path = nil
	}
	t.forbidden.Store(path)
}

// Forbidden reports whether t's primary path is one that nothing is sent on.
func (t *Tunnel) Forbidden() bool { return t.forbids(t.path.Load()) }

func (t *Tunnel) forbids(path *Path) bool {
	f := t.forbidden.Load()
	return f != nil && f.Local == path.Local && f.Link == path.Link && f.Addr.Addr() == path.Addr.Addr()
}
