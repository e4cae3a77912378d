package path

// Pool walks a host's pool of ports, whose slots follow the listen port's 0. It counts the steps taken.
type Pool int

// Next returns the next slot, of a host that has so many ports. That is 0 only if there is no other.
func (p *Pool) Next(ports int) int {
	if *p++; ports < 2 {
		return 0
	}
	return 1 + int(*p-1)%(ports-1)
}
