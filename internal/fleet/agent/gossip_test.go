package agent

import (
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/fleet/protocol"
)

var north, south = netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("10.0.0.3")

func startingAgent(t *testing.T, gate *Gate, revoked ...netip.Addr) *Agent {
	fleet := policytest.New()
	p, remotes := fleet.Policy(1, 0).Policy, []config.HostPort{{Host: "192.0.2.1", Port: 4242}}
	p.Rules.Lighthouses, p.RevokedLighthouses = []policy.Lighthouse{{Addr: north, Remotes: remotes}, {Addr: south, Remotes: remotes}}, revoked
	signed, err := policy.Sign(p, 1, fleet.Key)
	if err != nil {
		t.Fatal(err)
	}
	return New(Options{Daemon: &fakeDaemon{state: joinedUnder(t, signed)}, Gate: gate, Log: slog.New(slog.DiscardHandler)})
}

func TestNoHostWaitsForARevokedLighthouse(t *testing.T) {
	state, cfg, id := startingAgent(t, new(Gate), south).Daemon.InForce()
	if required := state.role(cfg, id).Required; !slices.Equal(required, []netip.Addr{north}) {
		t.Errorf("it waits for %v", required)
	}
}

func TestARefusedHostIsShutOutUntilTheAuthorityAcceptsIt(t *testing.T) {
	a, away := startingAgent(t, new(Gate)), errors.New("connection refused")
	for i, step := range []struct {
		answer  error
		shutOut bool
	}{{away, false}, {&protocol.Refusal{Status: http.StatusForbidden}, true}, {away, true}, {nil, false}} {
		if a.noteAnswer(step.answer); a.shutOut.Load() != step.shutOut {
			t.Errorf("after step %d, %v, it is shut out: %t", i, step.answer, !step.shutOut)
		}
	}
}
