package dial

import (
	"net/netip"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"laneway/internal/config"
	"laneway/internal/handshake"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/admit"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/hostmap/hostmaptest"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

var (
	target = hostmaptest.Addr("a")
	direct = plane.Path{Addr: hostmaptest.Underlay("a")}
)

// story is a Dialer whose target is played by a script. A call of the Mesh that no script expects panics.
type story struct {
	Mesh
	*hostmaptest.Rig
	dialer *Dialer
	jobs   []admit.Job
	// shown is the dial's last state in the transcript, and seen has those that any story has shown.
	shown string
	seen  map[string]bool
}

func (s *story) Install(_ handshake.Result, path plane.Path, _ mono.Time) (*hostmap.Tunnel, error) {
	return s.AddPrimary("a", false, path), nil
}

func (*story) Call(netip.Addr, wire.Need, mono.Time) {}

func (s *story) Query(addr netip.Addr, _ mono.Time) {
	if addr == target {
		s.Say("ask the lighthouses")
	}
}

func (s *story) Accept(*hostmap.Tunnel, mono.Time) { s.Say("the new tunnel is accepted") }

func (*story) Health(*hostmap.Tunnel) hostmap.Health  { return hostmap.Health{} }
func (*story) MayEndByHandshake(*hostmap.Tunnel)      {}
func (*story) CheckLighthouses(_, _ mono.Time)        {}
func (*story) DeadPaths(mono.Time) bool               { return false }
func (*story) RelayTunnel(plane.Path) *hostmap.Tunnel { return nil }

func (s *story) do(t *testing.T, d *datadriven.TestData) string {
	switch d.Cmd {
	case "locate": // the target's address becomes known
		s.Self.Config.StaticHosts = []config.StaticHost{{Addr: target, Remotes: []config.HostPort{{Host: direct.Addr.Addr().String(), Port: direct.Addr.Port()}}}}
		s.dialer.discovery.Reload(s.Now, s.Self.Config, s.Self.Identity)
		s.dialer.Learned(target, 0, s.Now)
	case "crowd": // many other hosts are dialled
		for i := range byte(eagerDials) {
			s.dialer.Start(netip.AddrFrom4([4]byte{10, 0, 1, i}), ForData, 0, s.Now)
		}
	case "tunnel": // laneway|nebula [relayed]
		path := direct
		if d.HasArg("relayed") {
			relay := s.AddPrimary("relay", true, plane.Path{Addr: hostmaptest.Underlay("relay")})
			entry := hostmaptest.Must(s.Plane.AddRelay(relay.Tunnel, netip.Addr{}, 98))
			entry.SetRemote(99)
			path = entry.Path()
		}
		s.dialer.Satisfy(s.AddPrimary("a", d.HasArg("laneway"), path), s.Now)
	case "start":
		s.dialer.Start(target, map[string]Purpose{"lost-tunnel": ForLostTunnel, "renewal": ForRenewal, "data": ForData}[d.CmdArgs[0].Key], 0, s.Now)
	case "work": // the jobs are done
		for ; len(s.jobs) > 0; s.jobs = s.jobs[1:] {
			s.jobs[0]()(s.Now)
		}
	case "reply":
		host, attempt := hostmaptest.Must(handshake.NewHost(s.Identity("a"), s.Self.Config.Cipher)), s.dialer.byAddr[target].attempt
		_, body, err := host.Answer(hostmaptest.Must(host.Peek(attempt.Message)), handshake.AnswerParams{Index: 1, Wall: s.Self.Wall()}, s.Self.Entropy)
		if err != nil {
			t.Fatal(err)
		}
		s.dialer.HandleReply(plane.Event{Header: wire.Header{Index: attempt.Index, Counter: 2}, Body: body, From: direct}, s.Now)
	case "later": // the target names a wait
		wait := hostmaptest.Must(time.ParseDuration(d.CmdArgs[0].Key))
		s.dialer.Later(wire.Header{Index: s.dialer.byAddr[target].attempt.Index, Counter: uint64(wait.Microseconds())}, direct, s.Now)
	case "relay-ready":
		s.dialer.RelayReady(target, s.Tunnel("relay"), s.Tunnel("a").Path(), s.Now)
	case "cancel":
		s.dialer.CancelRedial(s.Table.Primary(target), s.Now)
	case "wait":
		s.Wait(hostmaptest.Must(time.ParseDuration(d.CmdArgs[0].Key)), s.showChange)
	default:
		t.Fatalf("%s: no command %q", d.Pos, d.Cmd)
	}
	s.showChange()
	return s.Transcript()
}

func (s *story) showChange() {
	state := "ended"
	if dl := s.dialer.byAddr[target]; dl != nil {
		state = dl.state.String()
	}
	if state != s.shown {
		s.Say("dial: %s", state)
		s.shown, s.seen[state] = state, true
	}
}

// Run with -rewrite to renew the transcripts, and then read the diff.
func TestDialTranscripts(t *testing.T) {
	seen := map[string]bool{}
	datadriven.Walk(t, "testdata", func(t *testing.T, file string) {
		s := &story{Rig: hostmaptest.New(), shown: "ended", seen: seen}
		gate := admit.New(1, func(job admit.Job) { s.jobs = append(s.jobs, job) }, &s.Plane.Overflows)
		s.dialer = New(s.Env, s, gate, lighthouse.New(s.Now, s.Self.Config, s.Self.Identity, s.Self.Ports[0], &s.Plane.Overflows))
		datadriven.RunTest(t, file, s.do)
	})
	for state := range TimedOut + 1 {
		if !seen[state.String()] {
			t.Errorf("no transcript shows a dial that is %v", state)
		}
	}
}
