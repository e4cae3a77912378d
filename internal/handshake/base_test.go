package handshake

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/wire"
)

var (
	wall    = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	ciphers = []config.Cipher{config.CipherAES, config.CipherChaChaPoly}
	curves  = []cert.Curve{cert.Curve_CURVE25519, cert.Curve_P256}
	answer  = AnswerParams{Index: 77, Time: 200, Wall: wall, Offer: []byte("offer")}
)

func seeded(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issue(ca *pkitest.CA, n int, versions ...cert.Version) pki.Material {
	return ca.Issue(pkitest.Host{Name: fmt.Sprint("host", n), Networks: []string{fmt.Sprintf("10.0.0.%d/24", n)}, Versions: versions})
}

func hostOf(m pki.Material) *Host { return must(NewHost(pkitest.Identity(m), config.CipherAES)) }

func pair(curve cert.Curve, cipher config.Cipher) (a, b *Host) {
	ca := pkitest.NewCAWith("ca", curve, cert.Version2)
	return must(NewHost(pkitest.Identity(issue(ca, 1)), cipher)), must(NewHost(pkitest.Identity(issue(ca, 2)), cipher))
}

// exchange runs a handshake as far as message 2.
func exchange(tb testing.TB, a, b *Host, p StartParams) (*Attempt, Result, []byte) {
	tb.Helper()
	attempt := must(a.Start(p, seeded(1)))
	result, msg2, err := b.Answer(must(b.Peek(attempt.Message)), answer, seeded(2))
	if err != nil {
		tb.Fatal(err)
	}
	return attempt, result, msg2
}

func TestBothEndsAgreeAndReplayExactly(t *testing.T) {
	for _, curve := range curves {
		for _, cipher := range ciphers {
			a, b := pair(curve, cipher)
			attempt, rb, msg2 := exchange(t, a, b, StartParams{Time: 100})
			ra := must(a.Finish(attempt, msg2, wall))
			got := fmt.Sprintln(ra.Peer.Name, ra.PeerTime, ra.PeerIndex, ra.Initiator, ra.Marked, string(ra.Offer),
				rb.Peer.Name, rb.PeerTime, rb.LocalIndex, rb.Initiator, rb.Marked, string(rb.Offer))
			if want := "host2 200 77 true true offer host1 100 77 false true offer\n"; got != want {
				t.Errorf("%s %s: got %q, want %q", curve, cipher, got, want)
			}
			if ra.Keys.Send != rb.Keys.Recv || ra.Keys.Recv != rb.Keys.Send || ra.Keys.Send == ra.Keys.Recv || ra.LocalIndex != rb.PeerIndex {
				t.Errorf("%s %s: the ends disagree", curve, cipher)
			}
			again, _, msg2Again := exchange(t, a, b, StartParams{Time: 100})
			if !bytes.Equal(again.Message, attempt.Message) || !bytes.Equal(msg2Again, msg2) {
				t.Errorf("%s %s: the same randomness gave other messages", curve, cipher)
			}
		}
	}
}

func TestUnmarkedInitiatorIsOfferedNothing(t *testing.T) {
	a, b := pair(cert.Curve_CURVE25519, config.CipherAES)
	attempt, rb, msg2 := exchange(t, a, b, StartParams{Unmarked: true})
	plain, _, _, err := attempt.opening.read(msg2)
	if err != nil || rb.Marked || rb.Offer != nil || bytes.Contains(plain, answer.Offer) {
		t.Errorf("marked %v, payload %x, error %v", rb.Marked, plain, err)
	}
}

// The value is the first four bytes of sha256sum's output for the domain and 32 zeros.
func TestMarkIsStable(t *testing.T) {
	if got := mark(make([]byte, 32)); got != 0xaac48271 {
		t.Errorf("mark = %#x", got)
	}
}

func TestChangingTheMarkBreaksTheHandshake(t *testing.T) {
	a, b := pair(cert.Curve_CURVE25519, config.CipherAES)
	attempt := must(a.Start(StartParams{}, seeded(1)))
	payload := must(wire.ParseHandshakePayload(attempt.Message[64:]))
	payload.InitiatorIndex++
	_, msg2, _ := b.Answer(must(b.Peek(payload.Append(slices.Clone(attempt.Message[:64])))), answer, seeded(2))
	if _, err := a.Finish(attempt, msg2, wall); len(msg2) == 0 || !errors.Is(err, ErrUnreadable) {
		t.Errorf("got %v", err)
	}
}

func TestCertificateVersionField(t *testing.T) {
	v1, v2, both := []cert.Version{1}, []cert.Version{2}, []cert.Version{1, 2}
	for _, c := range []struct {
		initiator, responder []cert.Version
		start                cert.Version
		field1, field2       uint32
	}{
		{v1, v1, 0, 0, 0},
		{both, both, 0, 0, 0},
		{both, both, 2, 2, 2},
		{v1, both, 2, 0, 0},
		{v1, v2, 0, 0, 2},
		{v2, v1, 0, 2, 1},
	} {
		ca := pkitest.NewCA("ca")
		a, b := hostOf(issue(ca, 1, c.initiator...)), hostOf(issue(ca, 2, c.responder...))
		attempt, _, msg2 := exchange(t, a, b, StartParams{Version: c.start})
		must(a.Finish(attempt, msg2, wall))
		plain, _, _, _ := attempt.opening.read(msg2)
		p1, p2 := must(wire.ParseHandshakePayload(attempt.Message[64:])), must(wire.ParseHandshakePayload(plain))
		if p1.CertVersion != c.field1 || p2.CertVersion != c.field2 {
			t.Errorf("%+v: the fields are %d and %d", c, p1.CertVersion, p2.CertVersion)
		}
	}
}

func TestAttemptSurvivesBadReplies(t *testing.T) {
	for _, curve := range curves {
		a, b := pair(curve, config.CipherAES)
		attempt, rb, msg2 := exchange(t, a, b, StartParams{})
		bad := [][]byte{make([]byte, len(msg2))}
		for i := 0; i < len(msg2); i += 7 {
			flipped := slices.Clone(msg2)
			flipped[i] ^= 1
			bad = append(bad, flipped, msg2[:i])
		}
		for _, msg := range bad {
			if _, err := a.Finish(attempt, msg, wall); !errors.Is(err, ErrUnreadable) {
				t.Fatalf("%s: %x gave %v", curve, msg, err)
			}
		}
		if ra := must(a.Finish(attempt, msg2, wall)); ra.Keys.Send != rb.Keys.Recv {
			t.Errorf("%s: the keys differ", curve)
		}
	}
}

func TestBadCertificatesAreRefusedInBothRoles(t *testing.T) {
	ca := pkitest.NewCA("ca")
	foreign, blocked := issue(pkitest.NewCA("other"), 2), issue(ca, 2)
	foreign.CAs = append(foreign.CAs, ca.Cert)
	own := issue(ca, 1)
	own.Blocklist = []string{must(blocked.Certs[0].Fingerprint())}
	good := hostOf(own)
	thief := hostOf(issue(ca, 2))
	thief.static = must(x25519.generate(seeded(9)))

	for want, bad := range map[string]*Host{
		pki.ErrUnknownCA.Error():          hostOf(foreign),
		pki.ErrBlocklisted.Error():        hostOf(blocked),
		cert.ErrSignatureMismatch.Error(): thief,
		pki.ErrExpired.Error():            hostOf(ca.Issue(pkitest.Host{Name: "old", Networks: []string{"10.0.0.2/24"}, NotAfter: wall.Add(-time.Hour)})),
	} {
		hello := must(good.Peek(must(bad.Start(StartParams{}, seeded(1))).Message))
		// With nothing to read, drawing a key first would give another error.
		if _, _, err := good.Answer(hello, answer, strings.NewReader("")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("as responder: got %v, want %s", err, want)
		}
		attempt, _, msg2 := exchange(t, good, bad, StartParams{})
		if _, err := good.Finish(attempt, msg2, wall); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("as initiator: got %v, want %s", err, want)
		}
	}

	reflected := must(good.Peek(must(good.Start(StartParams{}, seeded(1))).Message))
	if _, _, err := good.Answer(reflected, answer, seeded(2)); err == nil || !strings.Contains(err.Error(), "this host's address") {
		t.Errorf("a reflected message 1: %v", err)
	}
}

func TestPeekRefuses(t *testing.T) {
	for _, version := range []cert.Version{1, 2} {
		ca := pkitest.NewCA("ca")
		a, b := hostOf(issue(ca, 1, version)), hostOf(issue(ca, 2))
		msg1 := must(a.Start(StartParams{}, seeded(1))).Message
		for name, change := range map[string]func(*wire.HandshakePayload){
			"no index":                  func(p *wire.HandshakePayload) { p.InitiatorIndex = 0 },
			"no certificate":            func(p *wire.HandshakePayload) { p.Cert = nil },
			"a version that wraps to 1": func(p *wire.HandshakePayload) { p.CertVersion = 257 },
			"a key in the certificate":  func(p *wire.HandshakePayload) { p.Cert = must(a.id.Initiating().Cert.Marshal()) },
		} {
			payload := must(wire.ParseHandshakePayload(msg1[64:]))
			change(&payload)
			if _, err := b.Peek(payload.Append(slices.Clone(msg1[:64]))); err == nil {
				t.Errorf("v%d: accepted %s", version, name)
			}
		}
		for n := range msg1 {
			if _, err := b.Peek(msg1[:n]); err == nil {
				t.Errorf("v%d: accepted the first %d bytes", version, n)
			}
		}
	}
}

func FuzzBase(f *testing.F) {
	a, b := pair(cert.Curve_CURVE25519, config.CipherAES)
	attempt, _, msg2 := exchange(f, a, b, StartParams{})
	f.Add(attempt.Message)
	f.Add(msg2)
	f.Fuzz(func(t *testing.T, msg []byte) {
		if hello, err := b.Peek(msg); err == nil {
			if r, _, err := b.Answer(hello, answer, seeded(2)); err == nil && r.Peer.Name != "host1" {
				t.Errorf("answered %q", r.Peer.Name)
			}
		}
		if _, err := a.Finish(attempt, msg, wall); err == nil && !bytes.Equal(msg, msg2) {
			t.Error("accepted another message 2")
		}
	})
}

func BenchmarkBase(b *testing.B) {
	for _, curve := range curves {
		initiator, responder := pair(curve, config.CipherAES)
		attempt, _, msg2 := exchange(b, initiator, responder, StartParams{})
		hello, random := must(responder.Peek(attempt.Message)), seeded(3)
		for _, step := range []struct {
			name string
			run  func()
		}{
			{"Start", func() { must(initiator.Start(StartParams{}, random)) }},
			{"Peek", func() { must(responder.Peek(attempt.Message)) }},
			{"Answer", func() { _, _, _ = responder.Answer(hello, answer, random) }},
			{"Finish", func() { must(initiator.Finish(attempt, msg2, wall)) }},
		} {
			b.Run(curve.String()+"/"+step.name, func(b *testing.B) {
				for b.Loop() {
					step.run()
				}
			})
		}
	}
}

// Hellos wait in a queue unverified, and a parsed certificate can be many times the size of its bytes.
func TestHelloHoldsLittleMoreThanItsMessage(t *testing.T) {
	ca := pkitest.NewCA("ca")
	bloated := pkitest.Host{Name: "a", Networks: []string{"10.0.0.1/24"}, Groups: make([]string, 4000), Versions: []cert.Version{cert.Version1}}
	b, msg1 := hostOf(issue(ca, 2)), must(hostOf(ca.Issue(bloated)).Start(StartParams{}, seeded(1))).Message
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	hellos, before := make([]*Hello, 200), heap()
	for i := range hellos {
		hellos[i] = must(b.Peek(msg1))
	}
	if each := (heap() - before) / len(hellos); each > 2*len(msg1) {
		t.Errorf("a message of %d bytes holds %d", len(msg1), each)
	}
	runtime.KeepAlive(hellos)
}
