package candidates

import (
	"laneway/internal/path"
	"laneway/internal/underlay"
)

// knownPaths finds a peer's paths by their routes. Most peers have one, for which a map would take 900 bytes.
type knownPaths []knownPath

// knownPath repeats the route's ports, which nearly always tell it from the others, so that a search stays within the list.
type knownPath struct {
	slot, port uint16
	*path.Path
}

func (k knownPaths) find(route underlay.Path) *path.Path {
	slot, port := uint16(route.Port), route.Addr.Port()
	for _, p := range k {
		if p.slot == slot && p.port == port && p.Route == route {
			return p.Path
		}
	}
	return nil
}

func (k *knownPaths) add(p *path.Path) {
	*k = append(*k, knownPath{uint16(p.Route.Port), p.Route.Addr.Port(), p})
}
