package farm

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Stream is the second word of the random source that a farm is drawn from. The first is its seed.
const Stream = 1 << 32

// Kind is a way to draw a farm.
type Kind struct {
	Name, About string
	Draw        func(*rand.Rand) *Farm
	// Goodput counts From a time until the End, or until every file has come.
	From, End time.Duration
	// Large says that only the simulation can run it.
	Large bool
}

// Kinds lists them all.
var Kinds = []Kind{
	timed("trunk", "8 pairs with one transfer each on 8 × 50 Mbit/s, 20 ms queues, round trip 1 to 10 ms", func(r *rand.Rand) *Farm {
		return Trunk(8, 1, Between(r, ms, 10*ms))
	}),
	timed("trunk40", "trunk, at 40 ms", func(*rand.Rand) *Farm { return Trunk(8, 1, 40*ms) }),
	timed("trunk40x2", "trunk40, for 4 pairs with two transfers each", func(*rand.Rand) *Farm { return Trunk(4, 2, 40*ms) }),
	timed("trunk-wide", "32 pairs on 32 × 12.5 Mbit/s at 5 ms", func(*rand.Rand) *Farm {
		f := Trunk(32, 1, 5*ms)
		f.Rates = slices.Repeat([]float64{12.5 * mbit}, 32)
		return f
	}),
	timed("star", "one server and 30 clients with a transfer each, on 32 × 20 Mbit/s at 1 to 10 ms", func(r *rand.Rand) *Farm {
		f := Star(30, Between(r, ms, 10*ms))
		f.Rates = slices.Repeat([]float64{20 * mbit}, 32)
		return f
	}),
	timed("slow-paths", "one transfer on that trunk, where six paths have a quarter of the rate", func(r *rand.Rand) *Farm {
		return MostlySlow(Between(r, ms, 10*ms))
	}),
	timed("leaf-up", "8 pairs on a leaf and spine fabric, whose servers share one leaf", func(*rand.Rand) *Farm { return LeafAndSpine(1, 4) }),
	timed("leaf-down", "the same where the clients do", func(*rand.Rand) *Farm { return LeafAndSpine(4, 1) }),
	timed("farm", "a whole farm, drawn from the seed", Draw),
	night("night60", "60 hosts in three sites fetch a file each", 60, 0),
	night("night", "the same for 900", 900, 0),
	night("night-half", "night, with half of them on Nebula", 900, 0.5),
}

func timed(name, about string, draw func(*rand.Rand) *Farm) Kind {
	return Kind{Name: name, About: about, Draw: draw, From: 4 * time.Second, End: 12 * time.Second}
}

func night(name, about string, hosts int, nebulas float64) Kind {
	return Kind{Name: name, About: about, Draw: func(r *rand.Rand) *Farm { return Night(r, hosts, nebulas) }, End: time.Hour, Large: hosts > 100}
}
