package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/fileserver"
)

const tcpPort = 443

// tcpSite has a hub, which is lighthouse and relay and takes connections, and a host that knows where.
type tcpSite struct {
	*site
	hub   node
	alone *lab.Host
}

func newTCPSite(t *testing.T, o lab.Options, hub lab.DaemonOptions) *tcpSite {
	s := &tcpSite{site: newSite(t, o)}
	h := s.host("hub", lab.NoNAT)
	s.lighthouses, s.relays, hub.Settings = []*lab.Host{h}, []*lab.Host{h}, hub.Settings.With(lab.Settings{"relay.tcp_listen": tcpPort})
	s.hub, s.alone = s.start(h, ours, hub), s.host("alone", lab.NoNAT)
	check(t, errors.Join(fileserver.SetCongestion(h, "cubic"), fileserver.SetCongestion(s.alone, "cubic"))) // as the lab's own connections have
	return s
}

func tcpRemote(hub *lab.Host) lab.Settings {
	return lab.Settings{"relay.tcp_remotes": map[string]string{hub.Overlay.String(): netip.AddrPortFrom(hub.Underlay(), tcpPort).String()}}
}

func nft(t testing.TB, h *lab.Host, format string, args ...any) {
	t.Helper()
	_, err := h.Run(t.Context(), "nft", fmt.Sprintf(format, args...))
	check(t, err)
}

// blockUDP drops a host's, silently, where it arrives.
func blockUDP(t testing.TB, l *lab.Lab, alone *lab.Host) (unblock func()) {
	t.Helper()
	const table = "table inet noudp { chain in { type filter hook input priority 0; %s meta l4proto udp drop; }; }"
	for _, h := range l.Hosts {
		if h == alone {
			nft(t, h, table, "iifname eth0")
		} else {
			nft(t, h, table, "ip saddr "+alone.Underlay().String())
		}
	}
	return func() {
		for _, h := range l.Hosts {
			nft(t, h, "delete table inet noudp")
		}
	}
}

// awaitCarrier waits until the tunnel from n to the hub is on TCP at both ends, or at neither.
func (n node) awaitCarrier(hub node, overTCP bool) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		here, there := n.peer(hub), hub.peer(n)
		warned := slices.ContainsFunc(n.status().Health, func(f api.Finding) bool { return f.Check == "over_tcp" })
		if here.Name == "" || (here.TCP == api.TCPDialled) != overTCP || (there.TCP == api.TCPAccepted) != overTCP || warned != overTCP {
			return fmt.Errorf("the ends are %q and %q, and the warning is %v", here.TCP, there.TCP, warned)
		}
		return nil
	})
}

func TestHostFallsBackToTCPAndReturns(t *testing.T) {
	t.Parallel()
	s := newTCPSite(t, lab.Options{Path: lab.Path{Delay: 2 * time.Millisecond}}, lab.DaemonOptions{})
	b := s.add("b", ours, lab.DaemonOptions{})
	unblock := blockUDP(t, s.Lab, s.alone)
	a := s.start(s.alone, ours, configured(tcpRemote(s.hub.Host)))
	t.Logf("the first reply took %v", a.reach(b, patience))
	a.awaitCarrier(s.hub, true)

	running := loadBothWays(a, b)
	a.awaitLanes(b)
	a.awaitLanes(s.hub)
	unblock()
	a.awaitCarrier(s.hub, false)
	eventually(t, patience, func() error {
		if a.peer(b).Relay.IsValid() || b.peer(a).Relay.IsValid() {
			return errors.New("they are still relayed")
		}
		return nil
	})
	blockUDP(t, s.Lab, s.alone)
	a.awaitCarrier(s.hub, true)
	a.reach(b, patience)
	time.Sleep(4 * time.Second)
	for _, load := range running.finish() {
		load.onceInOrder()
	}
}

func TestTransfersOutliveStalledConnections(t *testing.T) {
	t.Parallel()
	s := newTCPSite(t, lab.Options{Path: lab.Path{Delay: 2 * time.Millisecond}}, replaceableBuild(t, ours))
	b, nebula := s.add("b", ours, lab.DaemonOptions{}), s.add("nebula", binaries.Latest, lab.DaemonOptions{})
	blockUDP(t, s.Lab, s.alone)
	a := s.start(s.alone, ours, configured(tcpRemote(s.hub.Host)))
	a.reach(b, patience)
	nebula.reach(a, patience)
	running, toNebula := loadBothWays(a, b), loadBothWays(a, nebula)
	a.awaitLanes(s.hub)

	// Every connection that there is now goes silent for good.
	ports := strings.Fields(a.run(fmt.Sprintf("ss -Htn state established dport :%d", tcpPort)))
	ports = slices.DeleteFunc(ports, func(field string) bool { return !strings.HasPrefix(field, a.Host.Underlay().String()+":") })
	if len(ports) < 3 {
		t.Fatalf("the lanes have only the connections %v", ports)
	}
	set := strings.ReplaceAll(strings.Join(ports, ","), a.Host.Underlay().String()+":", "")
	nft(t, a.Host, "add rule inet noudp in tcp dport { %s } drop", set)
	nft(t, s.hub.Host, "add rule inet noudp in tcp sport { %s } drop", set)
	time.Sleep(4 * time.Second)
	s.hub.upgrade()
	time.Sleep(3 * time.Second)
	var slow error
	for _, load := range running.finish() {
		if stall := max(load.onceInOrder().tcp.LongestStall, load.udp.LongestGap); stall > 3*time.Second {
			slow = fmt.Errorf("%s stalled for %v", load.name, stall)
		}
	}
	knownbug.Sometimes(t, "tcp-carrier-on-starved-cores", slow)
	toNebula.finish()
}

func TestConnectionsLeaveADeadPath(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]lab.Settings{"with lanes": nil, "with none": {"lanes.count": 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTCPSite(t, lab.Options{Path: lab.Path{Delay: 2 * time.Millisecond}}, lab.DaemonOptions{})
			blockUDP(t, s.Lab, s.alone)
			a := s.start(s.alone, ours, configured(tcpRemote(s.hub.Host).With(settings)))
			a.reach(s.hub, patience)
			running := loadBothWays(a, s.hub)
			time.Sleep(time.Second)
			findings, err := a.API().Doctor(t.Context())
			check(t, err)
			for _, f := range findings {
				if f.Severity == api.Failure {
					t.Errorf("doctor says %+v", f)
				}
			}
			base := s.PathOfTCP(s.hub.peer(a).Base.Remote, netip.AddrPortFrom(s.hub.Host.Underlay(), tcpPort))
			check(t, s.Blackhole(base, lab.Both, true))
			time.Sleep(4 * time.Second)
			for _, load := range running.finish() {
				load.onceInOrder().stallsAtMost(3 * time.Second)
			}
		})
	}
}

// webProxy takes CONNECT on a host, from those who have the password.
func webProxy(t *testing.T, h *lab.Host) (url string) {
	l, err := h.Listen(3128)
	check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // until it is closed
		to, err := netip.ParseAddrPort(r.Host)
		if r.Method != http.MethodConnect || err != nil || r.Header.Get("Proxy-Authorization") != "Basic dTpwdw==" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, err := h.Dial(r.Context(), to)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		near, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		var both sync.WaitGroup
		for from, to := range map[net.Conn]net.Conn{near: far, far: near} {
			both.Go(func() { _, _ = io.Copy(to, from); _ = to.Close() })
		}
		both.Wait()
	}))
	return fmt.Sprintf("http://u:pw@%s:3128", h.Underlay())
}

func TestContainerBehindAWebProxyOutlivesItsRelay(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{Path: lab.Path{Delay: 2 * time.Millisecond}})
	north, south := f.lighthouse, f.add("south")
	files := f.addMachine(lab.HostOptions{Name: "files-a"})
	files.write("open.yml", openFirewall)
	files.join(f.token()).start()
	f.editRules("\nrelays:", fmt.Sprintf("\ntcp: {north: \"%s:443\", south: \"%s:8443\"}\nrelays: [north, south]", north.Underlay(), south.Underlay()))
	for _, m := range []*member{north, south, files} {
		m.awaitSerial(2)
	}
	web := filepath.Join(f.lab.Dir, "web")
	_, err := fileserver.Curl().Serve(t.Context(), files.Host, files.addr, web, 24<<20, lab.Limits{})
	check(t, err)

	gate := f.addMachine(lab.HostOptions{Name: "gate"}).Host
	c := f.addContainer("gpu-1", "LANEWAY_TOKEN="+f.token(), "HTTPS_PROXY="+webProxy(t, gate))
	nft(t, c.Host, "table inet only { chain out { type filter hook output priority 0; policy drop; oifname lo accept; ip daddr %s tcp dport 3128 accept; }; }", gate.Underlay())
	c.copyIn(filepath.Join(web, "frames", "scene.cache"), "want")
	c.sh("mkdir laneway; echo '" + openFirewall + "' >laneway/open.yml")
	f.spawn(c.Host, "setpriv", c.command("exec laneway run --name gpu-1 --socks5 1080 --expose 7:7007")...)
	awaitListener(t, c.Host, socksAddr)
	const fetch = "rm -f got; curl -fsS -o got -x socks5h://127.0.0.1:1080 http://files-a:8000/scene.cache %s; cmp got want"
	c.sh(fmt.Sprintf(fetch, ""))

	var own api.Peer
	for _, p := range files.status().Peers {
		if p.Name == "gpu-1" {
			own = p
		}
	}
	relay := map[netip.Addr]*member{north.addr: north, south.addr: south}[own.Relay]
	if relay == nil {
		t.Fatalf("it is reached by %v", own.Relay)
	}
	kill := time.AfterFunc(time.Second, relay.daemon.Kill)
	c.sh(fmt.Sprintf(fetch, "--limit-rate 6M"))
	if kill.Stop() {
		t.Fatal("the copy ended before the relay")
	}
	echo(t, c.Host, 7007)
	conn, err := files.Dial(t.Context(), netip.AddrPortFrom(own.Addrs[0], 7))
	echoes(t, conn, err)
	if shown := c.sh("laneway status"); !strings.Contains(shown, "over TCP") {
		t.Errorf("the status is\n%s", shown)
	}
}
