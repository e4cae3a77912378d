package underlay

import "laneway/internal/handover"

// Save returns the path as it is handed over.
func (p Path) Save() handover.Path {
	if p.Relay != nil {
		return handover.Path{Relay: uint32(p.Relay.Index), Channel: p.Channel}
	}
	return handover.Path{Port: p.Port, Local: p.Local, Link: p.Link, Addr: p.Addr, Whole: p.Whole, Carrier: uint8(p.Carrier), Channel: p.Channel}
}

// InheritDirect undoes Save for a path that has no relay, and reports whether it is valid on a host with so many port slots.
func InheritDirect(saved handover.Path, ports int) (Path, bool) {
	path := Path{Port: saved.Port, Local: saved.Local, Link: saved.Link, Addr: saved.Addr, Whole: saved.Whole, Carrier: Carrier(saved.Carrier), Channel: saved.Channel}
	return path, saved.Addr.IsValid() && saved.Port >= 0 && saved.Port < ports
}
