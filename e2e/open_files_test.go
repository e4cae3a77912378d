package e2e

import (
	"fmt"
	"net/netip"
	"sort"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
)

func TestADaemonStartsOnlyWithDescriptorsLeftForCommands(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, replaceable(t))
	a := n[0]
	a.status()
	check(t, a.Stop())
	startsWith := func(limit int) (answered bool) {
		a.install(fmt.Sprintf(`ulimit -n %d; exec %s "$@"`, limit, software(t, ours).Binary))
		check(t, a.Launch())
		eventually(t, patience, func() error {
			_, err := a.API().Status(t.Context())
			if answered = err == nil; !a.Running() {
				return nil
			}
			return err
		})
		if answered {
			a.command(0, "reload")
			check(t, a.Stop())
		}
		return answered
	}
	const step, most = 8, 2048
	least := step * sort.Search(most/step, func(i int) bool { return startsWith(step * i) })
	before := a.Log()
	if least == most || startsWith(least-2*step) || !strings.Contains(strings.TrimPrefix(a.Log(), before), "too few for commands") {
		t.Errorf("it needs %d descriptors, and with fewer says:\n%s", least, strings.TrimPrefix(a.Log(), before))
	}
}

func TestADNSClientCostsNoCoreWhileDescriptorsAreExhausted(t *testing.T) {
	t.Parallel()
	lighthouse := newSite(t, lab.Options{}).addLighthouse(ours, lab.DaemonOptions{Settings: lab.Settings{"lighthouse.serve_dns": true}})
	dial := func() error {
		conn, err := lighthouse.Host.Dial(t.Context(), netip.AddrPortFrom(lighthouse.Host.Overlay, 53))
		if err == nil {
			t.Cleanup(func() { conn.Close() })
		}
		return err
	}
	eventually(t, patience, dial)
	pid := lighthouse.Process().Pid()
	var limit unix.Rlimit
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit))
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	check(t, dial())
	before, err := lighthouse.Process().CPUTime()
	check(t, err)
	time.Sleep(time.Second)
	after, err := lighthouse.Process().CPUTime()
	check(t, err)
	if used := after - before; used > 200*time.Millisecond {
		t.Errorf("it used %v of CPU in a second", used)
	}
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil))
}
