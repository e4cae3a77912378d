package fleetsim

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/ledger"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// threeSites runs stories of a fleet with the lighthouses a, b and c, and its authority on a machine of its own.
func threeSites(t *testing.T, stories map[string]func(w *world, a, b, c *host)) {
	t.Parallel()
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustBeRight(t, shapes["three"], max(1, *oneSeed), func(w *world) { story(w, w.candidates[0], w.candidates[1], w.candidates[2]) })
		})
	}
}

func (w *world) restartAuthority() {
	w.office.stop(false)
	w.office.start(false)
}

func TestAMinorityMayBeDead(t *testing.T) {
	threeSites(t, map[string]func(w *world, a, b, c *host){
		"the authority restarts, and a spot host outlives its certificate": func(w *world, _, _, c *host) {
			stop(c)
			w.restartAuthority()
			time.Sleep(spotLifetime)
			w.mustWork()
		},
		"a site stays dark after a power cut": func(w *world, _, _, c *host) {
			w.powerCut()
			w.startAllBut(c)
			w.mustWork()
		},
		"so does the authority's": func(w *world, a, _, _ *host) {
			w.powerCut()
			w.startHostsBut(a)
			w.mustConnect(w.hosts)
		},
		"the database is lost too, after changes that one of the others has missed": func(w *world, a, _, c *host) {
			stop(c)
			w.mustGrant()
			stop(a)
			w.office.lose(emptied, past{})
			w.startAllBut(a)
			w.mustWork()
		},
		"the dead one is revoked": func(w *world, _, _, c *host) {
			stop(c)
			w.restartAuthority()
			w.eventually("that", recoveryTime, func() error { return w.revoke(c.material.Certs[0]) })
			w.named = w.named[:2]
			w.restartAuthority()
			w.mustWork()
		},
	})
}

func TestAMajorityIsDead(t *testing.T) {
	threeSites(t, map[string]func(w *world, a, b, c *host){
		"nothing is confirmed until they are revoked": func(w *world, a, b, _ *host) {
			stop(a, b)
			w.mustRefuse(w.revoke(w.servers[0].daemon.cert()), "let light-0 and light-1 reach the authority")
			w.servers[0].revoked, w.named = true, w.named[2:]
			w.mustRefuse(w.setRules(w.named), "take them out one at a time")
			_ = w.revoke(a.material.Certs[0])
			w.eventually("that", recoveryTime, func() error { return w.revoke(b.material.Certs[0]) })
			w.mustWork()
		},
		"or the database is trusted": func(w *world, a, b, _ *host) {
			stop(a, b)
			w.restartAuthority()
			w.mustRefuse(w.audit(), "most of the lighthouses must answer")
			w.office.stop(false)
			w.office.start(true)
			w.mustWork()
			w.mustRecover()
		},
	})
}

func TestASiteIsCutOff(t *testing.T) {
	threeSites(t, map[string]func(w *world, a, b, c *host){
		"its lighthouse restarts, and takes the word of two hosts for itself alone": func(w *world, _, _, c *host) {
			site := []*host{c, w.servers[0], w.servers[1]}
			w.cutOff(append(site, w.servers[2])...)
			reboot(c, w.servers[2])
			w.mustConnect(site)
			w.mustStayShut(w.servers[2])
		},
		"all of it restarts": func(w *world, _, _, c *host) {
			site := []*host{c, w.servers[0], w.servers[1]}
			w.cutOff(site...)
			reboot(site...)
			w.mustStayShut(site...)
			w.mustRecover()
		},
		"only a revoked host runs on": func(w *world, _, _, c *host) {
			stolen := w.servers[0]
			w.cutOff(c, stolen, w.servers[1])
			must(0, w.revoke(stolen.daemon.cert()))
			reboot(c, w.servers[1])
			w.mustStayShut(c, w.servers[1])
		},
	})
}

// In each, a and b have a revocation that c lacks. Then a is dead, and b has lost it.
func TestADiskThatHasGoneBackDoesNotVote(t *testing.T) {
	lose := func(w *world, a, b, c *host, how loss) past {
		before := w.remember()
		stop(c, w.servers[1])
		must(0, w.revoke(w.servers[0].daemon.cert()))
		w.servers[0].revoked = true
		w.powerCut()
		b.lose(how, before)
		return before
	}
	stories := map[string]func(w *world, a, b, c *host){}
	for _, how := range []loss{emptied, restored} {
		stories[string(how)] = func(w *world, a, b, c *host) {
			w.office.lose(rewound, lose(w, a, b, c, how))
			w.startHostsBut(a, w.servers[2], w.servers[3])
			w.mustStayShut(b, c, w.servers[1])
			w.office.start(false)
			w.mustRefuse(w.audit(), "let light-0 reach the authority")
			w.mustRecover()
		}
	}
	stories["half filled again"] = func(w *world, a, b, c *host) {
		must(0, w.office.command(func(ctx context.Context, operator admin.Admin) error {
			_, err := operator.Grant(ctx, addPages)
			return err
		}))
		w.mustRecover()
		before := lose(w, a, b, c, emptied)
		w.office.start(false)
		a.start()
		c.start()
		// The round hears c, which is then made to have missed the revocation again.
		w.eventually("the round", recoveryTime, w.audit)
		stop(c)
		c.lose(rewound, before)
		for b.start(); sizeOf(filepath.Join(b.dir, ledger.FileName+"-wal")) < 100_000; {
			time.Sleep(time.Millisecond)
		}
		w.powerCut()
		w.office.lose(rewound, before)
		w.startAllBut(a, w.servers[2], w.servers[3])
		w.mustRefuse(w.audit(), "let light-0 reach the authority")
	}
	threeSites(t, stories)
}

func addPages(tx *store.Tx) (err error) {
	for i := 0; i < 2*store.PageRows && err == nil; i++ {
		err = tx.PutToken(&store.Token{Hash: protocol.TokenHash(fmt.Append(nil, i)), Expires: time.Now()})
	}
	return err
}

func sizeOf(path string) int64 {
	if info, err := os.Stat(path); err == nil {
		return info.Size()
	}
	return 0
}

// A database that is lost may have signed more policies than its successor, which a lighthouse alone has stored.
func TestAHigherSerialFromALostDatabaseConfirmsNobody(t *testing.T) {
	threeSites(t, map[string]func(w *world, a, b, c *host){"": func(w *world, a, b, c *host) {
		before := w.remember()
		stop(w.hosts...)
		c.start()
		for range 3 {
			_ = w.setRules(w.named)
		}
		w.powerCut()
		w.office.lose(rewound, before)
		w.office.start(false)
		a.start()
		b.start()
		w.eventually("a revocation", recoveryTime, func() error { return w.revoke(w.servers[0].material.Certs[0]) })
		w.servers[0].revoked = true
		w.powerCut()
		w.startHostsBut(b)
		time.Sleep(recoveryTime)
		w.mustRecover()
	}})
}

// Changes then succeeded with no second copy, and after a restore the authority waited for a ledger that nobody had.
func TestTheLastLedgerStaysInTheRules(t *testing.T) {
	t.Parallel()
	mustBeRight(t, shape{lighthouses: 1, most: 2}, 1, func(w *world) {
		stop(w.candidates[1])
		_ = w.setRules(w.candidates)
		w.mustRefuse(w.setRules(w.candidates[1:]), "none of those that stay has a copy")
	})
}

func TestALighthouseThatReturnsToTheRulesCountsOnceAnotherKnowsOfThat(t *testing.T) {
	t.Parallel()
	mustBeRight(t, shapes["two"], 1, func(w *world) {
		must(0, w.setRules(w.candidates[:1]))
		stop(w.candidates[0])
		w.mustRefuse(w.setRules(w.candidates), "let light-0 reach the authority")
		w.mustRefuse(w.setRules(w.candidates[1:]), "a restored database would know none of those that stay")
	})
}

// One snapshot would take the database and that vote back together.
func TestALighthouseBesideTheDatabaseDoesNotVote(t *testing.T) {
	t.Parallel()
	mustBeRight(t, shape{lighthouses: 3, beside: true}, 1, func(w *world) {
		before, holder := w.remember(), w.candidates[1]
		stop(w.candidates[2])
		must(0, w.join(must(w.newToken(1, day)), false))
		w.powerCut()
		w.office.lose(rewound, before)
		w.startAllBut(holder)
		w.mustRefuse(w.audit(), "let light-1 reach the authority")
	})
}

// The two that are off would be a majority to an old database.
func TestNewLighthousesDoNotOutvoteTheOld(t *testing.T) {
	t.Parallel()
	mustBeRight(t, shape{lighthouses: 3, most: 5}, 1, func(w *world) {
		stop(w.candidates[:2]...)
		w.mustRefuse(w.setRules(w.candidates), "let light-0 and light-1")
		w.mustRefuse(w.audit(), "let light-0 and light-1")
		w.mustRecover()
	})
}

func TestARestoreGivesATokenNoUseBack(t *testing.T) {
	t.Parallel()
	mustBeRight(t, shapes["three"], 1, func(w *world) {
		single := must(w.newToken(1, day))
		before := w.remember()
		must(0, w.join(single, false))
		w.office.lose(restored, before)
		w.office.start(false)
		w.mustRefuse(w.join(single, false), "is spent")
	})
}
