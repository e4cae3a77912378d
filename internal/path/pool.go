package path

// Pool walks a host's ports by their slots. Slot 0 is the listen port, and the others are its pool. It counts the steps taken.
type Pool int

// Next returns the next slot, of a host that has so many ports.
func (p *Pool) Next(ports int) int {
	*p++
	return int(*p) % ports
}

// NextPooled is Next without the listen port, unless there is no other.
func (p *Pool) NextPooled(ports int) int {
	slot := p.Next(ports)
	if slot == 0 {
		slot = p.Next(ports)
	}
	return slot
}
