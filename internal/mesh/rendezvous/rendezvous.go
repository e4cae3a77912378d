// Package rendezvous lets two Laneway hosts that cannot reach each other talk through a Laneway lighthouse, as ICE agents do through
// their signalling channel. The callee opens its NAT at once and says what kind it is, or that it refuses the caller's certificate.
// If only one of them has a NAT that keeps ports, that one then guesses the other's: see scan.go.
package rendezvous

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// The last maxRefusals of certificates are remembered for refusalLife.
	maxRefusals = 16
	refusalLife = 10 * time.Second
	// A host acts on messageRate messages a second. A lighthouse passes on any number, as it answers any number of queries.
	messageRate = 200
	// Others can have it send copyRate copies of message 1 a second, after copyBurst.
	copyRate, copyBurst = 32, 512
	// A message that equals the last, within copyTime, is a copy that came by another path.
	copyTime = 100 * time.Millisecond
)

// Mesh is what this package needs of the other machines.
type Mesh interface {
	// NAT returns this host's, as a tunnel's peer sees it.
	NAT(t *hostmap.Tunnel) wire.NAT
	// AdjacentPorts reports whether the NAT of a tunnel's peer has been seen to hand out ports that lie close together.
	AdjacentPorts(t *hostmap.Tunnel) bool
	// Signal sends a message to a Laneway peer, by several paths if one of them may be dead unnoticed.
	Signal(t *hostmap.Tunnel, msg wire.LaneMessage, now mono.Time)
	// SignalAnew sends one by a new session in this host's NAT.
	SignalAnew(t *hostmap.Tunnel, msg wire.LaneMessage, now mono.Time)
	// Called opens this host's NAT to a caller.
	Called(peer netip.Addr, from netip.AddrPort, now mono.Time)
	// CallAnswered takes what a host that is being dialled has said.
	CallAnswered(msg *wire.Rendezvous, now mono.Time)
	// DialFromPool sends message 1 to an address from so many of the pool's ports.
	DialFromPool(peer netip.Addr, to netip.AddrPort, ports int, now mono.Time)
}

// Agent plays each part: caller, callee and lighthouse.
type Agent struct {
	hostmap.Env
	mesh             Mesh
	messages, copies *rate.Limiter
	last             wire.Rendezvous
	lastAt           mono.Time
	refusals         []refusal
	scans            scans
}

// refusal is that of a certificate which claimed an overlay address, and came from an underlay one.
type refusal struct {
	claimed, from netip.Addr
	at            mono.Time
}

// New returns one with nothing under way.
func New(env hostmap.Env, mesh Mesh) *Agent {
	return &Agent{Env: env, mesh: mesh, messages: rate.NewLimiter(messageRate, messageRate), copies: rate.NewLimiter(copyRate, copyBurst)}
}

// Call tells a host that this one cannot reach it.
func (a *Agent) Call(peer netip.Addr, need wire.Need, now mono.Time) {
	a.send(a.sendToScanner, wire.Rendezvous{Step: wire.StepCall, Need: need, Peer: peer}, now)
}

// send goes by every lighthouse, as the peer need not have them all.
func (a *Agent) send(by func(*hostmap.Tunnel, wire.Rendezvous, mono.Time), msg wire.Rendezvous, now mono.Time) {
	for _, addr := range a.Self.Config.Lighthouse.Hosts {
		if t := a.Table.Primary(addr); t != nil {
			by(t, msg, now)
		}
	}
}

func (a *Agent) sendBy(lighthouse *hostmap.Tunnel, msg wire.Rendezvous, now mono.Time) {
	msg.NAT = a.mesh.NAT(lighthouse)
	a.mesh.Signal(lighthouse, &msg, now)
}

// Refused notes a certificate that this host has not accepted.
func (a *Agent) Refused(claimed, from netip.Addr, now mono.Time) {
	a.refusals = slices.DeleteFunc(a.refusals, func(r refusal) bool { return r.claimed == claimed && r.from == from })
	a.refusals = append(a.refusals[max(0, len(a.refusals)-maxRefusals+1):], refusal{claimed, from, now})
}

// Handle takes a message that came on a tunnel.
func (a *Agent) Handle(t *hostmap.Tunnel, msg *wire.Rendezvous, from netip.AddrPort, now mono.Time) {
	lighthouse := &a.Self.Config.Lighthouse
	isOurs := func(addr netip.Addr) bool { return slices.Contains(lighthouse.Hosts, addr) }
	switch seen := msg.Seen.Addr(); {
	case msg.Step == wire.StepShow:
		noteShown(t, from, now)
	case !seen.IsValid() && lighthouse.AmLighthouse:
		a.forward(t, *msg, now)
	case !slices.ContainsFunc(t.Cert.Addrs, isOurs) || !seen.IsGlobalUnicast() || !a.Self.Allows([]netip.Addr{msg.Peer}, seen):
	case *msg == a.last && now.Sub(a.lastAt) < copyTime:
	case hostmap.Allow(a.messages, now):
		a.last, a.lastAt = *msg, now
		a.receive(t, msg, now)
	}
}

// forward vouches for who the sender is, and where.
func (a *Agent) forward(from *hostmap.Tunnel, msg wire.Rendezvous, now mono.Time) {
	to := a.Table.Primary(msg.Peer)
	if to == nil || to.Peer == from.Peer || from.Fixed() {
		return
	}
	msg.Peer, msg.Seen, msg.Adjacent = from.Peer.Addr, from.Path().Addr, a.mesh.AdjacentPorts(from)
	if newest, counts := countedTo(from, now); counts && !near(newest, msg.Seen, sameScan) {
		msg.Seen, msg.Adjacent = newest, true
	}
	a.mesh.Signal(to, &msg, now)
}

func (a *Agent) receive(lighthouse *hostmap.Tunnel, msg *wire.Rendezvous, now mono.Time) {
	switch msg.Step {
	case wire.StepCall:
		if a.hasRefused(msg, now) {
			a.sendBy(lighthouse, wire.Rendezvous{Step: wire.StepRefusal, Peer: msg.Peer}, now)
			return
		}
		a.mesh.Called(msg.Peer, msg.Seen, now)
		answer := a.sendBy
		if msg.NAT == wire.KeepsPorts {
			answer = a.sendToScanner
		}
		answer(lighthouse, wire.Rendezvous{Step: wire.StepAnswer, Need: msg.Need, Peer: msg.Peer}, now)
		a.scanFor(a.mesh.NAT(lighthouse), msg, now)
	case wire.StepAnswer:
		a.mesh.CallAnswered(msg, now)
		a.scanFor(a.mesh.NAT(lighthouse), msg, now)
	case wire.StepRefusal:
		a.mesh.CallAnswered(msg, now)
	case wire.StepScanned:
		a.useScan(msg, now)
	case wire.StepShow:
	}
}

func (a *Agent) hasRefused(call *wire.Rendezvous, now mono.Time) bool {
	return slices.ContainsFunc(a.refusals, func(r refusal) bool {
		return r.claimed == call.Peer && r.from == call.Seen.Addr() && now.Sub(r.at) < refusalLife
	})
}
