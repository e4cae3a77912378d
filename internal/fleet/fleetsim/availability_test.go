package fleetsim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/store"
)

// recoveryTime bounds each wait once the faults have ended. A connection takes 6 s to fail, a host pauses
// for up to 4 s, a starting one waits 10 s for the authority, and a command that meets one of those takes 10 s to give up.
const recoveryTime = 30 * time.Second

// mustGrant checks that every kind of change succeeds.
func (w *world) mustGrant() bool {
	var t *token
	return w.eventually("a grant", recoveryTime, w.audit) &&
		w.eventually("a token", recoveryTime, func() (err error) { t, err = w.newToken(9, day); return err }) &&
		w.eventually("two joins", recoveryTime, func() error { return errors.Join(w.join(t, false), w.join(t, false)) }) &&
		w.mustBan("a revocation", w.revoke) && w.mustBan("a change of groups", w.demote) &&
		w.eventually("new rules", recoveryTime, func() error { return w.setRules(w.named) })
}

func (w *world) mustBan(what string, command func(cert.Certificate) error) bool {
	c := w.takeIdle()
	return w.eventually(what, recoveryTime, func() error { return command(c) })
}

// mustConnect checks that the sound ones of some hosts have valid certificates and tunnels with each other, if they run.
func (w *world) mustConnect(hosts []*host) bool {
	return w.eventually("making the tunnels", recoveryTime, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, a := range hosts {
			for _, b := range hosts {
				if a == b || a.daemon == nil || b.daemon == nil || a.revoked || b.revoked {
					continue
				}
				if !a.daemon.open() {
					return fmt.Errorf("%s is shut", a.name)
				}
				if a.daemon.tunnels[b.addr()] == nil {
					return fmt.Errorf("%s has none with %s", a.name, b.name)
				}
			}
		}
		return nil
	})
}

// mustStayShut checks that none of some hosts comes to carry a new peer's packets.
func (w *world) mustStayShut(hosts ...*host) {
	time.Sleep(recoveryTime)
	for _, h := range hosts {
		if h.daemon.open() {
			w.fail("%s is open", h.name)
		}
	}
}

func (w *world) mustRefuse(err error, text string) {
	if !strings.Contains(fmt.Sprint(err), text) {
		w.fail("got %v, want %q", err, text)
	}
}

// mustSpread checks that each running host comes to have every confirmed ban.
func (w *world) mustSpread() bool {
	return w.eventually("spreading the bans", recoveryTime, func() (err error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.history.with(func() {
			for _, h := range w.hosts {
				for _, b := range w.history.bans {
					if h.daemon.open() && !h.revoked && !b.confirmed.IsZero() && !h.daemon.refuses(b.cert) {
						err = fmt.Errorf("%s admits %s", h.name, b.cert.Name())
					}
				}
			}
		})
		return err
	})
}

func (w *world) mustWork() bool { return w.mustGrant() && w.mustConnect(w.hosts) && w.mustSpread() }

// mustRecover ends every fault, and returns once all the disks have caught up.
func (w *world) mustRecover() bool {
	w.heal()
	w.startAllBut()
	if !w.mustWork() || !w.eventually("filling the ledgers", recoveryTime, w.checkLedgers) {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range w.hosts {
		h.forgetful = false
	}
	return true
}

func (w *world) checkLedgers() error {
	return w.office.command(func(ctx context.Context, a admin.Admin) error {
		return a.Store.View(ctx, func(tx *store.Tx) error {
			keepers, err := tx.Keepers()
			if lacking := keepers.Lacking(tx.Head()); len(keepers) != len(w.named) || len(lacking) > 0 {
				return fmt.Errorf("there are %d, and %s lack changes", len(keepers), strings.Join(lacking, " and "))
			}
			return err
		})
	})
}
