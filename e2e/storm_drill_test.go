package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/drill"
)

// The drill runs as an operator would run it, with three of the lab's hosts for machines.
func TestDrillOnThreeMachines(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 3, Path: lab.Path{Delay: time.Millisecond}})
	lanelab, plan := filepath.Join(l.Dir, "lanelab"), filepath.Join(l.Dir, "plan")
	run := func(name string, args ...string) {
		t.Helper()
		out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput()
		t.Logf("%s", out)
		check(t, err)
	}
	run("go", "build", "-o", lanelab, "laneway/cmd/lanelab")
	run(lanelab, "drill", "plan", plan, "--seed", fmt.Sprint(l.Options.Seed), "--hosts-per-machine", "5", "--servers", "4", "--lanes-always",
		"--warm-up", "4s", "--load", "28s", "--settle", "12s", "--think", "500ms", "--max-file", "1000000",
		"--fault", "blackhole:0@1s+5s", "--fault", "lighthouse:a@7s+20s", "--fault", "cut:b@8s+3s", "--fault", "restart:c@18s+1s",
		"a="+l.Hosts[0].Underlay().String(), "b="+l.Hosts[1].Underlay().String(), "c="+l.Hosts[2].Underlay().String())

	binaries := []string{"--laneway", software(t, ours).Binary, "--nebula", software(t, binaries.Latest).Binary}
	start, checkArgs := time.Now().Add(10*time.Second).Format(time.RFC3339), []string{"drill", "check", plan}
	var group errgroup.Group
	for _, machine := range l.Hosts {
		record := filepath.Join(l.Dir, machine.Name)
		checkArgs = append(checkArgs, record)
		group.Go(func() error {
			args := []string{"drill", "run", plan, "--addr", machine.Underlay().String(), "--start", start, "--record", record}
			_, err := machine.Run(t.Context(), lanelab, append(args, binaries...)...)
			return err
		})
	}
	check(t, group.Wait())
	run(lanelab, checkArgs...)

	out, err := exec.CommandContext(t.Context(), lanelab, append(checkArgs, "--json")...).Output()
	check(t, err)
	var result drill.Result
	check(t, json.Unmarshal(out, &result))
	var symptom error
	if wait := result.Summary.Unaided.Max; wait > failoverLimit {
		symptom = fmt.Errorf("a connection that Nebula opened during the blackhole waited %v", wait)
	}
	knownbug.Sometimes(t, "failover-with-nebula-over-3-s", symptom)
}
