package fleetsim

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// joinTime is the default of "laneway join".
const joinTime = 30 * time.Second

// operator is what the commands go by. The world's lock guards it.
type operator struct {
	// named are the lighthouses of the last rules that were written, whose number is edition.
	named   []*host
	edition int
	// idle has the certificates of the hosts that have joined and run no daemon, until a command picks them.
	idle []cert.Certificate
	// These count the names that have been asked for, and the commands.
	names, issued int
}

// command runs one at either authority, if there are two.
func (w *world) command(f func(context.Context, admin.Admin) error) error {
	w.mu.Lock()
	at := w.office
	w.issued++
	if w.twin != nil && w.issued%2 == 0 {
		at = w.twin
	}
	w.mu.Unlock()
	return at.command(f)
}

// report writes a command's outcome in the diary.
func (w *world) report(err error, format string, args ...any) error {
	if !errors.Is(err, errOff) {
		w.note("%s: %v", fmt.Sprintf(format, args...), err)
	}
	return err
}

func (w *world) newToken(uses int, lifetime time.Duration) (*token, error) {
	t := &token{uses: uses}
	if err := w.command(func(ctx context.Context, a admin.Admin) (err error) {
		t.Token, err = a.NewToken(ctx, &store.Token{Uses: uses, Groups: []string{"first"}, Lifetime: lifetime, Expires: time.Now().Add(day)})
		return err
	}); w.report(err, "token") != nil {
		return nil, err
	}
	w.history.with(func() { w.history.tokens = append(w.history.tokens, t) })
	w.history.confirm("a token", func(tx *store.Tx) bool { row, _ := tx.Token(t.hash()); return row != nil })
	return t, nil
}

func (w *world) withdraw(t *token) error {
	if err := w.command(func(ctx context.Context, a admin.Admin) error {
		_, head, err := a.Withdraw(ctx, (&store.Token{Hash: t.hash()}).ID())
		if err == nil {
			err = a.AwaitSigning(ctx)
		}
		if err == nil {
			err = a.Confirm(ctx, head)
		}
		return err
	}); w.report(err, "withdraw") != nil {
		return err
	}
	w.history.with(func() { t.withdrawn = time.Now() })
	w.history.confirm("a withdrawal", func(tx *store.Tx) bool { row, _ := tx.Token(t.hash()); return row != nil && row.Withdrawn })
	return nil
}

// joinAs tries for as long as "laneway join" does.
func (w *world) joinAs(name string, m pki.Material, t *token) (update *protocol.Update, err error) {
	client := protocol.NewClient(&protocol.Dialer{Key: t.Key, Network: w.laptop.dial, Addresses: func() []config.HostPort { return t.Authorities }})
	defer client.Close()
	began := time.Now()
	for again := true; again; again = err != nil && !protocol.IsFinal(err) && time.Since(began) < joinTime && w.laptop.sleep(time.Second) {
		if err = client.Identify(w.laptop.ctx, m.Curve, m.Key); err == nil {
			update, err = client.Join(w.laptop.ctx, protocol.Join{Secret: t.Secret[:], Name: name, Certificate: pki.EncodeCerts(m.Certs...)})
		}
	}
	if w.report(err, "join %s", name) != nil {
		return nil, err
	}
	for _, wrong := range w.history.joined(must(pki.ParseCerts([]byte(update.Certificate)))[0], t, began) {
		w.fail("%s", wrong)
	}
	return update, nil
}

// join adds a host that runs no daemon. With again, it asks for the name that the last one did.
func (w *world) join(t *token, again bool) error {
	w.mu.Lock()
	if !again {
		w.names++
	}
	name := fmt.Sprint("pc-", w.names)
	w.mu.Unlock()
	update, err := w.joinAs(name, pki.Material{Key: must(pki.NewHostKey(cert.Curve_CURVE25519, rand.Reader)).Private}, t)
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.idle = append(w.idle, must(pki.ParseCerts([]byte(update.Certificate)))[0])
	}
	return err
}

// takeIdle returns nil if there is none.
func (w *world) takeIdle() (c cert.Certificate) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.idle) > 0 {
		c, w.idle = w.idle[0], w.idle[1:]
	}
	return c
}

// banBy runs a command that ends a certificate. Once that has succeeded, the host's row must show it.
func (w *world) banBy(what string, c cert.Certificate, change func(context.Context, admin.Admin) (int64, error), shows func(*store.Host) bool) error {
	b := &ban{cert: c}
	w.history.with(func() { w.history.bans = append(w.history.bans, b) })
	if err := w.command(func(ctx context.Context, a admin.Admin) error {
		head, err := change(ctx, a)
		return published(ctx, a, head, err)
	}); w.report(err, "%s %s", what, c.Name()) != nil {
		return err
	}
	w.history.with(func() { b.confirmed = time.Now() })
	w.history.confirm(what+" "+c.Name(), func(tx *store.Tx) bool { row := rowOf(tx, c); return row != nil && row.Blocks(c) && shows(row) })
	return nil
}

func (w *world) revoke(c cert.Certificate) error {
	return w.banBy("revoke", c, func(ctx context.Context, a admin.Admin) (int64, error) {
		r, err := a.Revoke(ctx, []string{c.Name()}, false)
		return r.Head, err
	}, func(row *store.Host) bool { return row.Revoked })
}

func (w *world) demote(c cert.Certificate) error {
	groups := []string{"second"}
	return w.banBy("groups", c, func(ctx context.Context, a admin.Admin) (int64, error) {
		_, head, err := a.SetGroups(ctx, w.keys, c.Name(), groups)
		return head, err
	}, func(row *store.Host) bool { return !row.ShutOut() && slices.Equal(row.Current.Groups, groups) })
}

// setRules publishes the next edition, with some lighthouses. One goroutine at a time calls it.
func (w *world) setRules(named []*host) error {
	w.edition++
	edition, text := w.edition, fmt.Sprintf("# %d\nlighthouses:\n", w.edition)
	var names []string
	for _, h := range named {
		text, names = text+fmt.Sprintf("  %s: [\"%s:4242\"]\n", h.name, h.machine.addr), append(names, h.name)
	}
	if err := w.command(func(ctx context.Context, a admin.Admin) error {
		change, err := a.SetRules(ctx, admin.RulesFile{Name: "rules.yml", Text: []byte(text)})
		if err != nil {
			return err
		}
		w.mu.Lock()
		w.named = named
		w.mu.Unlock()
		return published(ctx, a, change.Head, nil)
	}); w.report(err, "rules %d with %s", edition, strings.Join(names, " ")) != nil {
		return err
	}
	w.history.confirm(fmt.Sprint("edition ", edition, " of the rules"), func(tx *store.Tx) bool {
		var stored int
		if rules, err := tx.Rules(); err == nil {
			_, _ = fmt.Sscanf(rules.Text, "# %d", &stored) // the first rules have none
		}
		return stored >= edition
	})
	return nil
}

// audit makes a grant that reads everything. If the fleet confirms that, the database must have had all that was confirmed before.
func (w *world) audit() error {
	check, wrong := w.history.audit(), ""
	err := w.command(func(ctx context.Context, a admin.Admin) error {
		_, err := a.Grant(ctx, func(tx *store.Tx) error {
			wrong = check(tx)
			return tx.PutToken(&store.Token{Hash: protocol.TokenHash([]byte(rand.Text())), Expires: time.Now()})
		})
		return err
	})
	if w.report(err, "audit") == nil && wrong != "" {
		w.fail("%s", wrong)
	}
	return err
}
