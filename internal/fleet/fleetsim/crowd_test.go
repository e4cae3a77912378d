package fleetsim

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// slowWrites queues some writers in the authority, each of which holds the database for a while.
func (w *world) slowWrites(count int, each time.Duration) (wait func()) {
	var all sync.WaitGroup
	for range count {
		all.Go(func() {
			must(0, w.office.served.Update(w.t.Context(), func(*store.Tx) error { time.Sleep(each); return nil }))
		})
	}
	time.Sleep(time.Millisecond)
	return all.Wait
}

// applicant returns the join of a new key, which makes one request each time.
func (w *world) applicant(t *token, name string) func() (*protocol.Update, error) {
	client := protocol.NewClient(&protocol.Dialer{Key: t.Key, Network: w.laptop.dial, Addresses: func() []config.HostPort { return t.Authorities }})
	must(0, client.Identify(w.laptop.ctx, cert.Curve_CURVE25519, must(pki.NewHostKey(cert.Curve_CURVE25519, rand.Reader)).Private))
	return func() (*protocol.Update, error) {
		return client.Join(w.laptop.ctx, protocol.Join{Secret: t.Secret[:], Name: name})
	}
}

func TestACrowd(t *testing.T) {
	threeSites(t, map[string]func(w *world, a, b, c *host){
		"shares a token, and some names": func(w *world, _, _, _ *host) {
			const uses = 200
			shared := must(w.newToken(uses, day))
			var joined atomic.Int32
			var all sync.WaitGroup
			for i := range uses + 60 {
				all.Go(func() {
					key := must(pki.NewHostKey(cert.Curve_CURVE25519, rand.Reader))
					if _, err := w.joinAs(fmt.Sprint("crowd-", i%(uses+30)), pki.Material{Key: key.Private}, shared); err == nil {
						joined.Add(1)
					}
				})
			}
			if all.Wait(); joined.Load() != uses {
				w.fail("%d have joined", joined.Load())
			}
			w.office.lose(emptied, past{})
			w.mustRecover()
		},
		"is no dead database, and is refused with nothing spent": func(w *world, _, _, _ *host) {
			single := must(w.newToken(1, day))
			late := w.applicant(single, "late")
			wait := w.slowWrites(13, time.Second)
			_, err := late()
			if refusal, _ := errors.AsType[*protocol.Refusal](err); !protocol.HasStatus(err, http.StatusTooManyRequests) || refusal.RetryAfter == 0 {
				w.fail("the join gets %v", err)
			}
			wait()
			if slices.ContainsFunc(w.diary.copy(), func(line string) bool { return strings.Contains(line, "cannot use its database") }) {
				w.fail("a host has been told that the database is dead")
			}
			if err := w.join(single, false); err != nil {
				w.fail("the token is spent: %v", err)
			}
		},
		"keeps no repeated join waiting": func(w *world, _, _, _ *host) {
			join := w.applicant(must(w.newToken(1, day)), "twice")
			first := must(join())
			defer w.slowWrites(1, 5*time.Second)()
			began := time.Now()
			if again := must(join()); again.Certificate != first.Certificate || time.Since(began) > time.Second {
				w.fail("it takes %v, or brings another certificate", time.Since(began))
			}
		},
	})
}
