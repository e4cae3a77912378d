package handshake

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/flynn/noise"

	"laneway/internal/config"
)

var lane = LaneParams{Cipher: config.CipherAES, Secret: [32]byte{1}, InitiatorIndex: 2, ResponderIndex: 3, Attempt: 4}

func exchangeLane(tb testing.TB, p LaneParams) (a *LaneAttempt, msg1 []byte, r LaneResult, msg2 []byte) {
	tb.Helper()
	a, msg1, err := StartLane(p, 5, 10, seeded(1))
	if err == nil {
		r, msg2, err = AnswerLane(p, msg1, 20, seeded(2))
	}
	if err != nil {
		tb.Fatal(err)
	}
	return a, msg1, r, msg2
}

func TestLaneEndsAgreeAfterBadReplies(t *testing.T) {
	for _, cipher := range ciphers {
		p := lane
		p.Cipher = cipher
		a, msg1, rb, msg2 := exchangeLane(t, p)
		for _, bad := range [][]byte{nil, msg1, msg2[:40], make([]byte, len(msg2))} {
			if _, err := a.Finish(bad); !errors.Is(err, ErrUnreadable) {
				t.Errorf("%x gave %v", bad, err)
			}
		}
		want := LaneResult{Lane: 5, PeerIndex: 20, Keys: Keys{Send: rb.Keys.Recv, Recv: rb.Keys.Send}}
		if got := must(a.Finish(msg2)); got != want || rb.Lane != 5 || rb.PeerIndex != 10 || rb.Keys.Send == rb.Keys.Recv {
			t.Errorf("%s: initiator has %v, responder %v", cipher, got, rb)
		}
	}
}

func TestLaneBelongsToOneBaseAndAttempt(t *testing.T) {
	_, msg1, _, _ := exchangeLane(t, lane)
	for name, change := range map[string]func(*LaneParams){
		"secret":  func(p *LaneParams) { p.Secret[31]++ },
		"attempt": func(p *LaneParams) { p.Attempt++ },
		"index":   func(p *LaneParams) { p.ResponderIndex++ },
		"roles":   func(p *LaneParams) { p.InitiatorIndex, p.ResponderIndex = p.ResponderIndex, p.InitiatorIndex },
		"cipher":  func(p *LaneParams) { p.Cipher = config.CipherChaChaPoly },
	} {
		p := lane
		change(&p)
		// With nothing to read, drawing a key first would give another error.
		if _, _, err := AnswerLane(p, msg1, 20, strings.NewReader("")); !errors.Is(err, ErrUnreadable) {
			t.Errorf("other %s: got %v", name, err)
		}
	}
}

// The responder here is built from the specification, on the library's own curve.
func TestLaneIsPlainNNpsk0(t *testing.T) {
	a, msg1, _, _ := exchangeLane(t, lane)
	state := must(noise.NewHandshakeState(noise.Config{
		CipherSuite:  noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:      noise.HandshakeNN,
		Prologue:     []byte("laneway lane v1\x00\x00\x00\x02\x00\x00\x00\x03\x00\x00\x00\x04"),
		PresharedKey: lane.Secret[:],
	}))
	payload, _, _, err := state.ReadMessage(nil, msg1)
	if err != nil || !bytes.Equal(payload, []byte{0x08, 5, 0x10, 10}) {
		t.Fatalf("payload %x, error %v", payload, err)
	}
	msg2, first, _, _ := state.WriteMessage(nil, []byte{0x08, 5, 0x10, 20})
	if r := must(a.Finish(msg2)); r.Keys.Send != first.UnsafeKey() || r.PeerIndex != 20 {
		t.Errorf("got %v", r)
	}
}

func FuzzLane(f *testing.F) {
	a, msg1, _, msg2 := exchangeLane(f, lane)
	f.Add(msg1)
	f.Add(msg2)
	f.Fuzz(func(t *testing.T, msg []byte) {
		if _, _, err := AnswerLane(lane, msg, 20, seeded(2)); (err == nil) != bytes.Equal(msg, msg1) {
			t.Errorf("as message 1: %v", err)
		}
		if _, err := a.Finish(msg); (err == nil) != bytes.Equal(msg, msg2) {
			t.Errorf("as message 2: %v", err)
		}
	})
}

func BenchmarkAnswerLane(b *testing.B) {
	_, msg1, _, _ := exchangeLane(b, lane)
	random, otherBase := seeded(3), lane
	otherBase.Secret[0]++
	for name, p := range map[string]LaneParams{"good": lane, "junk": otherBase} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _, _ = AnswerLane(p, msg1, 20, random)
			}
		})
	}
}
