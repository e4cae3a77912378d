package fleetsim

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

const (
	day = 24 * time.Hour
	// spotLifetime has one host renew in each storm.
	spotLifetime = time.Minute
)

// epoch is where the virtual clock begins.
var epoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func elapsed() time.Duration { return time.Since(epoch).Round(time.Millisecond) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// shape says which machines a fleet has.
type shape struct {
	lighthouses int
	// beside puts the first lighthouse on the authority's machine.
	beside bool
	// fewest and most bound the lighthouses while the operator adds and removes them. Both are 0 if they stay as they are.
	fewest, most int
}

// world is a fleet. Only the test's own goroutine starts and stops machines.
type world struct {
	shape
	t       *testing.T
	seed    uint64
	root    string
	net     *network
	history *history
	// problems has what the checks have found, and diary all that has happened.
	problems, diary lines

	keys     *keyring.Keyring
	founding admin.Network
	records  admin.Records
	founded  bool

	mu     sync.Mutex
	office *office
	twin   *office  // nil, or another authority with a database of its own
	laptop *process // from which new hosts join
	// hosts has those that are or may become lighthouses, and then the servers. The last of those has short certificates.
	hosts, candidates, servers []*host
	operator
}

type lines struct {
	mu  sync.Mutex
	all []string
}

func (l *lines) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, fmt.Sprintf("%8.3f %s", elapsed().Seconds(), strings.TrimSpace(string(line))))
	return len(line), nil
}

func (w *world) note(format string, args ...any) { fmt.Fprintf(&w.diary, format, args...) }

func (w *world) fail(format string, args ...any) {
	w.note("WRONG: "+format, args...)
	fmt.Fprintf(&w.problems, format, args...)
}

func (w *world) logger(name string) *slog.Logger {
	noTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(&w.diary, &slog.HandlerOptions{ReplaceAttr: noTime})).With("at", name)
}

func (w *world) newDir() string { return must(os.MkdirTemp(w.root, "")) }

// random returns one of a seed's streams. Each goroutine has its own, so that their order does not change what they draw.
func (w *world) random(stream uint64) *mathrand.Rand {
	return mathrand.New(mathrand.NewPCG(w.seed, stream))
}

// play runs a story in a fleet that is up and well, and returns that.
func play(t *testing.T, s shape, seed uint64, story func(*world)) *world {
	root := must(os.MkdirTemp("/dev/shm", "fleetsim")) // where a flush takes no time
	defer os.RemoveAll(root)
	w := &world{shape: s, seed: seed, root: root, history: &history{certs: map[string]cert.Certificate{}}}
	synctest.Test(t, func(t *testing.T) {
		w.t, w.net = t, newNetwork(seed)
		defer w.end()
		w.build()
		story(w)
	})
	return w
}

// mustBeRight is play for a story in which the checks find nothing.
func mustBeRight(t *testing.T, s shape, seed uint64, story func(*world)) {
	t.Helper()
	w := play(t, s, seed, story)
	if *oneSeed != 0 || len(w.problems.all) > 0 {
		t.Log(strings.Join(w.diary.all, "\n"))
	}
	if len(w.problems.all) > 0 {
		t.Errorf("with -fleet.seed %d:\n%s", seed, strings.Join(w.problems.all, "\n"))
	}
}

func (w *world) build() {
	overlay := netip.MustParsePrefix("10.7.0.0/16")
	ca := must(pki.NewSigner(cert.TBSCertificate{Name: "sim", Version: cert.Version2}, time.Now(), 365*day))
	w.keys, w.founding = must(keyring.New(ca, nil)), admin.Network{CA: ca, Overlay: overlay, Cipher: config.CipherAES}
	w.records = admin.Records{Stamp: "init", Pruned: func(cert.Certificate) bool { return false }}
	w.office = &office{world: w, machine: w.net.newMachine(), dir: w.newDir()}
	w.laptop = w.net.newMachine().newProcess(w.t.Context())
	for i, addr := 0, overlay.Addr().Next(); i < max(w.lighthouses, w.most); i, addr = i+1, addr.Next() {
		h, key := w.newHost(fmt.Sprint("light-", i))
		if i == 0 && w.beside {
			h.machine = w.office.machine
		}
		subject := cert.TBSCertificate{Version: cert.Version2, Name: h.name, Networks: []netip.Prefix{netip.PrefixFrom(addr, overlay.Bits())}, PublicKey: key.Public}
		h.material.Certs = []cert.Certificate{must(ca.Sign(subject, time.Now(), 90*day))}
		w.candidates, w.records.InUse = append(w.candidates, h), append(w.records.InUse, h.material.Certs)
	}
	w.named = slices.Clone(w.candidates[:w.lighthouses])
	for _, h := range w.named {
		w.founding.Lighthouses = append(w.founding.Lighthouses, policy.Lighthouse{Addr: h.addr(), Remotes: []config.HostPort{{Host: h.machine.addr.String(), Port: 4242}}})
	}
	w.office.start(false)
	w.laptop.running.Go(w.watch)
	for _, h := range w.candidates {
		w.enrol(h, 90*day)
	}
	for i, lifetime := range []time.Duration{90 * day, 90 * day, 90 * day, spotLifetime} {
		h, _ := w.newHost(fmt.Sprint("server-", i))
		w.enrol(h, lifetime)
		w.servers = append(w.servers, h)
	}
	w.mustRecover()
}

func (w *world) newHost(name string) (*host, pki.KeyPair) {
	key := must(pki.NewHostKey(cert.Curve_CURVE25519, rand.Reader))
	return &host{world: w, name: name, machine: w.net.newMachine(), dir: w.newDir(), own: config.Default(), material: pki.Material{Key: key.Private}}, key
}

// enrol joins a host and starts it.
func (w *world) enrol(h *host, lifetime time.Duration) {
	update := must(w.joinAs(h.name, h.material, must(w.newToken(1, lifetime))))
	h.own.Fleet.Policy, h.material.Certs = must(policy.Open(update.Policy, w.keys.Public())).PEM(), must(pki.ParseCerts([]byte(update.Certificate)))
	w.mu.Lock()
	w.hosts = append(w.hosts, h)
	w.mu.Unlock()
	h.start()
}

// watch makes the tunnels, and checks who is admitted.
func (w *world) watch() {
	for w.laptop.sleep(meshGap) {
		w.mu.Lock()
		for _, h := range w.hosts {
			if d := h.daemon; d != nil {
				d.tendTunnels()
				d.checkAdmissions()
			}
		}
		w.mu.Unlock()
	}
}

func (w *world) end() {
	w.laptop.kill(false)
	w.office.stop(false)
	for _, h := range w.hosts {
		h.stop(false)
	}
	time.Sleep(time.Minute) // for the timers of connections that were being made
}

// eventually repeats a step until it succeeds, and notes a problem if that takes longer than limit.
func (w *world) eventually(what string, limit time.Duration, step func() error) bool {
	ctx, cancel := context.WithTimeout(w.t.Context(), limit)
	defer cancel()
	for ; ; time.Sleep(meshGap) {
		err := step()
		if err == nil && ctx.Err() == nil {
			return true
		}
		if ctx.Err() != nil {
			w.fail("%s takes over %v: %v", what, limit, err)
			return false
		}
	}
}

func (l *lines) copy() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.all)
}
