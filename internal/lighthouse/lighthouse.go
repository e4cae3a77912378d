// Package lighthouse finds the underlay addresses and relays of overlay hosts. One
// state machine, Discovery, is both the client and the server of Nebula's
// lighthouse protocol. It owns no socket, goroutine or clock: Watch is the
// driver that feeds it what only the operating system knows.
package lighthouse

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/bound"
	"laneway/internal/claim"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/wire"
)

// Output is what the caller must do. It shares no memory with the Discovery, so
// the caller may call in again while working through it.
type Output struct {
	Sends []Send
	// Learned hosts have fresh candidates: a pending handshake should try them now.
	Learned []netip.Addr
	// Callers is what the lighthouse has said of a Learned host.
	Callers wire.Callers
	// Seekers have just asked a lighthouse where this host is.
	Seekers []netip.Addr
	// Expected hosts were Seekers a Patience ago, and so have had time to get through.
	Expected []netip.Addr
	// Punches each get the single byte 0x00.
	Punches []netip.AddrPort
	// Reach hosts each get a test request, which starts a handshake if need be.
	Reach []netip.Addr
	// Resolve holds names for Watch to look up again, since their host is sought.
	Resolve []string
}

// Send is a lighthouse message for the primary tunnel to a host. If there is no
// tunnel, the caller starts one and queues the message.
type Send struct {
	To      netip.Addr
	Payload []byte
}

// Stats counts messages by their wire.MetaType, with unknown types at 0.
type Stats struct {
	Received, Sent [wire.MetaUpdateAck + 1]uint64
	// ByHandlers is how many of those received never came to Handle.
	ByHandlers uint64
	// Tunnels and Hints are the sizes of the two tables, in overlay addresses.
	Tunnels, Hints int
}

// Discovery knows where hosts may be found. It belongs to one goroutine, apart from its QueryHandlers.
type Discovery struct {
	cfg  *config.Config
	id   *pki.Identity
	port uint16

	// served is held to change tunnels or any of its entries, since QueryHandlers read them.
	served    sync.RWMutex
	seed      maphash.Seed // of digest
	tunnels   tunnelTable
	displaced claim.Displaced[*tunnel]
	hints     hintTable
	static    map[netip.Addr][]config.HostPort
	names     map[string][]netip.Addr // the last good answer for each name in cfg
	local     []netip.Addr

	nextUpdate mono.Time
	// updated is when the last update left.
	updated mono.Time
	// nextRepeat is when unacknowledged updates are sent again, or 0.
	nextRepeat                  mono.Time
	punches, responds, expected delayQueue

	stats   Stats
	handled struct{ queries, updates, replies, punches atomic.Uint64 }
	handler *QueryHandler
}

// New returns a Discovery whose first update is due at once. port is the one
// that the listen socket was really bound to.
func New(now mono.Time, cfg *config.Config, id *pki.Identity, port uint16, overflows *bound.Counts) *Discovery {
	d := &Discovery{port: port, tunnels: tunnelTable{}, hints: hintTable{byHost: map[netip.Addr]*hint{}, overflows: overflows}}
	d.punches.overflows, d.responds.overflows, d.expected.overflows = overflows, overflows, overflows
	d.handler = d.NewQueryHandler()
	d.Reload(now, cfg, id)
	return d
}

// Reload applies a new configuration and identity, and makes an update due.
func (d *Discovery) Reload(now mono.Time, cfg *config.Config, id *pki.Identity) {
	d.served.Lock()
	d.seed = maphash.MakeSeed()
	d.served.Unlock()
	d.cfg, d.id, d.nextUpdate = cfg, id, now
	d.static = make(map[netip.Addr][]config.HostPort, len(cfg.StaticHosts))
	for _, host := range cfg.StaticHosts {
		d.static[host.Addr] = host.Remotes
	}
	old := d.names
	d.names = map[string][]netip.Addr{}
	for _, l := range lookups(cfg) {
		d.names[l.name] = old[l.name]
	}
}

// Handle takes the plaintext of a lighthouse message that came through a tunnel
// to from. An error means that the message was malformed or forged.
func (d *Discovery) Handle(now mono.Time, from *pki.Peer, payload []byte) (Output, error) {
	var out Output
	m := &d.handler.parsed
	if err := m.Parse(payload); err != nil {
		return out, err
	}
	var err error
	switch m.Type {
	case wire.MetaQuery:
		d.answer(&out, now, from, m)
	case wire.MetaUpdate:
		err = d.record(&out, from, m, payload)
	case wire.MetaReply, wire.MetaPunch:
		err = d.learn(&out, now, from, m)
	case wire.MetaUpdateAck:
		if t := d.tunnelOf(from); t != nil {
			t.repeats = 0
		}
	default:
		m.Type = 0
	}
	d.stats.Received[m.Type]++
	if err != nil {
		return out, fmt.Errorf("lighthouse message: %w", err)
	}
	return out, nil
}

// Deadline is when Tick next has work to do. Any other call may bring it forward.
func (d *Discovery) Deadline() mono.Time {
	return min(d.nextUpdate, cmp.Or(d.nextRepeat, mono.Never), d.hints.deadline(), d.punches.deadline(), d.responds.deadline(), d.expected.deadline())
}

// Expects reports whether a host has been among the Seekers within the last Patience.
func (d *Discovery) Expects(host netip.Addr) bool { return d.expected.byHost[host] > 0 }

// Patience is how long a seeker or its relay may take to get through: the wait for our punch and any call back, and then for Nebula's next retries.
func (d *Discovery) Patience() time.Duration {
	wait := d.cfg.Punchy.Delay
	if d.cfg.Punchy.Respond {
		wait = max(wait, d.cfg.Punchy.RespondDelay)
	}
	return wait + 2*time.Second
}

// Tick does whatever is due.
func (d *Discovery) Tick(now mono.Time) Output {
	var out Output
	if now >= d.nextUpdate {
		d.nextUpdate = mono.Never
		if d.reports() {
			d.updated, d.nextUpdate = now, now.Add(d.cfg.Lighthouse.Interval)
			for _, lighthouse := range d.cfg.Lighthouse.Hosts {
				d.update(&out, lighthouse)
			}
		}
	}
	d.repeatUpdates(&out, now)
	for d.punches.deadline() <= now {
		out.Punches = append(out.Punches, d.punches.pop().addrs...)
	}
	for d.responds.deadline() <= now {
		out.Reach = append(out.Reach, d.responds.pop().host)
	}
	for d.expected.deadline() <= now {
		out.Expected = append(out.Expected, d.expected.pop().host)
	}
	d.hints.expire(now)
	return out
}

// IsLighthouse reports whether host is in lighthouse.hosts.
func (d *Discovery) IsLighthouse(host netip.Addr) bool {
	return slices.Contains(d.cfg.Lighthouse.Hosts, host)
}

// Stats returns the counters.
func (d *Discovery) Stats() Stats {
	s := d.stats
	queries, updates := d.handled.queries.Load(), d.handled.updates.Load()
	s.ByHandlers = queries + updates
	s.Received[wire.MetaQuery] += queries
	s.Received[wire.MetaUpdate] += updates
	s.Sent[wire.MetaUpdateAck] += updates
	s.Sent[wire.MetaReply], s.Sent[wire.MetaPunch] = d.handled.replies.Load(), d.handled.punches.Load()
	s.Tunnels, s.Hints = len(d.tunnels), len(d.hints.byHost)
	return s
}

func (d *Discovery) send(out *Output, to netip.Addr, m *wire.Meta) {
	// Enough for a host with a few addresses, so that most messages allocate once.
	const typicalSize = 96
	out.Sends = append(out.Sends, Send{To: to, Payload: m.Append(make([]byte, 0, typicalSize))})
	d.stats.Sent[m.Type]++
}

func formOf(v cert.Version) wire.AddrForm {
	if v == cert.Version2 {
		return wire.NewForm
	}
	return wire.OldForm
}

// IsStatic reports whether a host is in static_host_map, as every lighthouse is.
func (d *Discovery) IsStatic(host netip.Addr) bool { return d.static[host] != nil }
