package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// A server whose queue is full answers with SYN cookies, and resets a connection for any segment that its client did not send.
func TestBusyServerBehindNebulaResetsNoClient(t *testing.T) {
	t.Parallel()
	const clients, backlog, size, busy = 200, 128, 200, 2300 * time.Millisecond
	_, a, b := newPair(t, lab.Options{Path: lab.Path{Delay: 10 * time.Millisecond}}, ours, binaries.Latest)
	a.reach(b, patience)
	ln := listenWithBacklog(t, b.Host, 80, backlog)
	time.AfterFunc(busy, func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.CopyN(conn, conn, size) // its client reports a failure
			}()
		}
	})
	var done sync.WaitGroup
	failures := make(chan error, clients)
	for range clients {
		done.Go(func() {
			conn, err := a.Host.Dial(t.Context(), netip.AddrPortFrom(b.Host.Overlay, 80))
			if err == nil {
				defer conn.Close()
				_, sent := conn.Write(make([]byte, size))
				limited := conn.SetDeadline(time.Now().Add(2 * patience))
				_, read := io.ReadFull(conn, make([]byte, size))
				err = errors.Join(sent, limited, read)
			}
			if err != nil {
				failures <- err
			}
		})
	}
	if done.Wait(); len(failures) > 0 {
		t.Errorf("%d of %d clients failed, such as: %v", len(failures), clients, <-failures)
	}
}

func listenWithBacklog(t *testing.T, h *lab.Host, port, backlog int) (ln net.Listener) {
	check(t, h.Do(func() error {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(fd), "listener")
		defer file.Close()
		if err := errors.Join(unix.Bind(fd, &unix.SockaddrInet4{Port: port}), unix.Listen(fd, backlog)); err != nil {
			return err
		}
		ln, err = net.FileListener(file)
		return err
	}))
	t.Cleanup(func() { ln.Close() })
	return ln
}

// awaitPort waits until n's tunnel to a Nebula peer is on the listen port, or off it.
func (n node) awaitPort(peer node, listen bool) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		if p := n.peer(peer); len(p.Moves) == 0 || (p.Base.LocalPort == lab.Port) != listen {
			return fmt.Errorf("the tunnel is on port %d, after the moves %+v", p.Base.LocalPort, p.Moves)
		}
		return nil
	})
}

// Nebula delivers whatever its replay window admits, so only the sender can keep a flow in order across a move.
func TestMovesKeepOrderAtANebulaReceiver(t *testing.T) {
	t.Parallel()
	const fast, slow = time.Millisecond, 21 * time.Millisecond
	udp := traffic.UDPOptions{Flows: 1, Rate: 4000, Sizes: []int{200}}
	start := func(t *testing.T, version string, listenPath, others time.Duration) (l *lab.Lab, a, b node) {
		t.Parallel()
		l, n := newFleet(t, lab.Options{Path: lab.Path{Delay: others}}, software(t, ours), roomyIfNebula(t, version))
		for _, path := range basePaths(l, n[0], n[1]) {
			check(t, l.SetPath(path, lab.Both, lab.Path{Delay: listenPath}))
		}
		n[0].reach(n[1], patience)
		return l, n[0], n[1]
	}
	for _, version := range []string{binaries.Versions()[0], binaries.Latest} {
		t.Run("forced, to a faster path, "+version, func(t *testing.T) {
			l, a, b := start(t, version, slow, fast)
			load := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp)
			check(t, l.Blackhole(basePaths(l, a, b)[1], lab.Reverse, true)) // the way there goes on delivering
			a.awaitPort(b, false)
			time.Sleep(10 * slow)
			load.finish().onceInOrder()
		})
		t.Run("by choice, back to a faster path, "+version, func(t *testing.T) {
			l, a, b := start(t, version, fast, slow)
			first := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp)
			check(t, l.Blackhole(basePaths(l, a, b)[0], lab.Both, true))
			a.awaitPort(b, false)
			first.finish().onceInOrder()
			running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp)}
			check(t, l.Blackhole(basePaths(l, a, b)[0], lab.Both, false))
			a.awaitPort(b, true)
			time.Sleep(10 * slow)
			for _, load := range running.finish() {
				load.onceInOrder().losesAtMost(0)
			}
		})
	}
}

// Every release must answer a long probe, since only that shows a path that drops our long datagrams.
func TestNebulaPeerIsLedOffANarrowWayThere(t *testing.T) {
	t.Parallel()
	for _, version := range binaries.Versions() {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			l, n := newFleet(t, lab.Options{}, software(t, ours), roomyIfNebula(t, version))
			a, b := n[0], n[1]
			a.reach(b, patience)
			load := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 200, Sizes: []int{1200}})
			check(t, l.SetPath(basePaths(l, a, b)[0], lab.Forward, lab.Path{MaxSize: 1000}))
			a.awaitPort(b, false)
			time.Sleep(200 * time.Millisecond)
			load.finish().onceInOrder().stallsAtMost(failoverLimit)
		})
	}
}
