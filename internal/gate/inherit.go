package gate

import (
	"maps"
	"net/netip"
	"slices"

	"laneway/internal/handover"
)

// Save returns the packets that wait.
func (s *Set[Q]) Save() (saved []handover.Waiting) {
	for _, addr := range slices.SortedFunc(maps.Keys(s.gates), netip.Addr.Compare) {
		w := handover.Waiting{Addr: addr}
		for _, line := range s.gates[addr].lines {
			for _, p := range line.packets {
				w.Packets = append(w.Packets, p.Raw)
			}
		}
		saved = append(saved, w)
	}
	return saved
}
