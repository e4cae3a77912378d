package plane_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
	"laneway/internal/repair"
	"laneway/internal/wire"
)

var content = bytes.Repeat(noise(1<<17), 2)

func contentAt(seq, n int) []byte { return content[seq%(1<<17):][:n] }

// transfer is a TCP flow that never sends a byte twice, so only the tunnel can fill a gap.
type transfer struct {
	*pair
	src, dst       netip.AddrPort
	sent, next, in int
}

// newTransfer returns one that crosses as a stream, on lane 1.
func newTransfer(t testing.TB, edits ...func(*config.Firewall, *plane.Config)) (*world, *transfer) {
	w, p := newPair(t, true, edits...)
	tr := &transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}
	tr.openLanes()
	for range 2 {
		tr.send(30000, true)
		tr.settle()
	}
	return w, tr
}

func (tr *transfer) openLanes() {
	tr.ab.SetStreams(true)
	tr.openLane()
	tr.openLane()
	tr.use(1)
}

// super returns the next n bytes as the device yields them, with or without offloads.
func (tr *transfer) super(n int, offloaded bool) []byte {
	p := packettest.TCP(tr.src, tr.dst, packettest.Segment{Seq: uint32(tr.sent), Flags: packet.ACK, Payload: contentAt(tr.sent, n)})
	packet.SetECN(p, packet.ECT0) // so that a long queue marks it, and drops nothing
	if tr.sent += n; offloaded {
		return offloadtest.Super(p, 1300)
	}
	return offloadtest.Plain(p)
}

func (tr *transfer) send(n int, offloaded bool) { tr.a.read(tr.super(n, offloaded)) }

// step lets a millisecond pass, with both hosts' timers in a fixed order.
func (tr *transfer) step() {
	tr.w.now = tr.w.now.Add(ms)
	for _, h := range []*host{tr.a, tr.b} {
		if h.alarm <= tr.w.now {
			h.alarm = mono.Never
			next := h.Expire(tr.w.now)
			h.alarm = min(h.alarm, next)
		}
	}
}

// settle runs a faultless network until nothing waits for an acknowledgement.
func (tr *transfer) settle() {
	tr.w.Helper()
	for start := tr.w.now; len(tr.w.wire) > 0 || tr.a.Stats().StreamBytesOut > 0; tr.step() {
		if tr.w.flow(); tr.w.now.Sub(start) > time.Second {
			tr.w.Fatalf("%d bytes are never acknowledged", tr.a.Stats().StreamBytesOut)
		}
	}
}

// missing counts the bytes not delivered, and fails the test unless the others came intact, once and in order.
func (tr *transfer) missing() int {
	tr.w.Helper()
	for _, p := range tr.b.packets() {
		payload, _ := offloadtest.Payload(p)
		seq := int(binary.BigEndian.Uint32(p[24:]))
		if seq < tr.next || !packettest.Valid(p) || !bytes.Equal(payload, contentAt(seq, len(payload))) {
			tr.w.Fatalf("the bytes at %d are damaged, or were delivered after %d", seq, tr.next)
		}
		tr.next, tr.in = seq+len(payload), tr.in+len(payload)
	}
	return tr.sent - tr.in
}

func (tr *transfer) expectMissing(want int) {
	tr.w.Helper()
	if got := tr.missing(); got != want {
		tr.w.Fatalf("%d of %d bytes are missing, want %d", got, tr.sent, want)
	}
}

func (tr *transfer) upgradeSender() {
	tr.upgrade(new(stream), func(*config.Firewall, *plane.Config) {})
	tr.ab.SetStreams(true)
}

func (tr *transfer) upgradeReceiver() {
	saver := tr.b.Save(tr.w.now)
	session, order := saver.Session(tr.ba), saver.Order(tr.ba)
	tr.b = tr.w.start(2)
	tr.b.Inherit(&handover.State{Epoch: saver.Epoch})
	tr.ba = must(tr.b.InheritTunnel(&session, tr.a.peer.Addrs, firewall.PeerOf(tr.a.peer), 8, tr.w.now))
	tr.ba.InheritOrder(&order, tr.w.now)
	tr.b.SetPrimary(tr.ba, tr.w.now)
}

// readdress gives what is on the wire to the processes that now run.
func (w *world) readdress() {
	for i := range w.wire {
		w.wire[i].to = w.hosts[w.wire[i].to.underlay]
	}
}

// misdeliver loses, doubles, delays and reorders the chunks and acknowledgements on the wire.
func (w *world) misdeliver(r *rand.Rand) {
	var arriving []datagram
	for _, d := range w.take() {
		fate := r.IntN(20)
		if must(wire.ParseHeader(d.data)).Subtype.PayloadType() < wire.PayloadChunk {
			fate = -1
		}
		switch fate {
		case 0:
		case 1:
			w.wire = append(w.wire, d)
		case 2:
			w.wire, arriving = append(w.wire, d), append(arriving, d)
		default:
			arriving = append(arriving, d)
		}
	}
	w.arrive(arriving...)
}

func TestStreamDeliversEveryByteOnceAndInOrder(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w, tr := newTransfer(t)
			r := rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				switch n := r.IntN(400); {
				case n == 0:
					tr.pair = w.connect(tr.a, tr.b, true, 7)
					tr.openLanes()
				case n < 3:
					tr.ab.Lane(1+r.IntN(2)).Steer(tr.b.via(3+r.IntN(3)), 0)
				case n < 6:
					tr.use(r.IntN(3))
				case n < 8:
					tr.ab.Lanes().SetMTU([]int{0, 600}[r.IntN(2)])
				case tr.a.Stats().StreamBytesOut > 100<<10:
				case n%2 == 0:
					tr.send(1301+r.IntN(60000), true)
				default:
					tr.send(1+r.IntN(1300), false)
				}
				w.misdeliver(r)
				tr.step()
			}
			tr.settle()
			tr.expectMissing(0)
			tr.b.Sweep(w.now.Add(time.Minute))
			if a, b := tr.a.Stats(), tr.b.Stats(); a.Repaired == 0 || b.StreamBytesIn != 0 {
				t.Errorf("%d datagrams were repaired, and %d bytes are still held", a.Repaired, b.StreamBytesIn)
			}
		})
	}
}

func TestLostEndOfAStreamIsRepairedWithNoPacketBehindIt(t *testing.T) {
	for name, fault := range map[string]func(*transfer){
		"same leg":     func(*transfer) {},
		"failover":     func(tr *transfer) { tr.ab.Lane(1).Steer(tr.b.via(5), 0) },
		"lanes closed": func(tr *transfer) { tr.ab.Lanes().CloseLanes() },
		"tunnel replaced": func(tr *transfer) {
			old := tr.ab
			tr.pair = tr.w.connect(tr.a, tr.b, true, 7)
			tr.a.RemoveTunnel(old)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, tr := newTransfer(t)
			tr.send(20000, true)
			w.take()
			fault(tr)
			tr.settle()
			tr.expectMissing(0)
		})
	}
}

func TestOtherFlowsDoNotWaitForARepair(t *testing.T) {
	w, tr := newTransfer(t)
	tr.send(20000, true)
	w.arrive(w.take()[1:]...)
	s := newStream(tr.a, tr.b)
	s.send(2 * burst)
	w.arrive(w.take()...)
	w.pass(10 * ms) // in which the leg stops waiting for a reordered datagram, and no repair arrives
	s.expectLost(0)
}

func TestReceiverHandsOverAStreamThatWaitsForARepair(t *testing.T) {
	w, tr := newTransfer(t)
	tr.send(20000, true)
	w.arrive(slices.Delete(w.take(), 3, 4)...)
	if tr.missing() == 0 {
		t.Fatal("nothing waits")
	}
	tr.upgradeReceiver()
	w.readdress()
	tr.settle()
	tr.expectMissing(0)
}

func TestStreamThatMustEndSendsItsQueueFirst(t *testing.T) {
	for name, end := range map[string]func(*transfer){
		"upgrade":         (*transfer).upgradeSender,
		"offer withdrawn": func(tr *transfer) { tr.ab.SetStreams(false); tr.w.now = tr.w.now.Add(10 * ms) },
	} {
		t.Run(name, func(t *testing.T) {
			w, tr := newTransfer(t)
			for range 20 {
				tr.send(60000, true)
			}
			end(tr)
			w.readdress()
			tr.send(5000, true)
			tr.settle()
			tr.expectMissing(0)
		})
	}
}

func TestForgottenStreamIsNotDeliveredAgain(t *testing.T) {
	w, p := newPair(t, true)
	tr := &transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}
	tr.openLanes()
	tr.send(30000, true)
	tr.send(30000, true)
	w.arrive(w.take()...)
	for range 500 {
		tr.step()
	}
	probes := w.take(1)
	tr.expectMissing(0)
	w.now = w.now.Add(time.Minute)
	tr.b.Sweep(w.now)
	w.arrive(probes...)
	w.pass(2 * time.Second)
	if tr.expectMissing(0); len(probes) == 0 {
		t.Error("nothing was sent again")
	}
}

func TestFlowOutlivesAStreamThatIsRefusedOrNeverAcknowledged(t *testing.T) {
	for name, fault := range map[string]func(*transfer){
		"refused": func(tr *transfer) { tr.b.Sweep(tr.w.now.Add(time.Minute)) },
		"unacknowledged": func(tr *transfer) {
			for range (repair.Lifetime + time.Second) / ms {
				tr.step()
				tr.w.take()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, tr := newTransfer(t)
			tr.send(5000, true)
			fault(tr)
			tr.settle()
			tr.send(7000, true)
			tr.settle()
			tr.w.pass(leastWait)
			tr.expectMissing(5000)
		})
	}
}

func TestStreamsEndWithTheirPeersLastTunnel(t *testing.T) {
	w, tr := newTransfer(t)
	for range 10 {
		tr.send(60000, true)
	}
	w.arrive(w.take()[1:]...)
	kept := func() [2]bool { return [2]bool{tr.a.Stats().StreamBytesOut > 0, tr.b.Stats().StreamBytesIn > 0} }
	before := kept()
	tr.a.RemoveTunnel(tr.ab)
	tr.b.RemoveTunnel(tr.ba)
	if tr.step(); before != [2]bool{true, true} || kept() != [2]bool{} {
		t.Errorf("the hosts kept bytes: %v, and then %v", before, kept())
	}
}

func TestFirewallJudgesAStreamsPackets(t *testing.T) {
	_, tr := newTransfer(t)
	tr.missing()
	tr.dst = portOf(tr.b.v4, openPort+1)
	for range 4 {
		tr.send(30000, true)
		tr.send(1000, false)
	}
	tr.settle()
	tr.expectMissing(4 * 31000)
}

func TestMarkOnAChunkReachesItsPacket(t *testing.T) {
	w, tr := newTransfer(t)
	tr.missing()
	tr.send(5000, true)
	sent := w.take()
	if sent[1].tos != packet.ECT0 {
		t.Fatalf("a chunk has the TOS %d", sent[1].tos)
	}
	sent[1].tos = packet.CE
	slices.Reverse(sent)
	w.arrive(sent...)
	var fields []uint8
	for _, p := range tr.b.packets() {
		fields = append(fields, packet.ECN(p))
	}
	if !slices.Equal(slices.Compact(fields), []uint8{packet.ECT0, packet.CE, packet.ECT0}) {
		t.Errorf("the packets have the ECN fields %v", fields)
	}
}
