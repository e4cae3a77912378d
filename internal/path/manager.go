package path

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
)

// Phase is how far a failover has come.
type Phase uint8

// The phases.
const (
	// Idle: every path in use works, as far as is known.
	Idle Phase = iota
	// Probing: a path in use is potentially failed, and is probed beside others.
	Probing
	// Validating: it has failed, and those that answered are tried at full size.
	Validating
	// Moved: a silent path has been left, and has yet to prove dead or only slow.
	Moved
)

func (p Phase) String() string { return [...]string{"idle", "probing", "validating", "moved"}[p] }

// Need is what paths are drawn for.
type Need uint8

// The needs.
const (
	// Replace is for paths in use that are in trouble. Explore is the same, where none that has been tried is of use.
	Replace Need = iota
	Explore
	// Open is the first round for lanes that have no path, and Fill any later one.
	Open
	Fill
)

// Source gives a Manager the paths to its peer.
type Source interface {
	// Draw returns about n that are not in use, and different ones each time.
	Draw(n int, need Need, now mono.Time) []*Path
	// Allows reports whether a lane may take a path.
	Allows(lane int, p *Path, now mono.Time) bool
}

// View is what the caller knows of the peer.
type View struct {
	Source
	Budget *Budget
	// Lanes has the path of each lane, or nil. Lane 0 is the base, which always has one.
	Lanes []*Path
	// Wanted is how many lanes beside the base should have a path, and Hurry says that flows wait for them.
	Wanted int
	Hurry  bool
	// Overloaded says that either host may be dropping much of what it is sent.
	Overloaded bool
	// DeadPaths says that this host has just found some, so that silence is more likely theirs than the peer's.
	DeadPaths bool
	// Fixed says that there is no other path to be had.
	Fixed bool
	// Breadth applies while the peer is silent on every path, and Sparing at all times.
	Breadth Breadth
	// Migrating says that every probe draws the peer to its path, so that paths cannot be compared.
	Migrating bool
	// Guessed says that a Narrow verdict may be plain loss.
	Guessed bool
	// Costlier, if set, reports whether a path is on a worse link than the one in use.
	Costlier func(*Path) bool
	// Timeout is how long an answer may take, and Slowest how long data now takes to be reported on a lane that works.
	Timeout, Slowest time.Duration
	// Size is that of a full-size probe, and Passed when something so long last got through.
	Size   int
	Passed mono.Time
	// SizeOn, if set, returns what a spare must pass instead, as data would be cut to fit it.
	SizeOn func(*Path) int
	// Spoke is when data was last sent.
	Spoke mono.Time
}

// Kind is what an Action does.
type Kind uint8

// The kinds of Action.
const (
	// Send sends a probe of Size on Path, to be passed to Probes.Add.
	Send Kind = iota
	// Seek is Send for a search that the peer may share. It is Urgent if the last round brought nothing.
	Seek
	// SearchBegan says that Lane's path is being probed from now on.
	SearchBegan
	// Recovered says that it works after all. The trouble began at Since.
	Recovered
	// GiveUp ends the wait for Lane's data. Its next packet will raise another search.
	GiveUp
	// Move puts Lane on Path, or with nil leaves its flows to the others. If it had a path, that has been in trouble Since.
	// Only the base is given a Path that is in use, which its lane must first leave.
	Move
	// Dead and Slow are the verdicts on the silent path that Lane left at Since.
	Dead
	Slow
	// Measure asks for the MTU of Path.
	Measure
	// Answering says that the peer answers, and yet a search goes on. A NAT or firewall may be in the way. It is Urgent if too few paths answer.
	Answering
	// Unreachable says, again and again, that a few dead paths do not explain the silence.
	Unreachable
)

// Action is one thing to do.
type Action struct {
	Kind   Kind
	Lane   int
	Path   *Path
	Size   int
	Urgent bool
	Since  mono.Time
}

// A peer is taken to be overloaded for busyRatio times as long as it kept a handshake waiting.
const busyRatio = 4

// maxTried bounds the paths that a search remembers.
const maxTried = 512

// Manager keeps one peer's lanes on paths that work. Its caller tells each Path of its data, passes every
// probe and answer to Probes, and then calls Step. It needs only its Record set, and begins Idle.
type Manager struct {
	Probes
	// Delivered is when data was last known to have arrived, and Urged when the peer last said that it hears nothing.
	Delivered, Urged mono.Time
	// Held is when an answer last showed that the peer had been slow to read a probe.
	Held mono.Time
	// Busy is until when the peer is taken to be overloaded.
	Busy mono.Time
	// LastFailure is when a lane last left a failed path, which made all validations stale.
	LastFailure mono.Time

	phase Phase
	// failover looks for paths in place of those in trouble, and assign for lanes that have none.
	failover, assign Search
	trial            trial
	// tried is the paths that those searches have probed.
	tried []*Path
	// finds is the routes that the last search found in vain, which are worth trying again until findsLapse.
	finds      []underlay.Path
	findsLapse mono.Time
	// opened is those that the next Step is to probe.
	opened []*Path
	// probedSince has, for each path in use that is being probed, since when.
	probedSince map[*Path]mono.Time
	left        []left

	// These last for one Step.
	view    View
	now     mono.Time
	actions []Action
}

// Step returns what to do, in order, and when to call it again. That is now if the Actions change the View.
func (m *Manager) Step(v View, now mono.Time) (actions []Action, next mono.Time) {
	switch {
	case now >= m.Busy:
	case v.Breadth != Shared || m.failover.Rounds == 0:
		v.Breadth, v.Timeout = Sparing, max(v.Timeout, MaxPTO)
	case m.failover.Rounds == 1: // any more would leave too little time for both ends' wide rounds
		v.Breadth, v.Timeout = Sparing, max(v.Timeout, MaxPTO/2)
	}
	m.view, m.now = v, now
	if next = now; !m.replaceFailed() && !m.fill() {
		next = min(m.probeFailing(), m.probeOnTrial(), m.openPaths(), m.confirm())
	}
	for _, p := range v.Lanes {
		if p != nil {
			next = min(next, p.Deadline())
		}
	}
	switch {
	case len(m.failed()) > 0:
		m.phase = Validating
	case m.failover.Rounds > 0:
		m.phase = Probing
	case len(m.left) > 0:
		m.phase = Moved
	default:
		m.phase, m.probedSince = Idle, nil
	}
	if m.failover.Rounds+m.assign.Rounds == 0 {
		m.tried = nil
	}
	actions, m.actions, m.opened, m.view = m.actions, nil, nil, View{}
	return actions, next
}

// Waited notes how long a handshake with the peer has just taken. The crowd that kept it waiting is likely to be there for a while.
func (m *Manager) Waited(d time.Duration, now mono.Time) {
	m.Busy = now.Add(min(busyRatio*d, MaxQueue))
}

// Replied notes how long the peer has just taken over something that waits in one queue with its handshakes. It is busy for no longer than that suggests.
func (m *Manager) Replied(d time.Duration, now mono.Time) {
	m.Busy = min(m.Busy, now.Add(busyRatio*d))
}

// Phase returns that of the last Step.
func (m *Manager) Phase() Phase { return m.phase }

// ProbedSince returns when the present trouble of a path in use was first probed, or 0.
func (m *Manager) ProbedSince(p *Path) mono.Time { return m.probedSince[p] }

// LongProbed reports whether some path in use has been in trouble for as long as a search's first rounds take. The search itself begins again with each other path that fails.
func (m *Manager) LongProbed(timeout time.Duration, now mono.Time) bool {
	for _, since := range m.probedSince {
		if now.Sub(since) >= SearchTime(timeout, narrowRounds) {
			return true
		}
	}
	return m.failover.Overdue()
}

// Failover returns the search for paths in place of those in trouble. It has no Rounds if there is none.
func (m *Manager) Failover() *Search { return &m.failover }

// Tried returns the paths that the searches under way have probed.
func (m *Manager) Tried() []*Path { return m.tried }

// Forget ends the searches, as the paths that they tried are no longer to be had.
func (m *Manager) Forget() {
	m.failover, m.assign, m.trial, m.tried, m.finds = Search{}, Search{}, trial{}, nil, nil
}

func (m *Manager) do(a Action) { m.actions = append(m.actions, a) }

func (m *Manager) base() *Path { return m.view.Lanes[0] }

// try sends a probe on each of some paths, while the budget lasts.
func (m *Manager) try(paths []*Path, probe Action, why Priority) {
	for _, probe.Path = range paths {
		if !m.view.Budget.Spend(why, 1, probe.Size, m.now) {
			return
		}
		if m.do(probe); !slices.Contains(m.tried, probe.Path) {
			m.tried = append(m.tried[max(0, len(m.tried)-maxTried+1):], probe.Path)
		}
	}
}

// escalate goes with each round after a search's first. It allows for what other ports alone cannot repair: a NAT or firewall, and a narrow network.
func (m *Manager) escalate(search *Search, round Round, urgent bool) {
	answering, narrow := m.Answered >= search.Began, m.view.Passed < search.Began
	// A lane that works shows whether the peer is answering at all, and at full size.
	if i := slices.IndexFunc(m.view.Lanes, func(p *Path) bool { return p != nil && !p.MayHaveFailed(m.now) }); i >= 0 && narrow {
		if m.do(Action{Kind: Send, Path: m.view.Lanes[i]}); answering {
			m.validate(m.view.Lanes[i], 0, round.Priority)
		}
	}
	if answering && narrow && round.Overdue {
		m.do(Action{Kind: Measure, Path: m.base()})
	}
	if answering {
		m.do(Action{Kind: Answering, Urgent: urgent})
	}
}
