package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/uplink"
	"laneway/internal/uplink/uplinktest"
)

const (
	// always is a deadline that stays due until stormSize events have been handled.
	always    = mono.Start
	stormSize = 900
)

// recorder is a machine that notes what it is given.
type recorder struct {
	events   []plane.Event
	deadline mono.Time
	ticked   chan int // gets the number of events handled before each Tick
	closed   bool
}

func (r *recorder) Handle(e plane.Event, _ mono.Time) { r.events = append(r.events, e) }
func (r *recorder) Deadline() mono.Time               { return r.deadline }
func (r *recorder) Close(mono.Time)                   { r.closed = true }

func (r *recorder) Tick(mono.Time) {
	if r.deadline != always || len(r.events) == stormSize {
		r.deadline = mono.Never
	}
	r.ticked <- len(r.events)
}

// drive fills a control's inbox, and then runs it until stop is called.
func drive(t *testing.T, deadline mono.Time, fill func(*inbox)) (c *control, r *recorder, stop func()) {
	timer, err := newAlarm()
	if err != nil {
		t.Fatal(err)
	}
	c, r = newControl(timer, func() plane.IO { return nil }), &recorder{deadline: deadline, ticked: make(chan int, 1)}
	fill(c.inbox)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { c.run(ctx, r) })
	running.Go(func() {
		if err := timer.run(ctx, c.ring); err != nil {
			t.Error(err)
		}
	})
	stop = sync.OnceFunc(func() { cancel(); running.Wait(); timer.Close() })
	t.Cleanup(stop)
	return c, r, stop
}

func from(kind plane.EventKind, source int) plane.Event {
	return plane.Event{Kind: kind, Body: []byte(rand.Text()), From: plane.Path{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(source >> 8), byte(source)}), 1)}}
}

func TestFloodNeitherCrowdsOutNorDelaysLiveEvents(t *testing.T) {
	const live = 1000
	_, r, stop := drive(t, mono.Now(), func(in *inbox) {
		for i := range 20000 {
			for _, kind := range []plane.EventKind{plane.EventHandshake, plane.EventRecvError, plane.EventUnknownIndex, plane.EventWanted} {
				in.post(from(kind, i))
			}
		}
		for i := range live {
			if !in.post(plane.Event{Kind: plane.EventMessage, Stamp: mono.Time(i + 1)}) {
				t.Fatal("a live event found no room")
			}
		}
	})
	if before := <-r.ticked; before != live {
		t.Errorf("Tick came after %d events, want the %d live ones", before, live)
	}
	stop()
	for i, e := range r.events[:live] {
		if e.Stamp != mono.Time(i+1) {
			t.Fatalf("event %d is %+v", i, e)
		}
	}
}

func TestBusyTunnelsLeaveTurnsForHandshakes(t *testing.T) {
	c, r, stop := drive(t, mono.Never, func(in *inbox) {
		for in.post(plane.Event{Kind: plane.EventMessage}) {
		}
		in.post(from(plane.EventHandshake, 1))
	})
	for handled := 0; handled <= classes[classLive].limit; {
		if err := c.call(t.Context(), func(mono.Time) { handled = len(r.events) }); err != nil {
			t.Fatal(err)
		}
	}
	stop()
	if at := slices.IndexFunc(r.events, func(e plane.Event) bool { return e.Kind == plane.EventHandshake }); at == len(r.events)-1 {
		t.Error("the handshake waited for every live event")
	}
}

// An overloaded host has a Tick due at every turn, and each takes long.
func TestBusyTimersLeaveTurnsForHandshakes(t *testing.T) {
	const handshakes, mostTicks = stormSize, 3
	_, r, _ := drive(t, always, func(in *inbox) {
		for source := range handshakes {
			in.post(from(plane.EventHandshake, source))
		}
	})
	ticks := 0
	for <-r.ticked < handshakes {
		ticks++
	}
	if ticks > mostTicks {
		t.Errorf("%d handshakes took %d turns", handshakes, ticks)
	}
}

// overdue is a machine with work for so many Ticks, all due long ago.
type overdue struct {
	recorder
	ticks int
}

func (o *overdue) Tick(mono.Time) { o.ticks-- }

func (o *overdue) Deadline() mono.Time {
	if o.ticks > 0 {
		return mono.Start
	}
	return mono.Never
}

// A tunnel that is new needs its timers, or its peer takes it for dead.
func TestHandshakesEndSlowlyWhileTimersAreOverdue(t *testing.T) {
	c, m, ended := newControl(nil, func() plane.IO { return nil }), &overdue{ticks: 2 * lateTurns}, 0
	for range cap(c.results) {
		c.results <- func(mono.Time) { ended++ }
	}
	turn := 0
	for ; m.ticks > 1; turn++ {
		c.takeTurn(m, turn)
	}
	if ended != 2*resultBurst {
		t.Errorf("%d ended in %d late turns, want %d", ended, turn, 2*resultBurst)
	}
	if c.takeTurn(m, turn); ended != 3*resultBurst {
		t.Errorf("%d ended once the timers had caught up", ended-2*resultBurst)
	}
}

func TestOneSourceGetsOnlyItsShare(t *testing.T) {
	in := newInbox()
	flood := from(plane.EventHandshake, 0)
	for range 3 * classes[classHandshake].limit {
		in.post(from(plane.EventHandshake, 0))
	}
	if queued := len(in.queues[classHandshake]); queued != sourceShare {
		t.Errorf("one source queued %d handshakes", queued)
	}
	for source := 1; source <= 900; source++ {
		if e := from(plane.EventHandshake, source); in.source(e) != in.source(flood) && !in.post(e) {
			t.Fatalf("source %d found no room", source)
		}
	}
	in.release(*<-in.queues[classHandshake])
	if !in.post(flood) {
		t.Error("the flooding source did not get its place back")
	}
}

func TestCopiesOfAHandshakeAreDroppedBeforeTheQueue(t *testing.T) {
	in := newInbox()
	hello := from(plane.EventHandshake, 0)
	for range 2 * sourceShare {
		in.post(hello)
	}
	if in.post(from(plane.EventHandshake, 0)); len(in.queues[classHandshake]) > copyShare+1 {
		t.Errorf("copies of one message took %d places", len(in.queues[classHandshake])-1)
	}
	for len(in.queues[classHandshake]) > 0 {
		in.release(*<-in.queues[classHandshake])
	}
	if in.post(hello); len(in.queues[classHandshake]) != 1 {
		t.Error("a copy that came later was dropped")
	}
}

// A test reply that overtook it would show the probe to be lost.
func TestAnswerToAProbeKeepsItsPlace(t *testing.T) {
	tunnel := new(plane.Tunnel)
	_, r, stop := drive(t, mono.Now(), func(in *inbox) {
		for in.post(from(plane.EventRecvError, 1)) {
		}
		in.post(plane.Event{Kind: plane.EventRecvError, Tunnel: tunnel})
		in.post(plane.Event{Kind: plane.EventMessage, Tunnel: tunnel})
	})
	<-r.ticked
	if stop(); r.events[0].Kind != plane.EventRecvError || r.events[0].Tunnel != tunnel {
		t.Errorf("the first event is %+v", r.events[0])
	}
}

func TestEarlierDeadlineWakesASleepingLoop(t *testing.T) {
	c, r, stop := drive(t, mono.Now().Add(time.Hour), func(*inbox) {})
	for range 3 {
		var due mono.Time
		if err := c.call(t.Context(), func(now mono.Time) { due = now.Add(300 * time.Microsecond); r.deadline = due }); err != nil {
			t.Fatal(err)
		}
		if <-r.ticked; mono.Now() < due {
			t.Error("Tick came early")
		}
	}
	stop()
	if err := c.call(t.Context(), func(mono.Time) { t.Error("a call ran after the end") }); !errors.Is(err, errStopping) || !r.closed {
		t.Errorf("after the end: %v, closed: %v", err, r.closed)
	}
}

func TestMeterRatesNebulaPeers(t *testing.T) {
	var m meter
	for _, step := range []struct {
		after time.Duration
		bytes uint64
		ok    bool
		rate  float64
	}{
		{0, 1000, false, 0},
		{100 * time.Millisecond, 2000, true, 80e3},
		{125 * time.Millisecond, 3000, true, 128e3}, // too soon after the last, so against the first
		{1100 * time.Millisecond, 3000, true, 8e3},
		{time.Minute, 9000, false, 0}, // an average over a minute is not the rate now
	} {
		peers := []api.Peer{{Software: api.Nebula, Traffic: api.Traffic{TxBytes: step.bytes}}}
		if ok := m.rate(peers, mono.Start.Add(step.after)); ok != step.ok || peers[0].TxRate != step.rate {
			t.Errorf("%+v: got %v, %v", step, ok, peers[0].TxRate)
		}
	}
}

func TestOneTunnelGetsOnlyItsShare(t *testing.T) {
	in := newInbox()
	flood := plane.Event{Kind: plane.EventMessage, Tunnel: new(plane.Tunnel)}
	for in.post(flood) {
	}
	if queued := len(in.queues[classLive]); queued != sourceShare {
		t.Errorf("one tunnel queued %d events", queued)
	}
	if in.release(*<-in.queues[classLive]); !in.post(flood) {
		t.Error("the flooding tunnel did not get its place back")
	}
}

func TestProbesLeaveRoomForOtherMessages(t *testing.T) {
	in := newInbox()
	for range classes[classLive].limit {
		in.post(plane.Event{Kind: plane.EventLaneControl, Tunnel: new(plane.Tunnel)})
	}
	if !in.post(plane.Event{Kind: plane.EventMessage, Tunnel: new(plane.Tunnel)}) {
		t.Error("a message found no room")
	}
}

// askedRouter tells of each destination that it is asked about.
type askedRouter struct {
	uplinktest.AnyLink
	asked *sync.Map
}

func (r askedRouter) LookUp(q uplink.Query) uplink.Route {
	r.asked.Store(q.To, true)
	return r.AnyLink.LookUp(q)
}

func TestAHandshakesRouteIsLookedUpAheadOnlyWhileControlIsBehind(t *testing.T) {
	local := netip.MustParseAddr("192.0.2.1")
	links := uplinktest.AnyLink{{Index: 2, Name: "eth0", Addrs: []netip.Addr{local}}}
	router, in := askedRouter{links, new(sync.Map)}, newInbox()
	in.links.Store(uplink.New(links, router, &config.Config{}, netip.IPv4Unspecified()))
	go in.route(t.Context())
	for source, behind := range []bool{false, true} {
		e := from(plane.EventHandshake, source)
		e.From.Local, e.Header.Counter = local, 1
		in.behind.Store(behind)
		in.post(e)
		got := in.release(*<-in.queues[classHandshake])
		if _, asked := router.asked.Load(got.From.Addr); asked != behind {
			t.Errorf("behind=%v: asked is %v", behind, asked)
		}
	}
}

func TestOnlyAnIdleWorkerWithLittleToDoStandsInForControl(t *testing.T) {
	for name, c := range map[string]struct {
		kind     plane.EventKind
		events   int
		deadline mono.Time
		idle     bool
		standsIn bool
	}{
		"a report":      {plane.EventLaneControl, 1, mono.Never, true, true},
		"a busy worker": {plane.EventLaneControl, 1, mono.Never, false, false},
		"many reports":  {plane.EventLaneControl, workerBurst + 1, mono.Never, true, false},
		"a handshake":   {plane.EventHandshake, 1, mono.Never, true, false},
		"a due timer":   {plane.EventLaneControl, 1, always, true, false},
	} {
		timer := new(alarm) // it is set for sooner than any deadline
		control, r := newControl(timer, func() plane.IO { return nil }), &recorder{deadline: c.deadline}
		control.machine = r
		control.Mind()
		for source := range c.events {
			control.inbox.post(from(c.kind, source))
		}
		if len(control.inbox.bell) > 0 {
			t.Errorf("%s: the bell rang while the inbox was minded", name)
		}
		control.Leave(c.idle)
		if handled, rang := len(r.events) > 0, len(control.inbox.bell) > 0; handled != c.standsIn || rang == c.standsIn {
			t.Errorf("%s: handled at once: %t; the bell rang: %t", name, handled, rang)
		}
	}
}
