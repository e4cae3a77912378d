package e2e

import (
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/storm"
)

// A storm takes every core, so these tests do not run beside the others.

func runStorm(t *testing.T, o storm.Options) *storm.Report {
	t.Helper()
	o.Laneway, o.Nebula = software(t, ours).Binary, software(t, binaries.Latest).Binary
	o.Lanes, o.TransferRate, o.Cores = 8, 20*lab.Mbit, storm.Divide(netns.CPUs(), 4)
	o.Progress = func(what string) { t.Log(what) }
	report, err := storm.Run(t.Context(), o)
	check(t, err)
	var table strings.Builder
	check(t, report.Print(&table))
	t.Log("\n" + table.String())
	for _, text := range report.Violations() {
		t.Error(text)
	}
	return report
}

func TestStormOfAHundredDaemons(t *testing.T) {
	report := runStorm(t, storm.Options{
		Peers: 100, NebulaShare: 0.25, Always: true,
		Events: []storm.Event{storm.PeersRestart, storm.HubRestart, storm.LighthouseRestart},
	})
	for _, s := range report.Storms {
		if s.Bases.Count != 100 || s.Lanes.Count != 75*8 {
			t.Errorf("%s: %d bases and %d lanes came up", s.Event, s.Bases.Count, s.Lanes.Count)
		}
	}
}

func TestCrowdDoesNotSlowAHubWithACPUQuota(t *testing.T) {
	for name, silent := range map[string]int{"alone": 0, "beside silent hosts": 20} {
		t.Run(name, func(t *testing.T) {
			s := runStorm(t, storm.Options{Peers: 60, Always: true, HubQuota: 0.05, Silent: silent}).Storms[0]
			// Nebula's own retries come to 10 in each handshake's 5.5 s, which a slow machine may outlast.
			if sent, most := s.Heard.Handshakes+s.Heard.Tests, 15*max(1, s.Bases.P50.Seconds()/3); sent > most {
				t.Errorf("each peer sent %.0f handshake messages and tests, want at most %.0f", sent, most)
			}
		})
	}
}

func TestPausedHubKeepsItsTunnels(t *testing.T) {
	s := runStorm(t, storm.Options{Peers: 30, Always: true, Events: []storm.Event{storm.HubPause}, PauseFor: 3 * time.Second}).Storms[1]
	if s.Heard.Handshakes > 0 || s.Heard.Total() > 60 {
		t.Errorf("each peer sent the paused hub %+v", s.Heard)
	}
}

func TestStormDuringAFlood(t *testing.T) {
	for name, sources := range map[string]int{"one source": 1, "many sources": 30} {
		t.Run(name, func(t *testing.T) {
			s := runStorm(t, storm.Options{Peers: 20, NebulaShare: 0.5, FloodSources: sources, FloodRate: 20000}).Storms[0]
			if s.Refused == 0 {
				t.Errorf("the hub refused none of %d junk handshakes", s.Junk)
			}
		})
	}
}
