package daemon

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"laneway/internal/api"
	"laneway/internal/doctor"
	"laneway/internal/firewall"
	"laneway/internal/flowcount"
	"laneway/internal/mono"
	"laneway/internal/packet"
)

// unansweredAge is how long a connection that got no reply stays in a sample.
const unansweredAge = time.Minute

// rawSample is a sample before it has the peers' names.
type rawSample struct {
	seconds    float64
	flows      map[flowcount.Key]flowcount.Count
	unanswered []packet.Flow
}

// takeSample looks at the traffic for a while.
func (b *backend) takeSample(ctx context.Context, span time.Duration) (*rawSample, error) {
	since := mono.Now().Add(-unansweredAge)
	waiting := b.parts.firewall.Unanswered(since)
	began, counts := time.Now(), flowcount.New()
	end := b.parts.plane.CountFlows(counts)
	select {
	case <-time.After(span):
	case <-ctx.Done():
	}
	end()
	w := &rawSample{flows: counts.All(), seconds: time.Since(began).Seconds()}
	// Every connection is unanswered for its first round trip, so it must be so at both ends of the sample.
	for flow := range b.parts.firewall.Unanswered(since) {
		if waiting[flow] {
			w.unanswered = append(w.unanswered, flow)
		}
	}
	return w, ctx.Err()
}

// addSample describes what concerns the peers in s. If those are a chosen few, each gets its verdict.
func (b *backend) addSample(s *api.Status, w *rawSample, chosen bool) {
	peers := map[netip.Addr]*api.Peer{}
	for i, p := range s.Peers {
		for _, addr := range p.Addrs {
			peers[addr] = &s.Peers[i]
		}
	}
	sample := &api.Sample{Seconds: w.seconds, Flows: []api.Flow{}, Refusals: []api.Refusal{}, Unanswered: []api.Connection{}}
	for key, count := range w.flows {
		rate, packetRate := 8*float64(count.Bytes)/w.seconds, float64(count.Packets)/w.seconds
		switch p := peers[key.Peer]; {
		case p == nil:
		case key.Target.IsValid():
			sample.Relayed = append(sample.Relayed, api.Relayed{PeerAddr: p.Addrs[0], Target: key.Target, Outbound: key.Outbound, Rate: rate, PacketRate: packetRate})
		default:
			sample.Flows = append(sample.Flows, api.Flow{
				Connection: describeFlow(key.Flow, key.Outbound, p.Name, key.Peer), Class: className(key.Class), Lane: count.Lane, Lanes: count.Stripe(),
				Rate: rate, PacketRate: packetRate,
			})
		}
	}
	now := mono.Now()
	for _, r := range b.parts.firewall.Refusals(now) {
		if !chosen || peers[r.PeerAddr] != nil {
			sample.Refusals = append(sample.Refusals, api.Refusal{
				Connection: describeFlow(r.Flow, r.Direction == firewall.Outbound, r.Peer, r.PeerAddr),
				Reason:     r.Verdict.String(), Packets: r.Packets, AgoSeconds: max(now.Sub(r.Last), 0).Seconds(),
			})
		}
	}
	for _, flow := range w.unanswered {
		if p := peers[flow.DstAddr()]; p != nil && len(sample.Unanswered) < api.MaxFlows {
			sample.Unanswered = append(sample.Unanswered, describeFlow(flow, true, p.Name, p.Addrs[0]))
		}
	}
	slices.SortFunc(sample.Flows, func(a, b api.Flow) int { return cmp.Or(cmp.Compare(b.Rate, a.Rate), a.From.Compare(b.From)) })
	slices.SortFunc(sample.Refusals, func(a, b api.Refusal) int { return cmp.Compare(a.AgoSeconds, b.AgoSeconds) })
	slices.SortFunc(sample.Unanswered, func(a, b api.Connection) int { return cmp.Or(a.To.Compare(b.To), a.From.Compare(b.From)) })
	sample.Flows = sample.Flows[:min(len(sample.Flows), api.MaxFlows)]
	slices.SortFunc(sample.Relayed, func(a, b api.Relayed) int { return cmp.Compare(b.Rate, a.Rate) })
	sample.Relayed = sample.Relayed[:min(len(sample.Relayed), api.MaxFlows)]
	s.Sample = sample
	if chosen {
		for i, p := range s.Peers {
			s.Peers[i].Verdict = doctor.Verdict(s.Host, p, sample)
		}
	}
}

var protoNames = map[uint8]string{packet.TCP: "tcp", packet.UDP: "udp", packet.ICMP: "icmp", packet.ICMPv6: "icmp"}

func describeFlow(f packet.Flow, outbound bool, peer string, peerAddr netip.Addr) api.Connection {
	return api.Connection{
		Peer: peer, PeerAddr: peerAddr, Outbound: outbound, Proto: cmp.Or(protoNames[f.Proto], strconv.Itoa(int(f.Proto))),
		From: netip.AddrPortFrom(f.SrcAddr(), f.SrcPort), To: netip.AddrPortFrom(f.DstAddr(), f.DstPort),
	}
}

// logRefusals returns the firewall's way to the log.
func logRefusals(log *slog.Logger) func(firewall.Refusal) {
	return func(r firewall.Refusal) {
		if !log.Enabled(context.Background(), slog.LevelDebug) {
			return
		}
		c := describeFlow(r.Flow, r.Direction == firewall.Outbound, r.Peer, r.PeerAddr)
		log.Debug("The firewall refused a packet", "peer", c.Peer, "addr", c.PeerAddr, "direction", r.Direction.String(),
			"proto", c.Proto, "from", c.From, "to", c.To, "reason", r.Verdict.String(), "packets", r.Packets)
	}
}
