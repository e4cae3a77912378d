package e2e

import (
	"errors"
	"net"
	"net/netip"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// withSlowTCP plays on a connection from a Laneway host to a peer of each version. An earlier
// outage can leave TCP with a timeout of many seconds. A route's rto_min stands in for that.
func withSlowTCP(t *testing.T, versions []string, play func(t *testing.T, l *lab.Lab, a, b node, from, to net.Conn)) {
	for _, version := range versions {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			l, a, b := newPair(t, lab.Options{}, ours, version)
			a.reach(b, patience)
			_, err := a.Host.Run(t.Context(), "ip", "route", "add", b.Host.Overlay.String(), "dev", lab.TUN, "rto_min", "20s")
			check(t, err)
			from, to := connectOverlay(t, a, b)
			play(t, l, a, b, from, to)
		})
	}
}

// connectOverlay returns both ends of a TCP connection, which lasts as long as the test.
func connectOverlay(t *testing.T, a, b node) (from, to net.Conn) {
	return connectAt(t, a, b, b.Host.Overlay)
}

func connectAt(t *testing.T, a, b node, addr netip.Addr) (from, to net.Conn) {
	ln, err := b.Host.Listen(80)
	check(t, err)
	defer ln.Close()
	check(t, a.Host.Do(func() (err error) {
		from, err = net.Dial("tcp", netip.AddrPortFrom(addr, 80).String())
		return err
	}))
	t.Cleanup(func() { from.Close() })
	to, err = ln.Accept()
	check(t, err)
	t.Cleanup(func() { to.Close() })
	return from, to
}

// Of datagrams as long as the segment only copies arrive, which a set of the counters tells apart. UDP passes through Nebula's replay window in 50 ms.
func TestCopyOfALostRetryFitsABusyNebulasWindow(t *testing.T) {
	t.Parallel()
	for _, version := range []string{binaries.Versions()[0], binaries.Latest} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			_, a, b := newPair(t, lab.Options{}, ours, version)
			a.reach(b, patience)
			from, to := connectOverlay(t, a, b)
			_, err := b.Host.Run(t.Context(), "nft", `table ip once { set seen { typeof @th,160,32; flags dynamic; };
				chain in { type filter hook input priority 0; udp length 590-730 @th,160,32 != @seen add @seen { @th,160,32 } drop; }; }`)
			check(t, err)
			running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 20_000})
			segment := make([]byte, 500)
			_, err = from.Write(segment)
			check(t, err)
			check(t, to.SetReadDeadline(time.Now().Add(failoverLimit)))
			_, err = to.Read(segment)
			running.finish()
			check(t, err)
		})
	}
}

func TestFailoverDoesNotWaitForTCPsTimeout(t *testing.T) {
	t.Parallel()
	withSlowTCP(t, []string{ours, binaries.Versions()[0], binaries.Latest}, func(t *testing.T, l *lab.Lab, a, b node, from, to net.Conn) {
		check(t, l.Blackhole(basePaths(l, a, b)[0], lab.Forward, true))
		start := time.Now()
		_, err := from.Write([]byte{1})
		check(t, err)
		check(t, to.SetReadDeadline(start.Add(failoverLimit)))
		_, err = to.Read(make([]byte, 1))
		check(t, err)
		t.Logf("the byte took %v", time.Since(start).Round(time.Millisecond))
	})
}

func TestLostAcknowledgementDoesNotWaitForTCPsTimeout(t *testing.T) {
	t.Parallel()
	withSlowTCP(t, []string{ours, binaries.Latest}, func(t *testing.T, l *lab.Lab, a, b node, from, _ net.Conn) {
		check(t, l.Blackhole(basePaths(l, a, b)[1], lab.Reverse, true))
		start := time.Now()
		_, err := from.Write([]byte{1})
		check(t, err)
		socket, err := from.(syscall.Conn).SyscallConn()
		check(t, err)
		var symptom error
		for unacknowledged := 1; unacknowledged > 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(start) > failoverLimit {
				symptom = errors.New("the byte is still not acknowledged")
				break
			}
			check(t, socket.Control(func(fd uintptr) { unacknowledged, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }))
			check(t, err)
		}
		if path.Base(t.Name()) != ours {
			knownbug.Sometimes(t, "tcp-stalls-with-nebula", symptom)
			return
		}
		check(t, symptom)
		t.Logf("the acknowledgement took %v", time.Since(start).Round(time.Millisecond))
	})
}

// At its next check, 5 s after a tunnel formed, Nebula returns to it if it had traffic. The
// recv_error that would end that tunnel counts only from our listen port, whose path is dead.
func TestNebulaLeavesATunnelThatARestartLost(t *testing.T) {
	t.Parallel()
	l, n := newFleet(t, lab.Options{}, roomyIfNebula(t, binaries.Latest), software(t, ours))
	old, restarted := n[0], n[1]
	old.reach(restarted, patience)
	load := startLoad(t, old.v4(), restarted.v4(), traffic.BulkOptions{}, modestUDP)
	time.Sleep(3500 * time.Millisecond)
	restarted.Kill()
	check(t, l.Blackhole(basePaths(l, old, restarted)[1], lab.Reverse, true))
	check(t, restarted.Start())
	restarted.reach(old, patience)
	time.Sleep(outage)
	load.finish().stallsAtMost(failoverLimit)
}

// During the pause we call Nebula at its other address. It takes up that tunnel as it wakes, and the way back from there is dead.
func TestNebulaLeavesATunnelWhoseReplyWasLost(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2, IPv6: true})
	listen := func(h *lab.Host) []netip.AddrPort {
		return []netip.AddrPort{netip.AddrPortFrom(h.Links[0].Addr4(), lab.Port), netip.AddrPortFrom(h.Links[0].Addr6(), lab.Port)}
	}
	own, remote, o := listen(l.Hosts[0]), listen(l.Hosts[1]), software(t, ours)
	o.Settings = o.Settings.With(lab.Settings{"static_host_map": map[string][]string{l.Hosts[1].Overlay.String(): {remote[0].String(), remote[1].String()}}})
	b, a := startNode(t, l.Hosts[1], roomyIfNebula(t, binaries.Latest)), startNode(t, l.Hosts[0], o)
	a.reach(b, patience)
	load := startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, modestUDP)
	time.Sleep(time.Second)
	other := 1 - slices.Index(remote, a.peer(b).Base.Remote)
	check(t, l.Blackhole(l.PathOf(remote[other], own[other]), lab.Reverse, true))
	check(t, b.Pause())
	time.Sleep(1200 * time.Millisecond)
	check(t, b.Resume())
	time.Sleep(outage)
	load.finish().stallsAtMost(failoverLimit)
}
