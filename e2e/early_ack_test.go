package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

var earlyAck = lab.Settings{"lanes.early_ack": true}

// earlyPair is two hosts 20 ms apart, that have lanes.early_ack.
func earlyPair(t *testing.T) (l *lab.Lab, a, b node) {
	o := oursWith(t, earlyAck)
	o.Cert = onlyV2
	l, nodes := newFleet(t, lab.Options{Plain: true, Path: lab.Path{Rate: 50 * lab.Mbit, Queue: 20 * time.Millisecond, Delay: 10 * time.Millisecond}}, o, o)
	nodes[0].reach(nodes[1], patience)
	return l, nodes[0], nodes[1]
}

// provePaths has a's next connections to b acknowledged early from their first bytes.
func provePaths(a, b node) {
	running := startLoad(a.t, a.v4(), b.v4(), oneTransfer, traffic.UDPOptions{})
	a.awaitPromises()
	running.finish()
}

func (n node) awaitPromises() {
	n.t.Helper()
	before := n.counter("early_acked_bytes")
	eventually(n.t, patience, func() error {
		if now := n.counter("early_acked_bytes"); now < before+256<<10 {
			return fmt.Errorf("%s has acknowledged %d bytes early", n.Host.Name, now-before)
		}
		return nil
	})
}

func TestEarlyAcknowledgedTransfersOutliveAllButACrash(t *testing.T) {
	t.Parallel()
	l, a, b := earlyPair(t)
	running := loads{
		startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 2, Congestion: "cubic", Grace: time.Minute}, traffic.UDPOptions{}),
		startLoad(t, a.v6(), b.v6(), traffic.BulkOptions{Streams: 1, Congestion: "cubic", Grace: time.Minute}, traffic.UDPOptions{}),
	}
	pause := func(n node) {
		check(t, n.Pause())
		time.Sleep(700 * time.Millisecond)
		check(t, n.Resume())
	}
	setSwitch := func(n node, on bool) {
		check(t, n.Configure(lab.Settings{"lanes.early_ack": on}))
		n.command(0, "reload")
		time.Sleep(200 * time.Millisecond)
	}
	for _, fault := range []func(){
		a.upgrade,
		b.upgrade,
		func() { pause(a); pause(b) },
		func() { setSwitch(b, false); setSwitch(a, false); setSwitch(a, true); setSwitch(b, true) },
		func() { check(t, errors.Join(a.Stop(), a.Start())) },
		func() { b.Kill(); check(t, b.Start()) },
		func() {
			path, err := l.BusiestPath(lab.Forward, 100*time.Millisecond)
			check(t, errors.Join(err, l.Blackhole(path, lab.Forward, true)))
		},
	} {
		a.awaitPromises()
		fault()
	}
	a.awaitPromises()
	running.finish()
	if a.counter("early_ack_resent_bytes") == 0 {
		t.Error("nothing had to be sent again")
	}
}

// unread makes a connection from a to b, and writes more than b's window admits, of which b's program reads nothing yet.
func unread(a, b node) (sender, reader *net.TCPConn, sent []byte) {
	t := a.t
	t.Helper()
	listener, err := b.Host.Listen(7000)
	check(t, err)
	defer listener.Close()
	sender, err = a.Host.Dial(t.Context(), netip.AddrPortFrom(b.Host.Overlay, 7000))
	check(t, err)
	accepted, err := listener.Accept()
	check(t, err)
	reader, sent = accepted.(*net.TCPConn), traffic.Expected(1, 2<<20)
	deadline := time.Now().Add(4 * patience)
	t.Cleanup(func() { sender.Close(); reader.Close() })
	check(t, errors.Join(sender.SetWriteBuffer(64<<10), reader.SetReadBuffer(64<<10), sender.SetDeadline(deadline), reader.SetDeadline(deadline)))
	_, err = sender.Write(sent)
	check(t, err)
	return sender, reader, sent
}

// The sender only waits for an answer, so that nothing but the next daemon can tell it.
func TestACrashResetsBothEndsOfWhatWasAcknowledgedEarly(t *testing.T) {
	t.Parallel()
	_, a, b := earlyPair(t)
	provePaths(a, b)
	sender, reader, sent := unread(a, b)
	check(t, sender.CloseWrite())
	a.Kill()
	b.Kill()
	check(t, errors.Join(a.Configure(lab.Settings{"lanes.early_ack": false}), b.Start(), a.Start()))
	if _, err := sender.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the sender reads %v", err)
	}
	if got, err := io.ReadAll(reader); !errors.Is(err, syscall.ECONNRESET) || !bytes.HasPrefix(sent, got) {
		t.Errorf("the reader gets %d bytes, and %v", len(got), err)
	}
}

func TestAnUpgradeWaitsForWhatWasAcknowledgedEarly(t *testing.T) {
	t.Parallel()
	_, a, b := earlyPair(t)
	provePaths(a, b)
	sender, reader, sent := unread(a, b)
	check(t, sender.Close())
	b.upgrade() // which loses what it holds
	upgraded := make(chan error)
	go func() { _, err := a.Upgrade(t.Context()); upgraded <- err }()
	select {
	case err := <-upgraded:
		t.Fatalf("the upgrade has ended with %v", err)
	case <-time.After(time.Second):
	}
	if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the reader gets %d of %d bytes, and %v", len(got), len(sent), err)
	}
	check(t, <-upgraded)
}

func TestAStoppedReaderFailsAnUpgradeAndIsResetByAStop(t *testing.T) {
	t.Parallel()
	_, a, b := earlyPair(t)
	provePaths(a, b)
	sender, _, _ := unread(a, b)
	if _, err := a.Upgrade(t.Context()); err == nil || !strings.Contains(err.Error(), "lanes.early_ack") {
		t.Errorf("the upgrade ends with %v", err)
	}
	provePaths(a, b) // which shows that it promises again
	check(t, a.Stop())
	if _, err := sender.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the sender reads %v", err)
	}
}

// Each end stops reading while it writes, so acknowledgements have to pass data that is held. Both kernels drop some of what arrives.
func TestEarlyAcknowledgementCarriesAnEchoThroughLossAndMarks(t *testing.T) {
	t.Parallel()
	l, a, b := earlyPair(t)
	provePaths(a, b)
	provePaths(b, a)
	fromA, fromB := a.counter("early_acked_bytes"), b.counter("early_acked_bytes")
	check(t, l.SetPaths(lab.Path{Rate: 50 * lab.Mbit, Queue: 20 * time.Millisecond, Mark: time.Millisecond, Delay: 10 * time.Millisecond}))
	for _, n := range []node{a, b} {
		check(t, n.Host.Sysctl("net.ipv4.tcp_ecn=1"))
		check(t, n.shell(`nft 'add table inet lossy; add chain inet lossy in { type filter hook input priority 0; }; add rule inet lossy in meta l4proto tcp numgen inc mod 100 == 50 drop'`))
	}
	sender, reader, sent := unread(a, b)
	go func() { _, _ = io.Copy(reader, reader); reader.Close() }()
	go func() { _, _ = sender.Write(sent); _ = sender.CloseWrite() }() // what is read shows any error
	if got, err := io.ReadAll(sender); err != nil || !bytes.Equal(got, bytes.Repeat(sent, 2)) {
		t.Errorf("%d of %d bytes came back, and %v", len(got), 2*len(sent), err)
	}
	if a.counter("early_acked_bytes") == fromA || b.counter("early_acked_bytes") == fromB {
		t.Error("one direction was not acknowledged early")
	}
}
