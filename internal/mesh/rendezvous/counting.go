package rendezvous

import (
	"net/netip"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A NAT that counts its ports upward soon leaves behind the one that a lighthouse sees. So before a host asks for a scan, it shows the
// lighthouse two new sessions. If their ports are close, the next will be close to them too.
const (
	// Ports are shown once in showGap, and showLead ahead of the message that needs them, which may take a quicker path.
	showGap, showLead = 10 * time.Second, 60 * time.Millisecond
	// countedGap is the most that two ports differ by, if they were handed out one after the other.
	countedGap = 16
)

// showing is when this host last showed its ports to a lighthouse.
type showing struct{ at mono.Time }

// shown is the last two ports that a host has shown to this lighthouse, newest first.
type shown struct {
	ports [2]netip.AddrPort
	at    mono.Time
}

// sendToScanner sends a message that may have its receiver scan this host's ports.
func (a *Agent) sendToScanner(lighthouse *hostmap.Tunnel, msg wire.Rendezvous, now mono.Time) {
	s := hostmap.StateOf[showing](lighthouse)
	if a.mesh.NAT(lighthouse) != wire.ChangesPorts || msg.Need == wire.NeedPunch || s.at != 0 && now.Sub(s.at) < showGap {
		a.sendBy(lighthouse, msg, now)
		return
	}
	s.at = now
	for range len(shown{}.ports) { // a lighthouse that does not know the step passes nothing back to its sender
		a.mesh.SignalAnew(lighthouse, &wire.Rendezvous{Step: wire.StepShow, Peer: lighthouse.Own.Cert.Networks()[0].Addr()}, now)
	}
	a.after(showLead, now, func(now mono.Time) { a.sendBy(lighthouse, msg, now) })
}

func noteShown(t *hostmap.Tunnel, from netip.AddrPort, now mono.Time) {
	if s := hostmap.StateOf[shown](t); from != s.ports[0] {
		*s = shown{[2]netip.AddrPort{from, s.ports[0]}, now}
	}
}

// countedTo returns the port that a host's NAT has counted up to, if it has just shown that.
func countedTo(t *hostmap.Tunnel, now mono.Time) (netip.AddrPort, bool) {
	s := hostmap.StateOf[shown](t)
	return s.ports[0], s.at != 0 && now.Sub(s.at) < 2*showGap && near(s.ports[0], s.ports[1], countedGap)
}

func near(a, b netip.AddrPort, ports uint16) bool {
	return a.Addr() == b.Addr() && max(a.Port(), b.Port())-min(a.Port(), b.Port()) <= ports
}
