package relay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/hostmap/hostmaptest"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// story is a Manager whose peers are played by a script. A call of the Mesh that no script expects panics.
type story struct {
	Mesh
	*hostmaptest.Rig
	relays  *Manager
	entries []*Entry
	shown   map[*Entry]string
	states  map[*Entry]State
	// seen has each change of state that any story has shown.
	seen map[[2]State]bool
}

func (s *story) Ready(target netip.Addr, relayTunnel *hostmap.Tunnel, _ plane.Path, _ mono.Time) {
	s.Say("ready for a handshake with %s, through %s", hostmaptest.Name(target), s.NameOf(relayTunnel))
}

func (s *story) Remove(t *hostmap.Tunnel, why string, now mono.Time) {
	s.Say("tunnel %s ends: %s", s.NameOf(t), why)
	if s.Table.Delete(t); t.Primary() {
		s.Table.SetPrimary(t.Peer, nil)
	}
	s.relays.Forget(t, now)
}

func (s *story) Dial(addr netip.Addr, _ mono.Time) { s.Say("dial %s", hostmaptest.Name(addr)) }

func (s *story) EnsureClosed(t *hostmap.Tunnel, _ mono.Time) { s.Say("close %s", s.NameOf(t)) }

func (*story) AfterCloses(_ *hostmap.Tunnel, _ netip.Addr, request func(mono.Time), now mono.Time) {
	request(now)
}

func (*story) Health(*hostmap.Tunnel) hostmap.Health        { return hostmap.Health{} }
func (*story) AwaitAnswer(*hostmap.Tunnel, bool, mono.Time) {}
func (*story) Requested(*hostmap.Tunnel, mono.Time)         {}
func (*story) WakeLanes(*hostmap.Tunnel, mono.Time)         {}

func (*story) RelaysOf(netip.Addr) []netip.Addr { return nil }

// do runs one of:
//
//	am-relay
//	new-certificate
//	old-peers
//	tunnel NAME laneway|nebula [RELAY-TUNNEL]
//	request RELAY TARGET
//	receive request|response FROM TO TUNNEL
//	round-trip TUNNEL DURATION
//	end TUNNEL
//	wait DURATION
func (s *story) do(t *testing.T, d *datadriven.TestData) string {
	arg := func(i int) string { return d.CmdArgs[i].Key }
	addr := func(i int) netip.Addr { return hostmaptest.Addr(arg(i)) }
	switch d.Cmd {
	case "am-relay":
		s.Self.Config.Relay.AmRelay = true
	case "new-certificate":
		s.Self.Identity = s.Identity("self")
	case "old-peers":
		s.PeerVersions = []cert.Version{cert.Version1}
	case "tunnel":
		host := hostmaptest.HostOf(arg(0))
		old, path := s.Table.Primary(hostmaptest.Addr(host)), plane.Path{Addr: hostmaptest.Underlay(host)}
		if len(d.CmdArgs) > 2 {
			path = entriesOf(s.Tunnel(arg(2))).byTarget[hostmaptest.Addr(host)].relay.Path()
		}
		if s.AddPrimary(arg(0), arg(1) == "laneway", path); old != nil {
			s.relays.Migrate(old, s.Now)
		}
	case "request":
		s.relays.Request(addr(0), addr(1), false, s.Now)
	case "receive":
		s.receive(arg(0) == "response", addr(1), addr(2), s.Tunnel(arg(3)))
	case "round-trip":
		s.Tunnel(arg(0)).RTT = hostmaptest.Must(time.ParseDuration(arg(1)))
	case "end":
		s.Remove(s.Tunnel(arg(0)), "closed", s.Now)
	case "wait":
		s.Wait(hostmaptest.Must(time.ParseDuration(arg(0))), s.showChanges)
	default:
		t.Fatalf("%s: no command %q", d.Pos, d.Cmd)
	}
	s.showChanges()
	return s.Transcript()
}

func (s *story) receive(response bool, from, to netip.Addr, on *hostmap.Tunnel) {
	const theirs = 99
	msg := wire.RelayControl{Type: wire.RelayRequest, Form: wire.NewForm, From: from, To: to, InitiatorIndex: theirs}
	if response {
		e := entriesOf(on).order.Front().Value.(*Entry)
		msg.Type, msg.InitiatorIndex, msg.ResponderIndex = wire.RelayResponse, e.local, theirs
	}
	s.relays.Handle(on, msg.Append(nil), s.Now)
}

func (s *story) showChanges() {
	for each := s.relays.order.Front(); each != nil; each = each.Next() {
		if e := each.Value.(*Entry); !slices.Contains(s.entries, e) {
			s.entries = append(s.entries, e)
		}
	}
	for _, e := range s.entries {
		if text := s.describe(e); text != s.shown[e] {
			s.Say("entry for %s on %s: %s", hostmaptest.Name(e.target), s.NameOf(e.tunnel), text)
			s.seen[[2]State{s.states[e], e.state}] = true
			s.shown[e], s.states[e] = text, e.state
		}
	}
}

func (s *story) describe(e *Entry) string {
	if !s.relays.exists(e) {
		return "removed"
	}
	text := e.state.String()
	for _, t := range s.relays.tunnelsVia(e) {
		text += ", carries " + s.NameOf(t)
	}
	if _, holding := e.relay.Held(s.Now); holding {
		text += ", holds frames"
	}
	if e.onward != nil {
		text += ", forwards to " + s.NameOf(e.onward.tunnel)
	}
	return text
}

// Run with -rewrite to renew the transcripts, and then read the diff.
func TestEntryTranscripts(t *testing.T) {
	seen := map[[2]State]bool{}
	datadriven.Walk(t, "testdata", func(t *testing.T, file string) {
		s := &story{Rig: hostmaptest.New(), shown: map[*Entry]string{}, states: map[*Entry]State{}, seen: seen}
		s.relays = New(s.Env, s)
		datadriven.RunTest(t, file, s.do)
	})
	for from, events := range transitions {
		for _, to := range events {
			if !seen[[2]State{State(from), to}] {
				t.Errorf("no transcript takes an entry from %v to %v", State(from), to)
			}
		}
	}
}
