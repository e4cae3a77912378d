package e2e

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/wire"
)

// noCallBack leaves it to the client to set up the relay.
var noCallBack = configured(lab.Settings{"punchy.respond": false})

func awaitTable(n node, table string, want int, limit time.Duration) {
	n.t.Helper()
	eventually(n.t, limit, func() error {
		if got := n.status().Tables[table]; got != want {
			return fmt.Errorf("%s has %d entries in %s, want %d", n.Host.Name, got, table, want)
		}
		return nil
	})
}

// Nebula never forgets a relay entry. It refuses a new index for one, and uses one again without asking.
func TestNebulaComesBackThroughRelayEntriesThatWeForgot(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	type route struct{ client, server node }
	var routes []route
	// 1.6.1 comes back with a new index, which a later Nebula relay ignores whatever the server runs.
	for relayVersion, clients := range map[string][]string{
		ours: fleetReleases, "1.6.1": fleetReleases, "1.9.5": {"1.9.5"}, binaries.Latest: {binaries.Latest},
	} {
		s.relays = []*lab.Host{s.host("relay-"+relayVersion, lab.NoNAT)}
		relay := s.start(s.relays[0], relayVersion, lab.DaemonOptions{})
		for _, version := range clients {
			name := version + "-by-" + relayVersion
			client, server := s.add("client-"+name, version, noCallBack), s.add("server-"+name, ours, noCallBack)
			client.reach(relay, patience)
			server.reach(relay, patience)
			routes = append(routes, route{client, server})
		}
	}
	var clients, servers []*lab.Host
	for _, r := range routes {
		clients, servers = append(clients, r.client.Host), append(servers, r.server.Host)
	}
	check(t, s.Partition(clients, servers))
	for _, r := range routes {
		r.client.reach(r.server, patience)
	}
	for _, r := range routes {
		_, err := r.server.API().ClosePeer(t.Context(), r.client.Host.Overlay.String())
		check(t, err)
	}
	for _, r := range routes {
		awaitTable(r.server, "relays", 0, 2*patience)
	}
	for _, r := range routes {
		t.Logf("%s came back in %v", r.client.Host.Name, r.client.reach(r.server, patience))
	}
}

// The relay forgets both halves of a pair when one host leaves, and the host that stays does not.
func TestNebulaTakesOurRelaysIndexAgainWhenItsPeerReturns(t *testing.T) {
	forVersions(t, binaries.Versions(), func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		s.addLighthouse(ours, lab.DaemonOptions{})
		relay := s.addRelay(ours)
		server, client := s.add("server", version, noCallBack), s.add("client", ours, noCallBack)
		server.reach(relay, patience)
		check(t, s.Partition([]*lab.Host{client.Host}, []*lab.Host{server.Host}))
		client.reach(server, patience)
		check(t, client.Stop())
		awaitTable(relay, "relays", 0, patience)
		check(t, client.Start())
		client.reach(server, patience)
	})
}

func TestFullTableIsCountedLoggedAndShown(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	n := s.add("server", ours, lab.DaemonOptions{})
	m, _ := s.addMock(n)
	const limit, requests = 4096, 4096 + 64
	far := netip.MustParseAddr("100.64.100.0")
	for i := range requests {
		far = far.Next()
		m.say(wire.TypeRelayControl, wire.RelayControl{Type: wire.RelayRequest, InitiatorIndex: 7, From: far, To: n.Host.Overlay}.Append(nil))
		if m.hear(patience) == nil {
			t.Fatalf("request %d was not granted", i+1)
		}
	}
	status := n.status()
	if i := slices.IndexFunc(status.Overflows, func(o api.Overflow) bool { return o.Full }); i < 0 ||
		status.Overflows[i].Table != "relays" || status.Overflows[i].Count != requests-limit || status.Tables["relays"] != limit {
		t.Errorf("%d relay entries, and overflows %+v", status.Tables["relays"], status.Overflows)
	}
	if !slices.ContainsFunc(status.Health, func(f api.Finding) bool { return strings.Contains(f.Message, "table relays is full") }) {
		t.Errorf("no finding names the table: %+v", status.Health)
	}
	if lines := strings.Count(n.Log(), "A table is full"); lines != 1 {
		t.Errorf("%d log lines say so", lines)
	}
}
