package hostmap

import (
	"errors"
	"io"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/handshake"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/uplink"
)

// Self is this host's settings, identity and links. The machines read it, and the Mesh changes it.
type Self struct {
	Config     *config.Config
	Identity   *pki.Identity
	Handshakes *handshake.Host
	Ports      []uint16
	Links      *uplink.Set
	// AsNebula says that this host plays a Nebula, in the simulation.
	AsNebula bool

	Wall    func() time.Time
	Entropy io.Reader
}

// Routes returns the paths to an address for a message that is tried again and again: at first
// only the best, then by all the links that cost as little, and from the third try by any, and by each next hop.
func (s *Self) Routes(to netip.AddrPort, try int) []plane.Path {
	routes := s.Links.Routes(to)
	switch {
	case try >= 3 || len(routes) == 0:
		for _, r := range routes {
			routes = append(routes, s.ByOtherHops(r)...)
		}
		return routes
	case try == 2:
		least := s.Links.Cost(routes[0])
		return slices.DeleteFunc(routes, func(r plane.Path) bool { return s.Links.Cost(r) > least })
	}
	return routes[:1]
}

// ByOtherHops returns a route once for each other next hop that it could take.
func (s *Self) ByOtherHops(route plane.Path) []plane.Path {
	return route.ByOtherHops(s.Links.Hops(route, true))
}

// HeldToHop reports whether a route is bound to one of several next hops.
func (s *Self) HeldToHop(route plane.Path) bool {
	return route.Link != 0 && slices.Contains(s.Links.Hops(route, true), route.Link)
}

// Cheaper returns a route to the same address that costs less, or else the one given.
func (s *Self) Cheaper(route plane.Path) plane.Path {
	if cost := s.Links.Cost(route); cost > 0 {
		if best := s.Routes(route.Addr, 1); len(best) > 0 && s.Links.Cost(best[0]) < cost {
			return best[0]
		} else if answer := s.Links.Answer(route); s.Links.Cost(answer) < cost {
			return answer
		}
	}
	return route
}

// Allows reports whether the peer with some overlay addresses may be sent to at an underlay address, whatever the routes.
func (s *Self) Allows(peer []netip.Addr, remote netip.Addr) bool {
	return s.Config.Lighthouse.RemoteAllow.AllowAll(peer, remote) && !s.Identity.InOverlay(remote)
}

// WhyBarred is what a status says of an address that Allows refuses.
const WhyBarred = "lighthouse.remote_allow_list refuses it"

// Why a handshake message of either kind is refused for the path that it came by.
var (
	ErrBarred     = errors.New("lighthouse.remote_allow_list bars that address")
	ErrWrongRelay = errors.New("the relay was set up for another host")
)
