package sim_test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"laneway/internal/handshake"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// rogue is a host with a good certificate and no daemon. It seals whatever it
// is told to, by docs/protocol.md and with none of the plane's code.
type rogue struct {
	scene
	self, target *sim.Host
	random       *rand.ChaCha8
	tunnel       handshake.Result
	counter      uint64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// root is Noise's REKEY with AES-GCM.
func root(key []byte) []byte {
	nonce := slices.Concat(make([]byte, 4), slices.Repeat([]byte{0xff}, 8))
	return must(cipher.NewGCM(must(aes.NewCipher(key)))).Seal(nil, nonce, make([]byte, 32), nil)[:32]
}

func (s scene) newRogue(self, target *sim.Host) *rogue {
	return &rogue{scene: s, self: self, target: target, random: rand.NewChaCha8([32]byte{byte(s.Rand.Uint32())})}
}

func (r *rogue) raw(datagram []byte) {
	r.Net.Send(sim.Datagram{From: r.self.Listen(), To: r.target.Listen(), Data: datagram})
}

// hello sends a new message 1.
func (r *rogue) hello() (*handshake.Host, *handshake.Attempt) {
	host := must(handshake.NewHost(pkitest.Identity(r.self.Material), r.self.Config.Cipher))
	attempt := must(host.Start(handshake.StartParams{Time: uint64(r.Wall().UnixNano())}, r.random))
	r.raw(append(wire.Header{Counter: 1}.Append(nil), attempt.Message...))
	return host, attempt
}

// connect makes and confirms a new tunnel. It takes the network's Tap.
func (r *rogue) connect() {
	seen := r.record(wire.TypeHandshake)
	host, attempt := r.hello()
	r.run(5 * ms)
	r.Net.Tap = nil
	for _, d := range *seen {
		if tunnel, err := host.Finish(attempt, d.Data[wire.HeaderLen:], r.Wall()); err == nil {
			r.tunnel, r.counter = tunnel, wire.FirstCounter
			r.say(wire.TypeTest, wire.SubtypeTestRequest, nil)
			r.run(5 * ms)
			return
		}
	}
	r.Fatal("the handshake was not answered")
}

func (r *rogue) say(typ wire.Type, sub wire.Subtype, body []byte) {
	key := r.tunnel.Keys.Send[:]
	if typ == wire.TypeLaneControl {
		key = must(hkdf.Expand(sha256.New, root(key), "laneway v2 control", 32))
		body = append(binary.BigEndian.AppendUint64(nil, 1), body...)
	}
	header := wire.Header{Type: typ, Subtype: sub, Reserved: wire.FlagLaneway, Index: r.tunnel.PeerIndex, Counter: r.counter}.Append(nil)
	r.seal(key, header, body)
}

// frame sends an empty relay frame.
func (r *rogue) frame(entry wire.Index) {
	h := wire.Header{Type: wire.TypeData, Subtype: wire.SubtypeRelayFrame, Reserved: wire.FlagLaneway, Index: entry, Counter: r.counter}
	r.seal(r.tunnel.Keys.Send[:], h.Append(nil), nil)
}

func (r *rogue) seal(key, header, body []byte) {
	r.counter++
	r.raw(gcm(key).Seal(slices.Clone(header), nonceOf(header), body, header))
}

func (r *rogue) open(datagram []byte) []byte {
	return must(gcm(r.tunnel.Keys.Recv[:]).Open(nil, nonceOf(datagram), datagram[wire.HeaderLen:], datagram[:wire.HeaderLen]))
}

func gcm(key []byte) cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key)))) }

func nonceOf(header []byte) []byte { return append(make([]byte, 4), header[8:wire.HeaderLen]...) }

// askLanes sends a well-sealed lane handshake for any lanes at all.
func (r *rogue) askLanes(attempt uint32, lanes []byte) {
	keys := r.tunnel.Keys
	params := handshake.LaneParams{
		Cipher: r.self.Config.Cipher, Attempt: attempt, InitiatorIndex: r.tunnel.LocalIndex, ResponderIndex: r.tunnel.PeerIndex,
		Secret: [32]byte(must(hkdf.Expand(sha256.New, slices.Concat(root(keys.Send[:]), root(keys.Recv[:])), "laneway v2 lane psk", 32))),
	}
	request := &wire.LaneHandshake{Attempt: attempt}
	for _, lane := range lanes {
		_, msg, err := handshake.StartLane(params, lane, 1, r.random)
		r.check(err)
		request.Messages = append(request.Messages, msg)
	}
	r.say(wire.TypeLaneControl, 0, request.Append(nil))
}

// sentTo counts, from now on, the datagrams for a host's address.
func (s scene) sentTo(h *sim.Host) *int {
	n := new(int)
	s.Net.Tap = func(d sim.Datagram) bool {
		if d.To.Addr() == h.Public {
			*n++
		}
		return true
	}
	return n
}
