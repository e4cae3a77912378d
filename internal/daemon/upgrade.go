package daemon

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/upgrade"
)

// HandoverFlag is the hidden flag that sets Options.Handover.
const HandoverFlag = "handover"

const (
	// probation is how long a successor moves packets before it lets the old process go.
	probation = 200 * time.Millisecond
	// These are about what a successor allocates during the pause, in bytes.
	flowMemory, peerMemory = 400, 22 << 10
	// savedMemory is what the old process does, for each peer.
	savedMemory = 6 << 10
)

var errHandingOver = errors.New("handing over")

func handingOver(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errHandingOver) }

// upgradeRequests carries the API's requests to the goroutine that reloads, so that the two never overlap.
type upgradeRequests chan chan<- upgraded

type upgraded struct {
	reply *api.Upgrade
	err   error
}

func (u upgradeRequests) request(ctx context.Context) (*api.Upgrade, error) {
	answer := make(chan upgraded, 1)
	select {
	case u <- answer:
		r := <-answer
		return r.reply, r.err
	case <-ctx.Done():
		return nil, errStopping
	}
}

// succession is an upgrade whose new process is ready.
type succession struct {
	*upgrade.Successor
	current *inForce
	answer  chan<- upgraded
	dns     *handover.DNSSocket
}

func (s *succession) abort(why error) {
	s.Abort()
	s.answer <- upgraded{err: why}
}

// boundSettings are those that the descriptors and session keys were made with.
func boundSettings(cfg *config.Config, id *pki.Identity) map[string]string {
	tso := fmt.Sprint(cfg.Tun.TSO)
	if cfg.Tun.TunnelGSO { // an older process must refuse such a device, and knows only this key
		tso += ", with tunnels"
	}
	return map[string]string{
		"cipher":                   fmt.Sprint(cfg.Cipher),
		"control.socket":           cfg.Control.Socket,
		"lanes.ports":              fmt.Sprintf("%d-%d", cfg.Lanes.Ports.First, cfg.Lanes.Ports.Last),
		"lighthouse.am_lighthouse": fmt.Sprint(cfg.Lighthouse.AmLighthouse),
		"listen.gro":               fmt.Sprint(cfg.Listen.GRO),
		"listen.host":              cfg.Listen.Host,
		"listen.port":              fmt.Sprint(cfg.Listen.Port),
		"pki.cert":                 fmt.Sprint(id.Curve(), id.Networks()),
		"routines":                 fmt.Sprint(cfg.Routines),
		"tun.dev":                  cfg.Tun.Dev,
		"tun.disabled":             fmt.Sprint(cfg.Tun.Disabled || cfg.Userspace.Enabled), // which an older process knows
		"tun.steering":             fmt.Sprint(cfg.Tun.Steering),
		"tun.tso":                  tso,
		"tun.tunnel_gso":           fmt.Sprint(cfg.Tun.TunnelGSO),
		"tun.tx_queue":             fmt.Sprint(cfg.Tun.TxQueue),
		"tun.uso":                  fmt.Sprint(cfg.Tun.USO),
		"userspace.enabled":        fmt.Sprint(cfg.Userspace.Enabled),
	}
}

func checkSettings(old map[string]string, cfg *config.Config, id *pki.Identity) error {
	changed := boundSettings(cfg, id)
	maps.DeleteFunc(changed, func(key, value string) bool { was, known := old[key]; return !known || was == value })
	if len(changed) == 0 {
		return nil
	}
	keys := strings.Join(slices.Sorted(maps.Keys(changed)), ", ")
	return &handover.Refusal{Reason: "the change to " + keys + " needs a restart", NeedsRestart: true}
}

// drainAndPrepare first waits for what has been acknowledged early. It holds no lock meanwhile, so revocations go on.
func (d *process) drainAndPrepare(ctx context.Context, s *settings, answer chan<- upgraded) (next *succession) {
	if err := s.parts.earlyAck.drain(ctx, upgradeDrain); err != nil {
		d.carryOn(answer, err)
	} else {
		s.lock() // and for good if the successor has taken what is now in force
		if next = d.prepare(ctx, s.parts, s.current.Load(), answer); next == nil {
			s.unlock()
		}
	}
	if next == nil {
		s.parts.earlyAck.resume()
	}
	return next
}

// prepare starts the binary that is now at this one's path, and waits until it is ready. If that fails it answers, and returns nil.
func (d *process) prepare(ctx context.Context, p *parts, current *inForce, answer chan<- upgraded) *succession {
	setup := handover.Setup{Settings: boundSettings(current.cfg, current.id), Descriptors: d.edge.descriptors(), Blocklists: current.blocklists, Fleet: current.memory().fleetToHandOver()}
	setup.Descriptors.API, setup.History = d.socket.fd, d.edge.history.encode()
	if d.edge.device != nil {
		setup.Routes = d.edge.device.Routes()
	}
	program, err := exec.LookPath(os.Args[0])
	if err == nil && os.Getpid() == 1 {
		err = &handover.Refusal{Reason: "the daemon is process 1, and its container would end with it", NeedsRestart: true}
	}
	if err == nil && d.edge.stack != nil {
		err = &handover.Refusal{Reason: "with userspace.enabled the daemon holds the connections, and they would end with it", NeedsRestart: true}
	}
	if err == nil {
		err = p.control.call(ctx, func(mono.Time) { p.mesh.Preview(&setup) })
	}
	next := &succession{current: current, answer: answer}
	if err == nil {
		setup.ConnTable, setup.Conntrack = p.firewall.SaveTable(), p.firewall.Save(mono.Now())
		warmHeap(len(setup.Certs) * savedMemory)
		d.log.Info("Upgrading", "program", program)
		next.Successor, err = upgrade.Start(ctx, []string{program, "-config", d.ConfigPath, "-" + HandoverFlag}, setup)
	}
	if err == nil {
		if err = current.checkFleetSource(next.Successor); err != nil {
			next.Abort()
		}
	}
	if err != nil {
		_ = d.edge.tuneSockets(current.cfg) // the successor may have given them its own settings
		d.carryOn(answer, err)
		return nil
	}
	next.dns = p.dns.SaveSocket()
	holdCollector()
	return next
}

func (d *process) carryOn(answer chan<- upgraded, why error) {
	d.log.Error("The upgrade failed, and this process carries on", "error", why)
	if refusal, ok := errors.AsType[*handover.Refusal](why); ok && refusal.NeedsRestart {
		answer <- upgraded{reply: &api.Upgrade{NeedsRestart: refusal.Reason}}
		return
	}
	answer <- upgraded{err: fmt.Errorf("the upgrade failed, and the old daemon carries on: %w", why)}
}

// handOver gives the state of parts that have stopped to the successor. If that fails, it returns new parts to carry on with.
func (d *process) handOver(stopped *parts, next *succession) (*parts, error) {
	defer releaseCollector()
	stopped.plane.Flush(mono.Now())
	stopped.device.Drain()
	d.edge.carrier.Disconnect()
	changed := make(chan []handover.Conn)
	go func() { changed <- stopped.firewall.SaveChanges(mono.Now()) }()
	state := stopped.mesh.Save(mono.Now())
	state.Served, state.LateSenders = stopped.dns.Save(mono.Now()), stopped.lateSenders.save(mono.Now())
	state.Conntrack = <-changed
	state.LearnsNames, state.Departed = stopped.dns.Learning(mono.Now()), stopped.firewall.SaveDeparted(mono.Now())
	peers := state.NumPeers()
	state.SendSockets, state.DNS = d.edge.ports.UsedSendSockets(), next.dns
	if err := next.Transfer(state); err != nil {
		defer d.carryOn(next.answer, err)
		p, err := d.takeBack(stopped, next.current, state)
		if err == nil { // for the tunnels that have gone with the successor
			err = p.mesh.CloseLost(stopped.mesh.SealedCloses().Encode(), mono.Now())
		}
		return p, err
	}
	d.socket.shared, d.edge.shared = true, true
	d.notify(fmt.Sprintf("MAINPID=%d", next.Process.Pid))
	next.answer <- upgraded{reply: &api.Upgrade{PID: next.Process.Pid, Version: next.Release, Peers: peers}}
	d.log.Info("Handed over", "pid", next.Process.Pid, "version", next.Release, "peers", peers)
	d.successor = next.Process
	return nil, nil
}

// passOnSignals is the last thing that a process does. What came during a handover was meant for the daemon, whichever process that is.
func (d *process) passOnSignals() {
	for _, signals := range []chan os.Signal{d.hangups, d.stops} {
		signal.Stop(signals) // which waits for one that is on its way
		if d.successor != nil && len(signals) > 0 {
			_ = d.successor.Signal(<-signals)
		}
	}
}

// takeBack makes new parts from the state that a successor has failed to take over.
func (d *process) takeBack(stopped *parts, current *inForce, state *handover.Saving) (*parts, error) {
	state.Conntrack = stopped.firewall.Save(mono.Now())
	table := stopped.firewall.SaveTable()
	if !state.Spent() {
		if p, err := d.rebuild(current, table, state.Whole()); err == nil {
			return p, nil
		}
		state.Spend() // the sessions may be what the successor refused
	}
	stopped.plane.DepartAll()
	state.Departed = stopped.firewall.SaveDeparted(mono.Now())
	return d.rebuild(current, table, state.Whole())
}

// rebuild makes new parts in this process, from its own saved state.
func (d *process) rebuild(current *inForce, table handover.ConnTable, state *handover.State) (*parts, error) {
	p, err := assemble(current.cfg, current.id, d.edge, d.Version, d.log)
	if err != nil {
		return nil, err
	}
	p.heir, d.edge.stale = p.mesh.Expect(nil), true
	p.firewall.InheritTable(table)
	if err := p.inherit(state, state.EachPeer); err != nil {
		return nil, err
	}
	return p, nil
}

// takeOver fills new parts with the old process's state. It returns what to call once they have started.
func (d *process) takeOver(old *upgrade.Predecessor, p *parts, current *inForce) (began func(context.Context), err error) {
	p.heir = p.mesh.Expect(old.Certs, old.Paths...)
	p.firewall.InheritTable(old.ConnTable)
	p.firewall.Inherit(old.Conntrack, mono.Now())
	room := len(old.Conntrack)*flowMemory + len(old.Certs)*peerMemory
	old.Setup = handover.Setup{} // which frees it
	holdCollector()
	warmHeap(room)
	paused := mono.Now()
	install := func(state *handover.State, peers iter.Seq[*handover.Peer]) error {
		d.edge.ports.InheritSendSockets(state.SendSockets)
		return p.inherit(state, peers)
	}
	if err := old.TakeOver(d.Version, install); err != nil {
		return nil, err
	}
	return func(running context.Context) {
		defer releaseCollector() // not before, as a collection would take the cores from the packets that have waited
		d.log.Info("Took over", "pause", mono.Now().Sub(paused).Round(100*time.Microsecond))
		select {
		case <-time.After(probation):
			if p.control.call(running, func(mono.Time) {}) != nil { // the control plane works too
				return
			}
			d.socket.shared, d.edge.shared = false, false
			d.announce(current)
			old.Carrying()
		case <-running.Done():
		}
	}, nil
}

// warmHeap leaves so many bytes of the heap free, with their page faults already taken.
func warmHeap(bytes int) {
	room := make([]byte, bytes)
	for i := 0; i < len(room); i += os.Getpagesize() {
		room[i] = 1
	}
	runtime.GC()
}

func (p *parts) inherit(state *handover.State, peers iter.Seq[*handover.Peer]) error {
	var conntrack sync.WaitGroup
	defer conntrack.Wait()
	conntrack.Go(func() {
		handover.InParts(state.Conntrack, func(part []handover.Conn) { p.firewall.Inherit(part, mono.Now()) })
	})
	p.firewall.InheritDeparted(state.Departed, mono.Now())
	p.lateSenders.inherit(state.LateSenders, mono.Now())
	p.dns.Inherit(state.Served, mono.Now())
	p.dns.LearnFor(state.LearnsNames, mono.Now())
	if err := p.heir.Inherit(state, peers, mono.Now()); err != nil {
		return err
	}
	p.dns.InheritSocket(state.DNS)
	return nil
}

// descriptors lists what a successor takes of the edge.
func (e *edge) descriptors() (d handover.Descriptors) {
	for _, s := range e.ports.Sockets() {
		d.Sockets = append(d.Sockets, s.FD())
	}
	if e.device != nil {
		for _, q := range e.device.Queues() {
			d.Queues = append(d.Queues, q.FD())
		}
	}
	if e.restorer != nil {
		d.Restorer = int(e.restorer.line.Fd())
	}
	return d
}
