package fleetsim

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"testing/synctest"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/authority"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

var errOff = errors.New("the authority's machine is off")

// office is a machine with a database, on which "fleet serve" and the operator's commands run.
type office struct {
	*world
	machine *machine
	dir     string
	// These are nil while it is off. The world's lock guards them.
	serving, commands *process
	served            *store.Store
	thaw              func()
	// summaries is nil for an authority that takes none.
	summaries *archive.Writer
}

func (o *office) address() config.HostPort {
	return config.HostPort{Host: o.machine.addr.String(), Port: protocol.DefaultPort}
}

func (o *office) open() *store.Store {
	return must(store.Open(context.Background(), filepath.Join(o.dir, "fleet.db")))
}

// start does what "fleet serve" does, unless that runs.
func (o *office) start(trustDatabase bool) {
	if o.serving != nil {
		return
	}
	o.note("the authority starts")
	s, p := o.open(), o.machine.newProcess(o.t.Context())
	must(0, admin.Admin{Store: s, Now: time.Now}.Found(p.ctx, o.keys, o.founding, o.records, o.founded))
	options := authority.Options{
		Store: s, Keys: o.keys, Addresses: []config.HostPort{o.address()}, TrustDatabase: trustDatabase, Log: o.logger("authority"), Now: time.Now,
		IsOwn: func(addr netip.Addr) bool { return addr == o.machine.addr },
	}
	if o.summaries != nil {
		options.Summaries = o.summaries
		p.running.Go(func() { o.summaries.Run(p.ctx) })
	}
	listener := p.listen()
	p.running.Go(func() {
		if err := authority.Serve(p.ctx, listener, options); err != nil && p.ctx.Err() == nil {
			o.fail("the authority has stopped: %v", err)
		}
	})
	o.mu.Lock()
	defer o.mu.Unlock()
	o.founded, o.served, o.serving, o.commands, o.thaw = true, s, p, o.machine.newProcess(o.t.Context()), func() {}
}

// stop ends the commands too.
func (o *office) stop(powerCut bool) {
	o.mu.Lock()
	serving, commands := o.serving, o.commands
	o.serving, o.commands = nil, nil
	o.mu.Unlock()
	if serving == nil {
		return
	}
	o.note("the authority is killed")
	synctest.Wait()
	o.served.Close() // so it cannot sign off
	o.thaw()
	commands.cancel()
	serving.kill(powerCut)
	commands.kill(powerCut)
}

// freeze stops the authority's reading from its database as well as from the network, by taking the place of each reader that goes ahead.
func (o *office) freeze() {
	if o.serving == nil {
		return
	}
	o.note("the authority is paused")
	o.thaw()
	frozen, thaw := context.WithCancel(o.t.Context())
	for range 8 {
		o.serving.running.Go(func() { _ = o.served.Ahead().View(frozen, func(*store.Tx) error { <-frozen.Done(); return nil }) })
	}
	o.machine.change(func() { o.machine.frozen = true })
	o.thaw = func() { thaw(); o.machine.change(func() { o.machine.frozen = false }) }
}

// command runs one on a connection of its own to the database, as the operator's are.
func (o *office) command(f func(context.Context, admin.Admin) error) error {
	o.mu.Lock()
	p := o.commands
	if p != nil {
		p.running.Add(1)
	}
	o.mu.Unlock()
	if p == nil {
		return errOff
	}
	defer p.running.Done()
	s := o.open()
	defer s.Close()
	return f(p.ctx, admin.Admin{Store: s, Now: time.Now})
}

// backUp returns what "fleet backup" would write.
func (o *office) backUp() image {
	from, to := o.open(), &office{dir: o.newDir()}
	defer from.Close()
	snapshot := must(from.Snapshot(o.t.Context()))
	snapshot.MarkAsOld()
	copied := to.open()
	must(0, errors.Join(copied.Merge(o.t.Context(), snapshot), copied.Close()))
	return imageOf(to.dir)
}

// published is how the commands that change the policy end.
func published(ctx context.Context, a admin.Admin, head int64, err error) error {
	if err != nil {
		return err
	}
	serial, err := a.AwaitPublished(ctx, head)
	if err == nil {
		err = a.Confirm(ctx, head)
	}
	if err == nil {
		err = a.ConfirmPolicy(ctx, serial)
	}
	return err
}
