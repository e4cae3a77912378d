package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
)

// The run is long enough for every kind of fault.
func TestPromisesHoldInChaos(t *testing.T) {
	clients, _ := chaos.InstalledClients()
	hosts, rate := 7, 50*lab.Mbit // which take four cores, as the rate scales the load
	if runtime.NumCPU() < 8 {
		hosts, rate = 5, 20*lab.Mbit // which take two, so no other test runs meanwhile
	} else {
		t.Parallel()
	}
	record := runChaos(t, chaos.Options{
		Binary: software(t, ours).Binary, Hosts: hosts, Faults: chaos.AllGroups(), NoControl: true, Duration: 90 * time.Second, PathRate: rate, Clients: clients,
		Progress: func(at time.Duration, what string) { t.Logf("%5.1fs %s", at.Seconds(), what) },
	})
	if r := record.Routes; min(r.IPv4, r.IPv6, r.Relayed) == 0 {
		t.Errorf("some kind of route had no pair: %+v", r)
	}
	for _, v := range chaos.Check(record) {
		for _, text := range v.Notes {
			t.Log(text)
		}
	}
	takeOutKnownMisses(t, record)
	for _, v := range chaos.Check(record) {
		if !v.Held() {
			t.Errorf("%s (%d %s): %q", v.Promise, v.Checked, v.Unit, v.Violations)
		}
	}
}

// runChaos keeps the record and the daemons' logs if the test fails, since a seed does not repeat a run's timing.
func runChaos(t *testing.T, o chaos.Options) *chaos.Record {
	dir, err := os.MkdirTemp("", "laneway-chaos")
	check(t, err)
	file := filepath.Join(dir, "record.json")
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the daemons' logs are in %s, and this judges the record again: lanelab chaos --check %s", dir, file)
			return
		}
		check(t, os.RemoveAll(dir))
	})
	o.Logs = dir
	record, runErr := chaos.Run(t.Context(), o)
	text, err := json.Marshal(record)
	check(t, err)
	check(t, os.WriteFile(file, text, 0o600))
	check(t, runErr)
	return record
}
