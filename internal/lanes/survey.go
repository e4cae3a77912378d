package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	maxWaves = 5
	// probeOverhead is roughly what a probe and its echo cost beyond the probe's size.
	probeOverhead = 110
	// lateEchoes is how long after a survey its echoes still teach the round trip.
	lateEchoes = 2 * maxRTT
)

// purpose says what a survey is for. A link runs at most one of each but pinging.
type purpose uint8

const (
	timing purpose = iota
	patrolling
	checking
	repairing
	furnishing
	searching
	glancing
	givingWay
	sizing
	pinging
)

// survey probes some pairs, all together, in a few waves.
type survey struct {
	purpose purpose
	targets []*target
	waves   int
	gap     time.Duration
	urgent  bool
	// choosing says that there are candidates among the targets.
	choosing bool
	// scant says that they are too few to tell a dead path from a deaf port.
	scant bool
	// patience is how long to wait after the last wave, beside the round trip.
	patience time.Duration
	// hush, if set, returns what to add to that for as long as nothing at all has come back.
	hush func(mono.Time) time.Duration
	// enough, if set, ends the survey early.
	enough func(*survey) bool
	then   func(*survey, mono.Time)

	firstID  uint32
	probes   []probe // those sent so far
	wave     int
	nextWave mono.Time
	deadline mono.Time
	answered int
	over     bool
}

// target is one pair of a survey.
type target struct {
	pair *pair
	lane *lane // the lane that was on it, if any
	// size is that of the inner packet to imitate, and copies how many go in each wave.
	size, copies int
	// witness is set for a fallen pair, which is no candidate.
	witness fallenSet

	sent, got int
	delays    [maxWaves]time.Duration
	timed     [maxWaves]bool
}

type probe struct {
	target   *target
	wave     int
	left     mono.Time
	answered bool
}

func (s *survey) add(p *pair, l *lane, size, copies int) {
	s.targets = append(s.targets, &target{pair: p, lane: l, size: size, copies: copies})
}

func (s *survey) addLanes(lanes laneList) {
	for _, l := range lanes.paired() {
		s.add(l.pair, l, 0, 1)
	}
}

func (s *survey) addCandidates(pairs []*pair, size, copies int) {
	for _, p := range pairs {
		s.add(p, nil, size, copies)
		s.choosing = true
	}
}

// current reports whether t's lane is still on the pair that was probed.
func (t *target) current() bool { return t.lane != nil && t.lane.pair == t.pair }

// byDelay counts delays within the noise as equal, so that all hosts do not choose alike.
func byDelay(a, b *target) int { return int(a.pair.delay/delayMargin - b.pair.delay/delayMargin) }

// surveyor sends a link's probes, and matches echoes to them.
type surveyor struct {
	peer   *peer
	fallen *fallen
	// open are the surveys that are running, or may still hear late echoes.
	open    []*survey
	probeID uint32
}

func (v *surveyor) start(s *survey, now mono.Time) {
	if s.choosing {
		v.fallen.summon(s, now)
	}
	total := 0
	for _, t := range s.targets {
		total += t.copies * s.waves
	}
	if v.probeID+uint32(total)+1 < v.probeID {
		v.probeID = 0
	}
	s.firstID = v.probeID + 1
	v.probeID += uint32(total)
	v.open = append(v.open, s)
	v.sendWave(s, now)
}

func (v *surveyor) running(p purpose) bool {
	return slices.ContainsFunc(v.open, func(s *survey) bool { return s.purpose == p && !s.over })
}

func (v *surveyor) sendWave(s *survey, now mono.Time) {
	left := now
	for _, t := range s.targets {
		for range t.copies {
			left = v.peer.send(t.pair.path, &wire.Probe{ID: s.firstID + uint32(len(s.probes)), Urgent: s.urgent}, t.size, now)
			s.probes = append(s.probes, probe{target: t, wave: s.wave, left: left})
			t.sent++
			v.peer.host.stats.ProbeBytes += uint64(t.size + probeOverhead)
		}
	}
	s.wave++
	s.nextWave, s.deadline = left.Add(s.gap), left.Add(v.peer.timeout(s.patience))
}

func (v *surveyor) run(now mono.Time) {
	for _, s := range v.open { // then may append; those wait for the next step
		switch {
		case s.over:
		case s.wave < s.waves:
			if now >= s.nextWave {
				v.sendWave(s, now)
			}
		case now >= s.due(now) || s.answered == len(s.probes) || s.enough != nil && s.enough(s):
			v.finish(s, now)
		}
	}
	v.open = slices.DeleteFunc(v.open, func(s *survey) bool {
		return s.over && (s.answered == len(s.probes) || now >= s.due(now))
	})
}

// due returns when the next wave goes, the wait for echoes ends, or the survey is forgotten, as things stand.
func (s *survey) due(now mono.Time) mono.Time {
	switch {
	case s.over:
		return s.deadline.Add(lateEchoes)
	case s.wave < s.waves:
		return s.nextWave
	case s.answered == 0 && s.hush != nil:
		return s.deadline.Add(s.hush(now))
	}
	return s.deadline
}

func (v *surveyor) due(now mono.Time) mono.Time {
	next := mono.Never
	for _, s := range v.open {
		next = min(next, s.due(now))
	}
	return next
}

func (v *surveyor) finish(s *survey, now mono.Time) {
	s.over = true
	for _, t := range s.targets {
		t.measure(now)
	}
	v.fallen.hear(s, now)
	s.then(s, now)
}

// endPings answers those who wait for a link that has been removed.
func (v *surveyor) endPings() {
	for _, s := range v.open {
		if s.purpose == pinging && !s.over {
			s.over = true
			s.then(s, s.deadline)
		}
	}
}

// measure updates the pair's delay and queue.
func (t *target) measure(now mono.Time) {
	var buf [maxWaves]time.Duration
	delays := buf[:0]
	for w, ok := range t.timed {
		if ok {
			delays = append(delays, t.delays[w])
		}
	}
	if len(delays) == 0 {
		return
	}
	slices.Sort(delays)
	p := t.pair
	if p.floor += now.Sub(p.floorAt) / clockDrift; !p.timed || delays[0] < p.floor {
		p.floor = delays[0]
	}
	p.timed, p.floorAt, p.delay = true, now, delays[len(delays)/2]
	// The longest is left out, as one late thread can make it. No queue is
	// longer than the round trip, whatever a stepped clock says.
	p.floor = max(p.floor, delays[0]-p.rtt)
	p.queue = delays[max(0, len(delays)-2)] - p.floor
}

func (v *surveyor) heardEchoes(echoes []wire.Echo, now mono.Time) {
	for _, e := range echoes {
		for _, s := range v.open {
			if i := e.ID - s.firstID; i < uint32(len(s.probes)) && !s.probes[i].answered {
				v.heardEcho(s, &s.probes[i], e.Arrived, now)
			}
		}
	}
}

func (v *surveyor) heardEcho(s *survey, p *probe, arrived int64, now mono.Time) {
	t, rtt := p.target, min(max(now.Sub(p.left), 0), maxRTT)
	p.answered = true
	s.answered++
	t.got++
	t.pair.rtt = rtt
	if !t.timed[p.wave] {
		t.delays[p.wave], t.timed[p.wave] = time.Duration(arrived-int64(p.left)), true
	}
	v.peer.noteRTT(rtt, now)
	if s.over && rtt > s.deadline.Sub(p.left)+stallSlack {
		v.peer.share.Late(rtt, now)
	}
	if !s.over && s.wave == s.waves {
		s.deadline = s.probes[len(s.probes)-1].left.Add(max(v.peer.timeout(s.patience), rtt+s.patience))
	}
}
