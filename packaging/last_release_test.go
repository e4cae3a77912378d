package packaging

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// buildLastRelease puts the last release's package where machines see it as /dist/last.
func buildLastRelease(t *testing.T) {
	dist, err := release()
	check(t, err)
	source := t.TempDir()
	const unpack = `set -o pipefail; git --git-dir ../.git archive "$0" | tar -xC "$1"`
	if out, err := exec.Command("bash", "-c", unpack, binaries.LastRelease, source).CombinedOutput(); err != nil {
		t.Fatalf("unpacking %s: %v\n%s", binaries.LastRelease, err, out)
	}
	check(t, buildRelease(source, "0.1.0", filepath.Join(dist, "last")))
}

// startLoad sends checked TCP and numbered UDP. Its finish judges them by the promises.
func startLoad(t *testing.T, from, to *machine) (finish func()) {
	a, b := from.At(from.status().Host.Networks[0].Addr()), to.At(to.status().Host.Networks[0].Addr())
	ctx, stop := context.WithCancel(t.Context())
	var (
		running        sync.WaitGroup
		tcp            *traffic.BulkResult
		udp            *traffic.UDPResult
		tcpErr, udpErr error
	)
	running.Go(func() {
		tcp, tcpErr = traffic.Bulk(ctx, a, b, traffic.BulkOptions{Streams: 8, Rate: 10e6, Congestion: "cubic"})
	})
	running.Go(func() { udp, udpErr = traffic.UDP(ctx, a, b, traffic.UDPOptions{Flows: 4, Rate: 1000}) })
	return func() {
		stop()
		running.Wait()
		check(t, errors.Join(tcpErr, udpErr))
		check(t, tcp.Err())
		t.Logf("from %s: TCP %.0f Mbit/s with a stall of %v; UDP %+v with a gap of %v", from.Name, tcp.Gbit*1000, tcp.LongestStall, udp.FlowCounts, udp.LongestGap)
		if tcp.Bytes == 0 || udp.Received == 0 || udp.Duplicates+udp.Reordered+udp.Corrupt > 0 || max(tcp.LongestStall, udp.LongestGap) > 3*time.Second {
			t.Errorf("the load from %s shows a broken promise", from.Name)
		}
	}
}

func TestPackageReplacesTheLastReleaseUnderLoad(t *testing.T) {
	buildLastRelease(t)
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	alpha, beta := bootDebian(t, l, l.Hosts[0]), bootDebian(t, l, l.Hosts[1])
	const installLast = "dpkg -i /dist/last/laneway_*.deb"
	alpha.run(installLast + fmt.Sprintf("; laneway init --dir /ca --lighthouse %s alpha beta", alpha.Underlay4()))
	beta.run(installLast)
	for name, m := range map[string]*machine{"alpha": alpha, "beta": beta} {
		m.write("/etc/laneway/config.yml", alpha.run("cat /ca/"+name+".yml"))
		m.write("/etc/laneway/open.yml", "firewall: {inbound: [{proto: any, port: any, host: any}]}")
		m.run("systemctl enable --now laneway")
	}
	beta.reach(alpha)

	finishThere, finishBack := startLoad(t, alpha, beta), startLoad(t, beta, alpha)
	const eachPairing = 3 * time.Second
	time.Sleep(eachPairing)
	for _, m := range []*machine{beta, alpha} {
		invocation := m.unit("InvocationID")
		out := m.run(installPackage)
		if version := m.status().Host.Version; version != "9.0.0" || m.unit("InvocationID") != invocation {
			t.Errorf("%s had no handover, and runs %s:\n%s", m.Name, version, out)
		}
		time.Sleep(eachPairing)
	}
	finishThere()
	finishBack()

	beta.run("systemctl restart laneway")
	beta.reach(alpha)
}
