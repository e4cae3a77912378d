package daemon

import (
	"cmp"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/lanes"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// describePeers appends to all the peers that were read at a recent time.
func describePeers(all []api.Peer, peers []mesh.PeerStatus, read mono.Time) []api.Peer {
	wall := time.Now()
	for _, p := range peers {
		all = append(all, describePeer(p, read, wall))
	}
	return all
}

var tcpEnds = map[underlay.Carrier]api.TCP{underlay.DialledTCP: api.TCPDialled, underlay.AcceptedTCP: api.TCPAccepted}

func describePeer(p mesh.PeerStatus, now mono.Time, wall time.Time) api.Peer {
	traffic := api.Traffic{TxBytes: p.Activity.TxBytes, RxBytes: p.Activity.RxBytes}
	peer := api.Peer{
		Name:        p.Peer.Name,
		Addrs:       p.Peer.Addrs,
		Software:    software(p),
		Lighthouse:  p.Lighthouse,
		Relay:       p.Relay,
		TCP:         tcpEnds[p.Carrier],
		Certificate: describeCertificate(p.Peer.Cert, p.Peer.Fingerprint),
		Tunnels:     p.Tunnels,
		LocalIndex:  uint32(p.LocalIndex),
		RemoteIndex: uint32(p.RemoteIndex),
		AgeSeconds:  now.Sub(p.Since).Seconds(),
		HeardAgo:    max(now.Sub(max(p.Activity.Heard, p.Since)), 0).Seconds(),
		Silent:      p.Suspect,
		Dropping:    p.Dropping,
		Forbidden:   p.Forbidden,
		FullCap:     p.FullCap,
		Traffic:     traffic,
		TxPackets:   p.Activity.TxPackets,
		RxPackets:   p.Activity.RxPackets,
		RTTMillis:   api.Millis(p.RTT),
		WhyNoLanes:  "the peer runs Nebula, which has one tunnel to each host",
		Base:        api.Lane{State: api.LaneUp, Local: p.Local, LocalPort: p.LocalPort, Remote: p.Remote, Traffic: traffic, RTTMillis: api.Millis(p.RTT)},
		Lanes:       []api.Lane{},
		Pairs:       []api.Pair{},
		Moves:       []api.Move{},
	}
	peer.RxLost, peer.Base.RxLost, peer.Base.RxLoss, peer.Base.Loss = p.Lost, p.Lost, p.Loss.In, p.Loss.Out
	peer.TxLoss, peer.RxLoss = p.Loss.Out, p.Loss.In
	if d := p.Duplicate; d.Remotes != nil {
		peer.Duplicate = &api.Duplicate{Remotes: d.Remotes, AgoSeconds: now.Sub(d.Last).Seconds()}
	}
	moves := p.Moves
	if l := p.Lanes; l != nil {
		peer.LanesWanted, peer.WhyNoLanes, peer.PathMTU = l.Wanted, l.WhyNoLanes, l.PathMTU
		peer.Version, peer.Condition = l.PeerVersion, api.UnpackCondition(l.PeerCondition)
		peer.TxLost, peer.RxLost, peer.Bottlenecks, peer.RxBottlenecks = l.TxLost, l.RxLost, l.Bottlenecks, l.RxBottlenecks
		peer.TxLoss, peer.RxLoss = l.TxLoss, l.RxLoss
		peer.TxShare, peer.RxShare = 8*l.TxShare, 8*l.RxShare
		peer.TxLossLight, peer.RxLossLight = l.TxLossLight, l.RxLossLight
		peer.TxLosing, peer.RxLosing = l.TxLosing, l.RxLosing
		peer.TxLossAge, peer.RxLossAge = lossAge(l.TxLoss, l.TxLossPeriod, now), lossAge(l.RxLoss, l.RxLossPeriod, now)
		peer.TxUnconfirmed, peer.MaxBottlenecks, peer.RxMaxBottlenecks = l.TxUnconfirmed, l.MaxBottlenecks, l.RxMaxBottlenecks
		peer.RTTMillis = api.Millis(cmp.Or(l.RTT, p.RTT))
		peer.Base = describeLane(l.Base)
		peer.Base.RTTMillis = cmp.Or(peer.Base.RTTMillis, peer.RTTMillis)
		peer.TxRate, peer.RxRate = l.Base.TxRate, l.Base.RxRate
		for _, lane := range l.Lanes {
			peer.Lanes = append(peer.Lanes, describeLane(lane))
			peer.TxRate, peer.RxRate = peer.TxRate+lane.TxRate, peer.RxRate+lane.RxRate
		}
		for _, pair := range l.Pairs {
			peer.Pairs = append(peer.Pairs, api.Pair{Local: pair.Route.Local, Remote: pair.Route.Addr.Addr(), State: api.PairState(pair.State)})
		}
		moves = slices.Concat(moves, l.Moves)
		slices.SortStableFunc(moves, func(a, b lanes.Move) int { return cmp.Compare(a.At, b.At) })
	} else if p.Remote.IsValid() {
		peer.Pairs = append(peer.Pairs, api.Pair{Local: p.Local, Remote: p.Remote.Addr(), State: api.PairUsed})
	}
	for _, m := range moves {
		peer.Moves = append(peer.Moves, api.Move{Time: wall.Add(m.At.Sub(now)), Lane: m.Lane, From: m.From, To: m.To, Reason: m.Reason})
	}
	return peer
}

func lossAge(loss float64, measured lanes.Period, now mono.Time) api.Age {
	if loss == 0 {
		return api.Age{}
	}
	return api.Age{From: now.Sub(measured.From).Seconds(), To: now.Sub(measured.To).Seconds()}
}

func software(p mesh.PeerStatus) api.Software {
	if p.Laneway {
		return api.Laneway
	}
	return api.Nebula
}

func describeLane(l lanes.LaneStatus) api.Lane {
	return api.Lane{
		Number:        l.Number,
		State:         api.LaneState(l.State),
		Local:         l.Local,
		LocalPort:     l.LocalPort,
		Remote:        l.Remote,
		Traffic:       api.Traffic{TxBytes: l.TxBytes, RxBytes: l.RxBytes, TxRate: l.TxRate, RxRate: l.RxRate},
		RTTMillis:     api.Millis(l.RTT),
		QueueMillis:   api.Millis(l.Queue),
		Loss:          l.Loss,
		Flows:         l.Flows,
		Full:          l.Full,
		RxFlows:       l.RxFlows,
		RxFull:        l.RxFull,
		FullUnknown:   l.FullUnknown,
		RxFullUnknown: l.RxFullUnknown,
		RxLoss:        l.RxLoss,
		TxLost:        l.TxLost,
		RxLost:        l.RxLost,
		ECNFault:      string(l.ECNFault),
		WindowBytes:   l.Window,
		WindowRate:    l.WindowRate,
		TxRepaired:    l.TxRepaired,
	}
}

func describePending(p mesh.PendingStatus, now mono.Time) api.Pending {
	pending := api.Pending{
		Addr: p.Addr, AgeSeconds: now.Sub(p.Since).Seconds(), Attempts: p.Attempts,
		Remotes: p.Remotes, Relays: p.Relays, LastError: p.LastError, Failed: p.Failed, Forbidden: p.Forbidden,
	}
	if p.Answer != nil {
		pending.PeerNAT, pending.Refused = natKinds[p.Answer.NAT], p.Answer.Step == wire.StepRefusal
	}
	return pending
}

var natKinds = [...]string{wire.NoNAT: api.NATNone, wire.KeepsPorts: api.NATKeepsPorts, wire.ChangesPorts: api.NATChangesPorts}

func describeNAT(n mesh.NATStatus, cfg *config.Config) api.NAT {
	nat := api.NAT{Kind: api.NATUnknown, Seen: n.Seen, Sessions: n.Sessions, MaxSessions: cfg.Lanes.NAT.Sessions, HasRelay: len(cfg.Relay.Relays) > 0}
	if len(n.Seen) > 0 {
		nat.Kind = natKinds[n.Kind]
	}
	return nat
}

func describeCertificate(c cert.Certificate, fingerprint string) api.Certificate {
	return api.Certificate{
		Version: int(c.Version()), Fingerprint: fingerprint, Groups: c.Groups(),
		NotBefore: c.NotBefore(), NotAfter: c.NotAfter(),
	}
}
