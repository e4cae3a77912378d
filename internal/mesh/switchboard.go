package mesh

import (
	"net/netip"

	"laneway/internal/handshake"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// switchboard is the Mesh as packages dial, rendezvous, relay and nebula see it. They do not import each other, so every call
// from one of them to another machine is listed here. It decides nothing, and its calls are synchronous.
type switchboard Mesh

// To the dialer.

func (s *switchboard) Dial(addr netip.Addr, now mono.Time) {
	s.dialer.StartForRelay(addr, now)
}

func (s *switchboard) DialRelayed(addr netip.Addr, now mono.Time) {
	s.dialer.StartRelayed(addr, now)
}

func (s *switchboard) Dialling(index wire.Index) (netip.Addr, bool) {
	return s.dialer.Dialling(index)
}

func (s *switchboard) HandleReply(e plane.Event, now mono.Time) {
	s.dialer.HandleReply(e, now)
}

func (s *switchboard) Ready(target netip.Addr, relayTunnel *hostmap.Tunnel, via plane.Path, now mono.Time) {
	s.dialer.RelayReady(target, relayTunnel, via, now)
}

func (s *switchboard) CallAnswered(msg *wire.Rendezvous, now mono.Time) {
	s.dialer.CallAnswered(msg, now)
}

func (s *switchboard) DialFromPool(addr netip.Addr, to netip.AddrPort, ports int, now mono.Time) {
	s.dialer.DialFromPool(addr, to, ports, now)
}

// To package rendezvous.

func (s *switchboard) Call(addr netip.Addr, need wire.Need, now mono.Time) {
	s.rendezvous.Call(addr, need, now)
}

// To the relay manager.

func (s *switchboard) HasEntries(t *hostmap.Tunnel) bool {
	return s.relays.HasEntries(t)
}

func (s *switchboard) RelayTunnel(path plane.Path) *hostmap.Tunnel {
	return s.relays.TunnelOf(path)
}

func (s *switchboard) RequestEntry(relay, target netip.Addr, silent bool, now mono.Time) {
	s.relays.Request(relay, target, silent, now)
}

// To package nebula.

func (s *switchboard) DeadPaths(now mono.Time) bool {
	return s.nebulaPaths.DeadPaths(now)
}

func (s *switchboard) EnsureClosed(t *hostmap.Tunnel, now mono.Time) {
	s.closer.Ensure(t, now)
}

func (s *switchboard) AfterCloses(t *hostmap.Tunnel, target netip.Addr, request func(mono.Time), now mono.Time) {
	s.closer.AfterCloses(t, target, request, now)
}

// To the lifecycle.

func (s *switchboard) Install(res handshake.Result, path plane.Path, now mono.Time) (*hostmap.Tunnel, error) {
	return s.lifecycle.install(agree(s.plane, res), path, now)
}

func (s *switchboard) Accept(t *hostmap.Tunnel, now mono.Time) {
	s.lifecycle.accept(t, now)
}

func (s *switchboard) Close(t *hostmap.Tunnel, why string, now mono.Time) {
	s.lifecycle.close(t, why, now)
}

func (s *switchboard) Remove(t *hostmap.Tunnel, why string, now mono.Time) {
	s.lifecycle.remove(t, why, now)
}

// To liveness and the validator.

func (s *switchboard) Health(t *hostmap.Tunnel) hostmap.Health {
	return health(t)
}

func (s *switchboard) Verify(t *hostmap.Tunnel, why hostmap.Symptom, now mono.Time) {
	s.liveness.verify(t, why, now)
}

func (s *switchboard) AwaitAnswer(t *hostmap.Tunnel, isRelay bool, now mono.Time) {
	s.liveness.awaitAnswer(t, isRelay, now)
}

func (s *switchboard) CheckLighthouses(asked, now mono.Time) {
	s.liveness.checkLighthouses(asked, now)
}

func (s *switchboard) MayEndByHandshake(t *hostmap.Tunnel) {
	mayEndByHandshake(t)
}

// To discovery and roaming.

func (s *switchboard) Query(addr netip.Addr, now mono.Time) {
	s.discoverer.query(addr, now)
}

func (s *switchboard) Called(addr netip.Addr, from netip.AddrPort, now mono.Time) {
	s.discoverer.called(addr, from, now)
}

func (s *switchboard) BehindNAT(t *hostmap.Tunnel) bool {
	return s.discoverer.behindNAT(t)
}

func (s *switchboard) AskToOpen(t *hostmap.Tunnel, ports []int, now mono.Time) {
	s.discoverer.askToOpen(t, ports, now)
}

func (s *switchboard) RelaysOf(addr netip.Addr) []netip.Addr {
	return s.dialer.RelaysTo(addr)
}

func (s *switchboard) Pairs(t *hostmap.Tunnel, costly bool) []plane.Path {
	return s.roaming.pairs(t, costly)
}

func (s *switchboard) Leaving(t *hostmap.Tunnel, now mono.Time) {
	s.roaming.leaving(t, now)
}

func (s *switchboard) Moved(t *hostmap.Tunnel, from plane.Path, why string, now mono.Time) {
	s.roaming.moved(t, from, why, now)
}

// To the lanes, which ignore a tunnel that has none.

func (s *switchboard) ListenPort(t *hostmap.Tunnel) (uint16, bool) {
	return s.lanes.ListenPort(t.Tunnel)
}

func (s *switchboard) Requested(t *hostmap.Tunnel, now mono.Time) {
	s.lanes.Requested(t.Tunnel, now)
}

func (s *switchboard) WakeLanes(t *hostmap.Tunnel, now mono.Time) {
	s.lanes.Wake(t.Tunnel, now)
}

func (s *switchboard) NAT(t *hostmap.Tunnel) wire.NAT {
	if c := s.lanes.Candidates(t.Tunnel); c != nil {
		return c.OwnNAT
	}
	return wire.NoNAT
}

func (s *switchboard) AdjacentPorts(t *hostmap.Tunnel) bool {
	c := s.lanes.Candidates(t.Tunnel)
	return c != nil && c.AdjacentPorts()
}

func (s *switchboard) SignalAnew(t *hostmap.Tunnel, msg wire.LaneMessage, now mono.Time) {
	s.lanes.SignalAnew(t.Tunnel, msg, now)
}

func (s *switchboard) Signal(t *hostmap.Tunnel, msg wire.LaneMessage, now mono.Time) {
	s.lanes.Signal(t.Tunnel, msg, now)
}
