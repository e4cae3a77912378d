package pump

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/mono"
	"laneway/internal/packet/packettest"
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

// rig is one light worker on one core, with a tunnel from a Nebula peer and a device that only counts.
type rig struct {
	plane.IO
	worker        *worker
	ports         *udp.Ports
	sent, written int
}

func (r *rig) Deliver([][]byte) error { r.written++; return nil }

var localhost = netip.MustParseAddr("127.0.0.1")

func newRig(t *testing.T) *rig {
	r := &rig{ports: must(udp.Listen(udp.Options{Host: localhost, Receivers: 1}))}
	ca, settings := pkitest.NewCA("test"), config.Default()
	id, peer := ca.Identity(pkitest.Host{Name: "a", Networks: []string{"10.0.0.1/24"}}), ca.Peer(pkitest.Host{Name: "b", Networks: []string{"10.0.0.2/24"}})
	r.IO, settings.Firewall.Inbound = NewOutput(NoDevice{}, UDP(r.ports)).NewIO(), []config.Rule{{}}
	p := plane.New(plane.Config{
		Cipher: settings.Cipher, Firewall: must(firewall.New(settings.Firewall, id.Initiating().Cert, id.CAs())), Device: true,
		NewIO: func() plane.IO { return r }, Notify: func(plane.Event) bool { return true }, Alarm: func(mono.Time) {},
	})
	p.SetPrimary(must(p.AddTunnel(plane.TunnelSpec{LocalIndex: 1, RemoteIndex: 1, Initiator: true, Addrs: peer.Addrs, Peer: firewall.PeerOf(peer)}, mono.Now())), mono.Now())
	pm := &pump{plane: p, fail: func(err error) { t.Error(err) }, cpuBudget: cpuBudget{allowance: allowance{cores: 1, rationed: true}}}
	pm.light, pm.bulk = must(pm.newPool()), must(pm.newPool())
	for _, pl := range []*pool{pm.light, pm.bulk} {
		pl.active.Store(1)
		t.Cleanup(func() { pl.end(); unix.Close(pl.epoll) })
	}
	t.Cleanup(func() { r.ports.Close() })
	for i, socket := range r.ports.Sockets() {
		s := socketSource(udpSocket{socket})
		s.id, s.limit = int32(i), readSlots
		pm.sources = append(pm.sources, s)
		s.take()
		pm.release(s, false)
	}
	r.worker = &worker{pool: pm.light, out: p.NewOutbound(r)}
	return r
}

const smallDatagram = 200

// send queues GSO batches of four small packets, which the flows take in turn.
func (r *rig) send(batches, flows int) {
	aead := must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 32)))))
	for range batches {
		var data []byte
		for range 4 {
			r.sent++
			from := netip.AddrPortFrom(netip.MustParseAddr("10.0.0.2"), uint16(1000+r.sent%flows))
			inner := packettest.UDP(from, netip.MustParseAddrPort("10.0.0.1:53"), make([]byte, smallDatagram-wire.Overhead-28))
			h := wire.Header{Type: wire.TypeData, Index: 1, Counter: uint64(2 + r.sent)}
			data = slices.Concat(data, aead.Seal(h.Append(nil), binary.BigEndian.AppendUint64(make([]byte, 4), h.Counter), inner, h.Append(nil)))
		}
		r.ports.NewWriter().Write(udp.Route{To: netip.AddrPortFrom(localhost, r.ports.Numbers()[0])}, []udp.GSOBatch{{Data: data, Segment: smallDatagram}})
	}
}

// round returns how many packets one round of the light pool delivers.
func (r *rig) round() int {
	w, before := r.worker, r.written
	w.round(poll(w.epoll, w.events[:]), mono.Now())
	return r.written - before
}

func TestBacklogIsBulkOnlyIfItsFlowsAreFew(t *testing.T) {
	for flows, light := range map[int]bool{2: false, 1000: true} {
		r := newRig(t)
		for range bulkScore + 1 {
			r.send(readSlots-1, flows)
			r.round()
		}
		if (r.written == r.sent) != light {
			t.Errorf("with %d flows, the light worker carried %d packets of %d", flows, r.written, r.sent)
		}
	}
}

// A socket that gave less in a round than the queues can would keep their batches short, however long its own backlog.
func TestCrowdGivesItsQuotaInOneRound(t *testing.T) {
	r := newRig(t)
	r.send(5*readSlots, 1000)
	batch := r.round()
	if got, least := r.round(), crowdBytes/smallDatagram; got < least || got > least+batch {
		t.Errorf("a round carried %d packets, want %d and at most one batch more", got, least)
	}
}

func TestLongRoundOfSmallPacketsNarrowsOnlyForAnotherCore(t *testing.T) {
	for cores, want := range map[int]int{1: maxRound, 2: maxRound / 2} {
		r := newRig(t)
		r.send(1, 1000)
		r.round()
		r.worker.cpuBudget.cores = cores
		if got := r.worker.nextWidth(maxRound, maxRound, 2*saturated, mono.Now()); got != want {
			t.Errorf("on %d cores, the next round takes %d sources, want %d", cores, got, want)
		}
	}
}

func TestOnlySteadyBulkTrafficIsLingeredFor(t *testing.T) {
	r := newRig(t)
	light, bulk := r.worker, &worker{pool: r.worker.bulk}
	for sleeps, want := range map[int][2]bool{0: {false, false}, 1: {true, false}, steadySleeps: {true, true}} {
		light.briefSleeps, bulk.briefSleeps = sleeps, sleeps
		if got := [2]bool{light.lingers(), bulk.lingers()}; got != want {
			t.Errorf("after %d brief sleeps, the light and the bulk worker linger: %v", sleeps, got)
		}
	}
}
