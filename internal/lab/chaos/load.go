package chaos

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// sizeMixes are the payloads of a pair's UDP flows: small, nearly full, and
// whole datagrams among fragmented ones.
var sizeMixes = [][]int{{64}, {1300}, {200, 900, 64, 3000}}

// steadyStreams is how many connections each direction of a pair keeps busy.
const steadyStreams = 2

// underTest reports whether a host runs Laneway, or in the control stands in for one that does.
func (r *run) underTest(h *lab.Host) bool { return h.Index%2 == 0 || r.isRented(h) }

// startLoad gives pairs steady UDP and TCP at very different rates, and has
// every host pull files in bursts. The direct Laneway pairs without the first host get
// only the bursts, so they idle and wake.
func (r *run) startLoad(ctx context.Context, group *errgroup.Group) {
	rng := rand.New(rand.NewPCG(r.record.Seed, 1))
	hosts := r.lab.Hosts
	for _, from := range hosts {
		for _, to := range hosts {
			ours := r.underTest(from) && r.underTest(to)
			relayed := r.behindNAT(from) && r.behindNAT(to) || r.isRented(from) || r.isRented(to)
			if from == to || ours && from != hosts[0] && to != hosts[0] && !relayed {
				continue
			}
			// The busiest pair, a sixteenth of a path, is the first two Laneway hosts.
			share := float64(r.PathRate) / 16 / float64(1+rng.IntN(4*len(hosts)))
			if ours && from.Index+to.Index == 2 {
				share = float64(r.PathRate) / 16
			}
			seed := rng.Uint64()
			group.Go(func() error { return r.steadyTCP(ctx, from, to, share, seed) })
			for i, sizes := range sizeMixes {
				o := traffic.UDPOptions{Rate: max(share/8/1500, 50), Sizes: sizes, Seed: seed + uint64(i), Port: r.pairPort(from, to, steadyStreams+i)}
				group.Go(func() error { return r.steadyUDP(ctx, from, to, o) })
			}
		}
	}
	// Paths whose delays differ let a move reorder a quick flow on the wire, and a Nebula host does not repair that.
	if quick := (traffic.UDPOptions{Rate: 1000, Sizes: []int{64}, Seed: r.Seed}); r.RoundTrip > 0 {
		group.Go(func() error { return r.steadyUDP(ctx, hosts[2], hosts[1], quick) })
	}
	group.Go(func() error { return r.bursts(ctx) })
	for _, c := range r.Clients {
		group.Go(func() error { return r.realClients(ctx, c) })
	}
}

func (r *run) steadyTCP(ctx context.Context, from, to *lab.Host, rate float64, seed uint64) error {
	result, err := traffic.Bulk(ctx, r.end(from), r.end(to),
		traffic.BulkOptions{Streams: steadyStreams, Rate: rate, Congestion: "cubic", Grace: recoveryLimit, Seed: seed, Port: r.pairPort(from, to, 0)})
	if err != nil {
		return err
	}
	for _, s := range result.Streams {
		r.addTransfer(Transfer{Pair: Pair{from.Name, to.Name}, Client: "TCP", At: result.Start.Sub(r.start), StreamResult: s})
	}
	return nil
}

func (r *run) addTransfer(t Transfer) {
	t.Timeline = nil
	r.Locked(func() { r.record.Transfers = append(r.record.Transfers, t) })
}

func (r *run) steadyUDP(ctx context.Context, from, to *lab.Host, o traffic.UDPOptions) error {
	result, err := traffic.UDP(ctx, r.end(from), r.end(to), o)
	if err != nil {
		return err
	}
	d := Datagrams{Pair: Pair{from.Name, to.Name}, At: result.Start.Sub(r.start), For: min(o.Duration, result.Elapsed), FlowResult: result.Flows[0]}
	r.Locked(func() { r.record.Datagrams = append(r.record.Datagrams, d) })
	return nil
}

func (r *run) bursts(ctx context.Context) error {
	var servers []netip.AddrPort
	for _, h := range r.lab.Hosts {
		s, err := traffic.Serve(r.end(h), r.serverPort(h), "cubic")
		if err != nil {
			return err
		}
		defer s.Close()
		servers = append(servers, s.Addr)
	}
	var group errgroup.Group
	for i, client := range r.lab.Hosts {
		group.Go(func() error {
			others := slices.Delete(slices.Clone(r.lab.Hosts), i, i+1)
			result, err := traffic.Zipf(ctx, []traffic.Endpoint{r.end(client)}, slices.Delete(slices.Clone(servers), i, i+1), traffic.ZipfOptions{
				MaxSize: int64(r.PathRate / 8 / 2), Parallel: 2, Think: 500 * time.Millisecond, Grace: recoveryLimit, Seed: r.record.Seed + uint64(i),
			})
			if err != nil {
				return err
			}
			for _, p := range result.Pulls {
				r.addTransfer(Transfer{Pair: Pair{others[p.Server].Name, client.Name}, Client: "pull", At: result.Start.Sub(r.start) + p.At, StreamResult: p.StreamResult})
			}
			return nil
		})
	}
	return group.Wait()
}
