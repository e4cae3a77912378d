package mesh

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

// self is this host's settings, identity and links. The machines read it, and the Mesh changes it.
type self struct {
	cfg      *config.Config
	id       *pki.Identity
	host     *handshake.Host
	ports    []uint16
	links    *uplink.Set
	asNebula bool

	wall    func() time.Time
	entropy io.Reader
}

// routes returns the ways to an address for a message that is tried again and again: at first
// only the best, then by all the links that cost as little, and from the third try by any, and by each next hop.
func (s *self) routes(to netip.AddrPort, try int) []plane.Path {
	routes := s.links.Routes(to)
	switch {
	case try >= 3 || len(routes) == 0:
		for _, r := range routes {
			routes = append(routes, s.byOtherHops(r)...)
		}
		return routes
	case try == 2:
		least := s.links.Cost(routes[0])
		return slices.DeleteFunc(routes, func(r plane.Path) bool { return s.links.Cost(r) > least })
	}
	return routes[:1]
}

func (s *self) byOtherHops(route plane.Path) []plane.Path {
	return route.ByOtherHops(s.links.Hops(route, true))
}

func (s *self) heldToHop(route plane.Path) bool {
	return route.Link != 0 && slices.Contains(s.links.Hops(route, true), route.Link)
}

// cheaper returns a route to the same address that costs less, or else the one given.
func (s *self) cheaper(route plane.Path) plane.Path {
	if cost := s.links.Cost(route); cost > 0 {
		if best := s.routes(route.Addr, 1); len(best) > 0 && s.links.Cost(best[0]) < cost {
			return best[0]
		} else if answer := s.links.Answer(route); s.links.Cost(answer) < cost {
			return answer
		}
	}
	return route
}

// allows reports whether the peer with some overlay addresses may be sent to at an underlay address, whatever the routes.
func (s *self) allows(peer []netip.Addr, remote netip.Addr) bool {
	return s.cfg.Lighthouse.RemoteAllow.AllowAll(peer, remote) && !s.id.InOverlay(remote)
}

// whyBarred is what a status says of an address that allows refuses.
const whyBarred = "lighthouse.remote_allow_list refuses it"

// Why a handshake message of either kind is refused for the path that it came by.
var (
	errBarred     = errors.New("lighthouse.remote_allow_list bars that address")
	errWrongRelay = errors.New("the relay was set up for another host")
)
