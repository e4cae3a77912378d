package lab_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/traffic"
)

func reach(t *testing.T, from, to traffic.Endpoint) {
	t.Helper()
	if r := must(traffic.Ping(t.Context(), from, to.Addr, traffic.PingOptions{Count: 3000, UntilReply: true})); r.Received == 0 {
		t.Fatalf("%v cannot reach %v", from.Addr, to.Addr)
	}
}

func TestEveryReleaseRunsOnTheLabsFiles(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: len(binaries.Versions()), IPv6: ipv6})
		for i, version := range binaries.Versions() {
			must(l.Hosts[i].Start(lab.DaemonOptions{Binary: must(binaries.Binary(version))}))
		}
		for _, h := range l.Hosts[1:] {
			reach(t, l.Hosts[0].Tunnelled(), h.Tunnelled())
		}
	})
}

func TestLighthouseRelayAndGateway(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 1, Curve: cert.Curve_P256})
	hub := l.Hosts[:1]
	a, b := must(l.AddHost(lab.HostOptions{NAT: lab.RandomPorts})), must(l.AddHost(lab.HostOptions{NAT: lab.RandomPorts}))
	lan := must(b.AddLANHost())
	o := lab.DaemonOptions{Binary: must(binaries.Binary(binaries.Latest)), Lighthouses: hub, Relays: hub, Cert: lab.CertOptions{IPv6: true}}
	must(hub[0].Start(o))

	gateway, client := o, o
	gateway.Cert.UnsafeNetworks = append(gateway.Cert.UnsafeNetworks, b.LAN())
	gateway.Settings = lab.Settings{"firewall.default_local_cidr_any": true}
	must(b.Start(gateway))
	client.Settings = lab.Settings{"tun.unsafe_routes": []map[string]string{{"route": b.LAN().String(), "via": b.Overlay.String()}}}
	must(a.Start(client))
	reach(t, a.Tunnelled(), lan.At(lan.Addr))
	reach(t, a.At(a.Overlay6), b.At(b.Overlay6))
}

func TestDaemonLifeCycle(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	a, b, cpu := l.Hosts[0], l.Hosts[1], netns.CPUs()[0]
	o := lab.DaemonOptions{Binary: must(binaries.Binary(binaries.Latest)), Limits: lab.Limits{CPUs: []int{cpu}, DropCaps: lab.CapsExcept(unix.CAP_NET_ADMIN)}}
	d := must(a.Start(o))
	must(b.Start(o))
	reach(t, a.Tunnelled(), b.Tunnelled())

	status := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", d.Process().Pid()))))
	for _, want := range []string{"CapEff:\t0000000000001000\n", fmt.Sprintf("Cpus_allowed_list:\t%d\n", cpu)} {
		if !strings.Contains(status, want) {
			t.Errorf("no %q in:\n%s", want, status)
		}
	}
	if must(d.Process().CPUTime()) <= 0 || must(d.Process().RSS()) < 1<<20 {
		t.Error("the daemon seems to use no CPU or memory")
	}
	check(d.Pause())
	check(d.Resume())
	check(d.Stop())
	check(d.Swap(must(binaries.Binary("1.9.5"))))
	reach(t, a.Tunnelled(), b.Tunnelled())

	check(d.Configure(lab.Settings{"cipher": "rot13"}))
	if err := d.Restart(); err == nil || !strings.Contains(err.Error(), "rot13") {
		t.Fatalf("a bad config gave %v, want the daemon's own complaint", err)
	}
}

func TestDaemonThatLingersIsAskedForItsStacks(t *testing.T) {
	t.Parallel()
	h, program := lab.ForTest(t, lab.Options{Hosts: 1}).Hosts[0], t.TempDir()+"/daemon"
	install := exec.Command("sh", "-c", `cat >"$0" && chmod +x "$0"`, program)
	install.Stdin = strings.NewReader(`#!/bin/sh
trap '' TERM
trap 'echo goroutine 1; exit 0' QUIT
echo ready
while sleep 0.1; do :; done`)
	check(install.Run())
	d := must(h.Prepare(lab.DaemonOptions{Binary: program}))
	check(d.Launch())
	for d.Running() && d.Log() == "" {
		time.Sleep(time.Millisecond)
	}
	if err := d.Stop(); err == nil || !strings.Contains(err.Error(), "goroutine 1") {
		t.Errorf("got %v, want an error with the stacks", err)
	}
}

// The wrapper ends its first run as Nebula does when the kernel is slow.
func TestNebulaThatGivesUpOnItsIPv6AddressIsStartedAgain(t *testing.T) {
	t.Parallel()
	h, wrapper := lab.ForTest(t, lab.Options{Hosts: 1}).Hosts[0], t.TempDir()+"/nebula"
	script := fmt.Sprintf(`#!/bin/sh
mkdir "$0.ran" || exec %s "$@"
ip tuntap add nebula1 mode tun && ip address add 100.64.0.1/16 dev nebula1 && ip address add fd42::1/64 dev nebula1 && ip link set nebula1 up
sleep 0.2
ip link delete nebula1
echo "failed to set default route MTU: failed to set mtu 1440 on the default route fd42::/64; invalid argument"`, must(binaries.Binary(binaries.Latest)))
	// A file that this process had written could still be open in a child of another test, and so be busy.
	check(exec.Command("sh", "-c", `echo "$1" >"$0" && chmod +x "$0"`, wrapper, script).Run())
	d := must(h.Start(lab.DaemonOptions{Binary: wrapper, Cert: lab.CertOptions{IPv6: true}}))
	if !strings.Contains(d.Log(), "Nebula interface is active") {
		t.Errorf("the daemon passed for ready after:\n%s", d.Log())
	}
}

const victimVariable = "LANELAB_TEST_VICTIM"

// TestMain lets the test binary play a program that is killed with its lab running.
func TestMain(m *testing.M) {
	if os.Getenv(victimVariable) == "" {
		os.Exit(m.Run())
	}
	l, err := lab.New(lab.Options{Hosts: 1})
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	child := exec.Command("sleep", "600")
	child.Stdout = os.Stdout
	must(l.Hosts[0].Spawn(child, lab.Limits{}))
	fmt.Println(l.Dir)
	time.Sleep(time.Minute)
}

func victim() *exec.Cmd {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), victimVariable+"=1")
	return cmd
}

func TestSIGKILLLeavesNothing(t *testing.T) {
	t.Parallel()
	cmd := victim()
	out := bufio.NewReader(must(cmd.StdoutPipe()))
	check(cmd.Start())
	dir := strings.TrimSpace(must(out.ReadString('\n')))
	must(os.Stat(dir))
	check(cmd.Process.Kill())
	must(io.ReadAll(out)) // ends only when the child, which shares the pipe, has died
	_ = cmd.Wait()
	for deadline := time.Now().Add(long); ; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(dir); os.IsNotExist(err) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s was left behind", dir)
		}
	}
}

func TestMissingPrivilegeIsNamed(t *testing.T) {
	t.Parallel()
	var out strings.Builder
	cmd := victim()
	cmd.Stdout = &out
	p := must(lab.ForTest(t, lab.Options{Hosts: 1}).Hosts[0].Spawn(cmd, lab.Limits{DropCaps: lab.CapsExcept()}))
	if p.Wait() == nil || !strings.Contains(out.String(), "sudo") {
		t.Fatalf("with no capabilities, the lab said %q", out.String())
	}
}
