package plane

// A Tunnel has what all peers have in common. What serves only one kind of peer is a method of that kind's view.

// Lanes is a Tunnel to a Laneway, as package lanes drives it.
type Lanes struct{ *Tunnel }

// Nebula is a Tunnel as one that Nebula's protocol alone must run: its pace, its moves and its closes.
type Nebula struct{ *Tunnel }

// Lanes returns that view of t.
func (t *Tunnel) Lanes() Lanes { return Lanes{t} }

// Nebula returns that view of t.
func (t *Tunnel) Nebula() Nebula { return Nebula{t} }
