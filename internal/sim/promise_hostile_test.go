package sim_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// besieged starts a hub that is a lighthouse and a relay, and one honest host.
func besieged(t *testing.T) (r *rogue, hub, honest *sim.Host) {
	s := newScene(t, 1)
	hub, honest = s.AddHost("hub"), s.AddHost("honest")
	honest.UseLighthouse(hub)
	honest.UseRelay(hub)
	s.startAll()
	s.run(100 * ms)
	return s.newRogue(s.AddHost("rogue"), hub), hub, honest
}

func relayRequest(from, to netip.Addr) []byte {
	return wire.RelayControl{Type: wire.RelayRequest, Form: wire.NewForm, InitiatorIndex: 1, From: from, To: to}.Append(nil)
}

func TestReplacedTunnelEndsWithItsCertificate(t *testing.T) {
	r, hub, honest := besieged(t)
	r.self.Reissue(func(h *pkitest.Host) { h.Groups, h.NotAfter = []string{"admin"}, r.Wall().Add(10*second) })
	r.connect()
	// A relay entry that is in use keeps a replaced tunnel open, and any peer can ask for one.
	answers := r.record(wire.TypeRelayControl)
	r.say(wire.TypeRelayControl, 0, relayRequest(honest.Addr, hub.Addr))
	r.run(10 * ms)
	entry := must(wire.ParseRelayControl(r.open((*answers)[1].Data))).ResponderIndex
	r.self.Reissue(func(*pkitest.Host) {})
	renewed := r.newRogue(r.self, hub)
	renewed.connect()
	for range 20 {
		renewed.say(wire.TypeTest, wire.SubtypeTestReply, nil)
		r.frame(entry)
		r.run(second)
	}
	r.want(hub.Peer(r.self).Tunnels == 1, "%d tunnels, 10 s after one's certificate expired", hub.Peer(r.self).Tunnels)
}

func TestRelayRequestsLeaveRoomForTheRelaysOwnHandshakes(t *testing.T) {
	r, hub, _ := besieged(t)
	other := r.AddHost("other")
	hub.Knows(other)
	hub.Reload()
	other.Start()
	r.connect()
	nobody := netip.MustParseAddr("10.1.100.0")
	for range 5000 {
		nobody = nobody.Next()
		r.say(wire.TypeRelayControl, 0, relayRequest(r.self.Addr, nobody))
	}
	r.run(second)
	r.resume(100*ms, []*sim.Flow{r.AddFlow(hub, other, 10*ms, 100)})
}

func TestQueriesCannotTurnAHostOnAThirdParty(t *testing.T) {
	r, _, honest := besieged(t)
	third := r.AddHost("third")
	r.connect()
	update := wire.Meta{Type: wire.MetaUpdate, Form: wire.NewForm}
	for port := range uint16(wire.MetaListMax) {
		update.Addrs = append(update.Addrs, netip.AddrPortFrom(third.Public, 1+port))
	}
	r.say(wire.TypeLighthouse, 0, update.Append(nil))
	punches := r.sentTo(third)
	for range 1000 {
		r.say(wire.TypeLighthouse, 0, (&wire.Meta{Type: wire.MetaQuery, Form: wire.NewForm, Host: honest.Addr}).Append(nil))
	}
	r.run(2 * second)
	r.want(*punches > 0 && *punches <= 100, "1,000 queries drew %d punches", *punches)
}

func TestUrgentProbesAreNotMultipliedForLong(t *testing.T) {
	r, _, _ := besieged(t)
	r.connect()
	const probes = 5000
	answers := r.sentTo(r.self)
	for id := range uint32(probes) {
		r.say(wire.TypeLaneControl, 0, (&wire.Probe{ID: 1 + id, Urgent: true}).Append(nil))
		r.run(ms / 10)
	}
	// One report answers all that came within a millisecond.
	r.want(*answers >= probes/10 && *answers <= 2*probes, "%d probes drew %d datagrams", probes, *answers)
}

// Whoever has seen a certificate on the wire can make such messages, from any address.
func TestRepeatedMessage1IsNotMultipliedForLong(t *testing.T) {
	r, _, _ := besieged(t)
	sent, replies := r.repeatHellos(100)
	r.want(replies >= sent && replies <= sent*3/2, "%d messages drew %d replies", sent, replies)
}

// Acknowledged data refills the probe budget, but must buy a stranger nothing.
func TestBusyHostSendsAStrangerNoMoreReplies(t *testing.T) {
	r, hub, honest := besieged(t)
	r.AddFlow(hub, honest, ms/5, 1200)
	began := r.Elapsed()
	sent, replies := r.repeatHellos(40)
	extra, limit := replies-sent, 2000+int(200*(r.Elapsed()-began).Seconds())
	r.want(extra >= 2000 && extra <= limit, "%d extra replies, where %d are allowed", extra, limit)
}

// repeatHellos sends rounds of messages 1, each with copies that come late enough to draw extra replies.
func (r *rogue) repeatHellos(rounds int) (sent, replies int) {
	for range rounds {
		seen := r.record(wire.TypeHandshake)
		for range 8 {
			r.hello()
		}
		hellos := slices.Clone(*seen)
		r.run(300 * ms)
		for range 24 {
			for _, d := range hellos {
				r.Net.Send(d)
			}
		}
		r.run(ms)
		sent += 25 * len(hellos)
		replies += len(*seen) - 25*len(hellos)
	}
	return sent, replies
}

func TestHintDrawsNoHandshakeToABarredAddress(t *testing.T) {
	s := newScene(t, 1)
	a, b, barred := s.AddHost("a"), s.AddHost("b"), s.AddHost("barred")
	a.Knows(b)
	file := must(config.Parse("a.yml", []byte("pki: {ca: a, cert: b, key: c}\nlighthouse: {remote_allow_list: {"+barred.Public.String()+"/32: false}}")))
	a.Config.Lighthouse.RemoteAllow = file.Config.Lighthouse.RemoteAllow
	a.Start()
	seen := s.record(wire.TypeHandshake)
	s.AddFlow(a, b, second, 100)
	s.run(60 * ms)
	const keys = 2 * 32
	index := must(wire.ParseHandshakePayload((*seen)[0].Data[wire.HeaderLen+keys:])).InitiatorIndex
	replies := s.sentTo(barred)
	s.newRogue(barred, a).raw(append(wire.Header{Type: wire.TypeTest, Index: index}.Append(nil), make([]byte, wire.TagLen)...))
	s.run(10 * ms)
	s.want(*replies == 0, "the barred address was sent %d datagrams", *replies)
}

// FuzzHostilePeer sets a peer with a good certificate on a whole host. Its script
// is records of a pause in milliseconds, an action, a length and a body.
func FuzzHostilePeer(f *testing.F) {
	const unsealed, reconnect, openLanes = 0, 1, 2 // the other actions are wire types
	hubAddr, honestAddr, rogueAddr := netip.MustParseAddr("10.1.0.1"), netip.MustParseAddr("10.1.0.2"), netip.MustParseAddr("10.1.0.3")
	record := func(action wire.Type, body []byte) []byte {
		return append([]byte{10, byte(action), byte(len(body))}, body...)
	}
	control := func(m wire.LaneMessage) []byte { return record(wire.TypeLaneControl, m.Append(nil)) }
	var echoes []wire.Echo
	for id := range uint32(20) {
		echoes = append(echoes, wire.Echo{ID: 1 + id, Arrived: int64(id) << 20})
	}
	f.Add(slices.Concat(
		record(openLanes, []byte{1, 1, 2, 3}), control(&wire.Hello{Serial: 1, Heard: 9, Want: 8, Lanes: 8, Opened: 1}),
		control(&wire.Report{Progress: []wire.Progress{{Reached: 1, Count: 1}}, Echoes: echoes}), record(openLanes, []byte{2, 2}),
		control(&wire.Probe{ID: 1, Urgent: true}), control(&wire.Punch{Ports: []uint16{1}}), record(reconnect, nil)))
	f.Add(slices.Concat(
		record(wire.TypeLighthouse, (&wire.Meta{Type: wire.MetaUpdate, Host: rogueAddr, Relays: []netip.Addr{honestAddr}}).Append(nil)),
		record(wire.TypeLighthouse, (&wire.Meta{Type: wire.MetaQuery, Host: honestAddr}).Append(nil)),
		record(wire.TypeRelayControl, relayRequest(rogueAddr, honestAddr)), record(wire.TypeRelayControl, relayRequest(honestAddr, hubAddr)),
		record(wire.TypeTest, []byte("echo")), record(wire.TypeClose, nil),
		record(unsealed, wire.Header{Type: wire.TypeRecvError, Index: 1}.Append(nil))))
	f.Fuzz(func(t *testing.T, script []byte) {
		r, hub, honest := besieged(t)
		before := hub.Peer(honest)
		r.connect()
		flows := []*sim.Flow{r.AddFlow(hub, honest, 50*ms, 100), r.AddFlow(honest, hub, 50*ms, 100)}
		toRogue := r.AddFlow(hub, r.self, 2*ms, 1200)
		for len(script) >= 3 && r.Elapsed() < second {
			end := min(len(script), 3+int(script[2]))
			r.run(ms * time.Duration(script[0]))
			switch action, body := script[1], script[3:end]; {
			case action == unsealed:
				r.raw(body)
			case action == reconnect:
				r.connect()
			case action == openLanes && len(body) > 0:
				r.askLanes(uint32(body[0]), body[1:min(len(body), 10)])
			case wire.Type(action&0x0f) != wire.TypeData: // FuzzLanePayloads has the inner packets
				r.say(wire.Type(action&0x0f), wire.Subtype(action>>4), body)
			}
			script = script[end:]
		}
		toRogue.Stop()
		r.nothingLost(flows)
		after := hub.Peer(honest)
		r.want(after.LocalIndex == before.LocalIndex && after.Remote == before.Remote, "the honest host's tunnel was replaced or moved")
	})
}
