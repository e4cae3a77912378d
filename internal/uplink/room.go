package uplink

import (
	"math"

	"laneway/internal/underlay"
)

// The headers of IP and UDP.
const headers4, headers6 = 20 + 8, 40 + 8

// Room returns the longest datagram that the kernel sends unfragmented on a route. Of several next hops it
// takes the narrowest, as the kernel may. It is math.MaxInt if no limit is known.
func (s *Set) Room(route underlay.Path) int {
	if s.router == nil || route.Fixed() {
		return math.MaxInt
	}
	links := []int{route.Link}
	if route.Link == 0 && route.Local.IsValid() {
		links = s.lookUp(Query{To: route.Addr, Source: route.Local}).Links
	} else if route.Link == 0 {
		links = s.choice(route.Addr).Links
	}
	room, headers := math.MaxInt, headers6
	if route.Addr.Addr().Is4() {
		headers = headers4
	}
	for _, i := range links {
		if mtu := s.link(i).MTU; mtu != 0 {
			room = min(room, mtu-headers)
		}
	}
	return room
}
