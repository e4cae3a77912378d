package fleetsim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// history is what the clients have been told. It knows nothing of rounds, ledgers or quorums.
type history struct {
	mu sync.Mutex
	// facts must each hold in any database that grants, from when they are added. They return what is wrong, or "".
	facts  []func(*store.Tx) string
	certs  map[string]cert.Certificate // that hosts have been given, by fingerprint
	tokens []*token
	bans   []*ban
}

type token struct {
	protocol.Token
	uses, joined int
	withdrawn    time.Time // when that was confirmed, or zero
}

func (t *token) hash() string { return protocol.TokenHash(t.Secret[:]) }

// ban is a certificate that a revocation or a change of groups ends.
type ban struct {
	cert      cert.Certificate
	confirmed time.Time // or zero
}

func (h *history) with(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (h *history) confirm(what string, holds func(*store.Tx) bool) {
	at := elapsed()
	h.with(func() {
		h.facts = append(h.facts, func(tx *store.Tx) (wrong string) {
			if !holds(tx) {
				wrong = fmt.Sprintf("%s was confirmed at %v, and is lost", what, at)
			}
			return wrong
		})
	})
}

func rowOf(tx *store.Tx, c cert.Certificate) *store.Host {
	row, _ := tx.Host(store.HostID(c.PublicKey())) // an audit that meets an error is not confirmed
	return row
}

// given notes a certificate that has left the authority. A revocation would miss one that is not on record.
func (h *history) given(c cert.Certificate) {
	var known bool
	h.with(func() {
		_, known = h.certs[pki.Fingerprint(c)]
		h.certs[pki.Fingerprint(c)] = c
	})
	if !known {
		h.confirm("a certificate of "+c.Name(), func(tx *store.Tx) bool {
			row := rowOf(tx, c)
			return row != nil && (row.Find(c) != nil || time.Now().After(c.NotAfter()))
		})
	}
}

// joined judges a join that began at some time, and has succeeded.
func (h *history) joined(c cert.Certificate, t *token, began time.Time) (wrong []string) {
	h.with(func() {
		if t.joined++; t.joined > t.uses {
			wrong = append(wrong, fmt.Sprintf("%s has joined with a spent token", c.Name()))
		}
		if !t.withdrawn.IsZero() && t.withdrawn.Before(began) {
			wrong = append(wrong, fmt.Sprintf("%s has joined with a withdrawn token", c.Name()))
		}
		for _, other := range h.certs {
			shares := other.Name() == c.Name() || other.Networks()[0] == c.Networks()[0]
			if shares && !slices.Equal(other.PublicKey(), c.PublicKey()) {
				wrong = append(wrong, fmt.Sprintf("%s at %s has the name or address of %s", c.Name(), c.Networks()[0], other.Name()))
			}
		}
	})
	h.given(c)
	h.confirm("the join of "+c.Name(), func(tx *store.Tx) bool { row := rowOf(tx, c); return row != nil && row.Membership != nil })
	return wrong
}

// audit returns the check of all that is confirmed by now.
func (h *history) audit() func(*store.Tx) string {
	var facts []func(*store.Tx) string
	h.with(func() { facts = slices.Clone(h.facts) })
	return func(tx *store.Tx) string {
		wrong := map[string]bool{}
		for _, fact := range facts {
			wrong[fact(tx)] = true
		}
		delete(wrong, "")
		return strings.Join(slices.Sorted(maps.Keys(wrong)), "; ")
	}
}

// mayLack reports whether the manual lets a daemon be without a ban: it has run since before that, or has the word of a lighthouse that has.
// A lighthouse may also take that of two hosts, but does not pass it on.
func (d *daemon) mayLack(b *ban) bool {
	if len(d.misledBy[b]) >= 2 && d.gate.Freshness() == gossip.Unconfirmed {
		return !d.knows[b]
	}
	return !d.knows[b] && (b.confirmed.IsZero() || d.started.Before(b.confirmed) || d.excused[b] || d.forgetful)
}

// hears is called with the world's lock, for each message of gossip.
func (d *daemon) hears(from *daemon) {
	if d.gate.Freshness() == gossip.Confirmed || from.gate.Freshness() != gossip.Confirmed && !from.forgetful {
		return
	}
	rules := &d.current.Load().state.Policy.Rules
	d.history.with(func() {
		for _, b := range d.history.bans {
			switch {
			case !from.mayLack(b) || from.refuses(b.cert):
			case rules.IsLighthouse(from.addr()):
				d.excused[b] = true
			case rules.IsLighthouse(d.addr()) && !slices.Contains(d.misledBy[b], from):
				d.misledBy[b] = append(d.misledBy[b], from)
			}
		}
	})
}

// checkAdmissions is called with the world's lock.
func (d *daemon) checkAdmissions() {
	if !d.open() {
		return
	}
	d.history.with(func() {
		for _, b := range d.history.bans {
			if d.refuses(b.cert) {
				d.knows[b] = !b.confirmed.IsZero()
			} else if !d.mayLack(b) {
				d.fail("%s admits %s, whose ban was confirmed at %v", d.name, b.cert.Name(), b.confirmed.Sub(epoch))
				d.excused[b], d.knows[b] = true, false
			}
		}
	})
}
