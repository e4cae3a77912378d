// Package farm describes many hosts that share one fabric, and places their flows as a scheduler that knows everything would.
// The lab and the simulation run the same farms, so that each can be checked against the other.
package farm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	ms   = time.Millisecond
	mbit = 1e6
)

// Farm is a fabric, its hosts and their work.
type Farm struct {
	// Rates has each path's, in bit/s. On a trunk a packet waits in one queue. With Spine it waits in two,
	// each of that rate: from its sender's leaf to the spine, and from the spine to its receiver's leaf.
	Rates                    []float64
	Spine                    bool
	RoundTrip, Queue, Jitter time.Duration
	// Algorithm is TCP's: cubic or bbr.
	Algorithm string
	// Hosts begins with the servers. No leaf has both a server and a client, except at night.
	Hosts       []Host
	Connections []Connection
}

// Host is a server or a client.
type Host struct {
	Leaf int
	// Nebula says that it runs Nebula, so that all its flows with one peer take one path, whatever is being measured.
	Nebula bool
}

// Connection is a client's fetching of files, one after another, each over a new TCP connection.
type Connection struct {
	Client int
	Files  []File
}

// File is fetched from a server after a pause. One of Size 0 is endless.
type File struct {
	Pause  time.Duration
	Server int
	Size   int64
}

// Leaves returns how many there are.
func (f *Farm) Leaves() (n int) {
	for _, h := range f.Hosts {
		n = max(n, h.Leaf+1)
	}
	return n
}

// Pair is two hosts' places in Hosts.
type Pair struct{ Server, Client int }

// Pairs returns those that have a file to move.
func (f *Farm) Pairs() (pairs []Pair) {
	seen := map[Pair]bool{}
	for _, c := range f.Connections {
		for _, file := range c.Files {
			if pair := (Pair{file.Server, c.Client}); !seen[pair] {
				seen[pair], pairs = true, append(pairs, pair)
			}
		}
	}
	return pairs
}

// Fixed reports whether the flows between two hosts keep to the path that their listen ports hash to.
func (f *Farm) Fixed(p Pair) bool { return f.Hosts[p.Server].Nebula || f.Hosts[p.Client].Nebula }

func (f *Farm) String() string {
	lasting, nebulas, fabric := 0, 0, "trunk"
	for _, c := range f.Connections {
		if c.Files[0].Size == 0 {
			lasting++
		}
	}
	for _, h := range f.Hosts {
		if h.Nebula {
			nebulas++
		}
	}
	if f.Spine {
		fabric = fmt.Sprint(f.Leaves(), " leaves")
	}
	return fmt.Sprintf("%s, %d paths of %.0f to %.0f Mbit/s, round trip %v, queue %v, jitter %v; %d hosts, %d on Nebula; %d connections, %d lasting, %s",
		fabric, len(f.Rates), slices.Min(f.Rates)/mbit, slices.Max(f.Rates)/mbit, f.RoundTrip.Round(ms/100), f.Queue.Round(ms), f.Jitter.Round(ms/100),
		len(f.Hosts), nebulas, len(f.Connections), lasting, f.Algorithm)
}

// Trunk returns pairs of hosts, each with some endless transfers, on 8 paths of 50 Mbit/s with 20 ms queues and 0.5 ms of jitter.
func Trunk(pairs, transfers int, roundTrip time.Duration) *Farm {
	f := &Farm{Rates: slices.Repeat([]float64{50 * mbit}, 8), RoundTrip: roundTrip, Queue: 20 * ms, Jitter: ms / 2, Algorithm: "cubic"}
	f.Hosts = slices.Concat(make([]Host, pairs), slices.Repeat([]Host{{Leaf: 1}}, pairs))
	for i := range pairs * transfers {
		f.Connections = append(f.Connections, Connection{Client: pairs + i%pairs, Files: []File{{Server: i % pairs}}})
	}
	return f
}

// Star returns a Trunk on which one server has a transfer to each of some clients.
func Star(clients int, roundTrip time.Duration) *Farm {
	f := Trunk(clients, 1, roundTrip)
	f.Hosts = f.Hosts[clients-1:]
	for i := range f.Connections {
		f.Connections[i] = Connection{Client: 1 + i, Files: []File{{}}}
	}
	return f
}

// MostlySlow returns one transfer on a Trunk where six paths have a quarter of the rate.
func MostlySlow(roundTrip time.Duration) *Farm {
	f := Trunk(1, 1, roundTrip)
	for i := range 6 {
		f.Rates[i] /= 4
	}
	return f
}

// LeafAndSpine returns Trunk's 8 pairs with a round trip of 2 ms, with the servers dealt out to some leaves and the clients to others.
// The side with fewer leaves has the bottleneck.
func LeafAndSpine(serverLeaves, clientLeaves int) *Farm {
	const pairs = 8
	f := Trunk(pairs, 1, 2*ms)
	f.Spine = true
	for i := range pairs {
		f.Hosts[i].Leaf, f.Hosts[pairs+i].Leaf = i%serverLeaves, serverLeaves+i*clientLeaves/pairs
	}
	return f
}

// Between draws evenly on a logarithmic scale.
func Between[T ~int | ~int64 | ~float64](r *rand.Rand, least, most T) T {
	return T(float64(least) * math.Pow(float64(most)/float64(least), r.Float64()))
}

// pareto draws a size with a heavy tail.
func pareto(r *rand.Rand, least, most float64) int64 {
	const shape = 1.2
	return int64(min(least*math.Pow(1-r.Float64(), -1/shape), most))
}

// Draw returns a whole farm. Its paths add up to no more than 400 Mbit/s from each leaf, so that 8 cores can run it.
func Draw(r *rand.Rand) *Farm {
	const filesEach = 64 // more than a trial has time for
	oneIn := func(n int) bool { return r.IntN(n) == 0 }
	paths := Between(r, 4, 17)
	rate := Between(r, 20*mbit, 400*mbit/float64(paths))
	f := &Farm{
		Rates: slices.Repeat([]float64{rate}, paths), Spine: oneIn(2), Algorithm: []string{"cubic", "bbr"}[r.IntN(2)],
		RoundTrip: Between(r, ms/5, 80*ms), Queue: Between(r, 10*ms, 50*ms), Jitter: Between(r, ms/50, ms),
	}
	if oneIn(2) {
		f.Rates[r.IntN(paths)] /= Between(r, 2.0, 8)
	}
	serverLeaves, clientLeaves := 1, 1
	if f.Spine {
		serverLeaves, clientLeaves = 1+r.IntN(2), 1+r.IntN(3)
	}
	nebulas, lasting, most := []float64{0, 0.1, 0.3}[r.IntN(3)], []float64{0, 0.5, 1}[r.IntN(3)], []int{1, 2, 8}[r.IntN(3)]
	servers := max(serverLeaves, Between(r, 1, 7))
	for i := range servers {
		f.Hosts = append(f.Hosts, Host{Leaf: i % serverLeaves, Nebula: i > 0 && r.Float64() < nebulas})
	}
	popular := rand.NewZipf(r, 1.1, 1, uint64(servers-1))
	for wanted := int(float64(paths*min(serverLeaves, clientLeaves)) * Between(r, 0.7, 2.5)); len(f.Connections) < wanted || len(f.Hosts) < servers+2; {
		client, usual, lasts := len(f.Hosts), int(popular.Uint64()), r.Float64() < lasting
		f.Hosts = append(f.Hosts, Host{Leaf: serverLeaves + client%clientLeaves, Nebula: r.Float64() < nebulas})
		start := time.Duration(r.Int64N(int64(2 * time.Second)))
		for range Between(r, 1, most+1) {
			files := []File{{Pause: start, Server: usual}}
			for i := 0; !lasts && i < filesEach; i++ {
				// The least takes a path half a second.
				files[i].Size = pareto(r, rate/8/2, 10*rate/8)
				files = append(files, File{Pause: Between(r, 10*ms, time.Second), Server: int(popular.Uint64()), Size: 1})
			}
			f.Connections = append(f.Connections, Connection{client, files})
		}
	}
	return f
}

// Night returns a night's work for 900 hosts in three sites, scaled down to 8 paths of 10 Mbit/s in and out of each site.
// One host in 30 is a server. Each of the others fetches one file from another site, over one connection or, one time in five, over four.
// They begin at random times within a span that makes the demand 85% of the fabric.
func Night(r *rand.Rand, hosts int, nebulas float64) *Farm {
	const sites, rate, demand = 3, 10 * mbit, 0.85
	f := &Farm{Rates: slices.Repeat([]float64{rate}, 8), Spine: true, RoundTrip: 10 * ms, Queue: 30 * ms, Jitter: ms / 2, Algorithm: "cubic"}
	each := max(1, hosts/30/sites) // servers in a site
	popular := rand.NewZipf(r, 1.1, 1, uint64(each-1))
	var bits float64
	for i := range hosts {
		f.Hosts = append(f.Hosts, Host{Leaf: i % sites, Nebula: r.Float64() < nebulas})
		if i < each*sites {
			continue
		}
		file, parts := File{Server: int(popular.Uint64())*sites + (i+1+r.IntN(sites-1))%sites, Size: pareto(r, rate/8, 12*rate/8)}, 1
		if r.IntN(5) == 0 {
			parts = 4
		}
		// For now the pause is a share of the span, in seconds.
		file.Pause, bits = time.Duration(r.Int64N(int64(time.Second))), bits+8*float64(file.Size)*float64(parts)
		for range parts {
			f.Connections = append(f.Connections, Connection{i, []File{file}})
		}
	}
	span := bits / (demand * sites * rate * float64(len(f.Rates)))
	for _, c := range f.Connections {
		c.Files[0].Pause = time.Duration(float64(c.Files[0].Pause) * span)
	}
	return f
}
