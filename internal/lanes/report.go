package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// reporter sends and reads the reports, which carry progress and the echoes of probes.
type reporter struct {
	*env
	puncher *puncher
	survey  *survey

	// inbound is the delay of the peer's reports, which shows a queue in half the time that an answer takes.
	inbound path.Delay
}

// report sends the echoes that are owed, and the progress of each lane that has made some. An
// answer to probes has every lane's, since they may have been sent because a report was lost.
func (r *reporter) report(now mono.Time) {
	asked := r.echoes.asked
	answers, back := r.takeEchoes(now)
	report := wire.Report{Sent: int64(now)}
	for _, l := range r.lanes {
		if p, ok := l.Received(); ok && (l.isNews(p) || asked) {
			p.Longest = l.TakeLongest()
			report.Progress, l.reported, l.reportedAt = append(report.Progress, p), p, r.tunnel.Activity().DataHeard
		}
	}
	for len(report.Progress)+len(answers) > 0 || r.busy && r.delay.isNews(&r.greeting.peer, now) {
		r.delay.tell(&report, &r.greeting.peer, now)
		room := report.Room()
		part := wire.Report{Sent: report.Sent, Delay: report.Delay, Uncrowded: report.Uncrowded, Progress: report.Progress[:min(len(report.Progress), room)]}
		part.Echoes = answers[:min(len(answers), room-len(part.Progress))]
		report.Progress, answers = report.Progress[len(part.Progress):], answers[len(part.Echoes):]
		r.tell(&part, now, back...)
	}
}

func (r *reporter) heardProbe(msg *wire.Probe, e plane.Event, now mono.Time) {
	if r.paths.Learn(e.From, int(msg.Cost), now) {
		r.manager.Hasten()
	}
	if pr := r.paths.PairOf(e.From); pr != nil && pr.Filtered() && r.puncher.awaitsOpening() {
		r.manager.Opened(r.paths.Get(e.From, &r.base().RTT))
	}
	// An echo by any path would tell the peer that this one works.
	if e.From.Fixed() || r.paths.Allow(e.From.Addr.Addr()) && !r.host.Links.Barred(e.From.Local) {
		r.echoes.add(msg, e.From, e.Stamp, now)
	}
	if msg.Report != nil {
		r.echoes.asked = true
		r.heardReport(msg.Report, e.Stamp, now)
		// The peer lacks a report, so it has seen no exchange. What we sent in one may have been lost for its length, as no probe is.
		if base := r.lanes[0]; base.presumed > 0 {
			base.settled, base.presumed = uint64(base.acked), 0
			r.stir(now)
		}
	}
	if explained := r.echoes.explainsSilence(e.Stamp, now); !msg.Urgent || explained {
		return
	}
	r.puncher.urged(now)
	// The peer hears nothing from us, so the fault may be in our direction, and an exchange is no proof of what arrived.
	if base := r.lanes[0]; now.Sub(base.path.Answered) > r.pto()+r.delay.allowed() {
		base.settled, base.disputed = uint64(base.acked), base.Sent().Datagrams
		base.path.MarkPotentiallyFailed()
	}
}

func (r *reporter) heardReport(msg *wire.Report, arrived, now mono.Time) {
	r.inbound.Sample(arrived.Sub(mono.Time(msg.Sent)), now)
	for _, p := range msg.Progress {
		if int(p.Lane) >= len(r.lanes) || !r.lanes[p.Lane].steered() {
			continue
		}
		l := r.lanes[p.Lane]
		presumed := l.presumed
		n := l.progress(p, r.mtu.size(), r.delay.allowed(), now)
		if l.presumed < presumed && len(msg.Echoes) == 0 { // so the peer has seen no exchange, and awaits a report
			r.echoes.requestReport(now)
		}
		if n > 0 {
			clean := int(n)
			if l.dropped || l.isFull(now) { // the data may have caused that loss itself, so only probes sample it
				clean = 0
			}
			r.record.Arrived(l.path, 0, clean, now)
			r.manager.Delivered, r.mtu.passed = max(r.manager.Delivered, arrived), max(r.mtu.passed, l.path.Validated)
			r.host.Budget.Delivered(uint64(n) * uint64(p.Longest))
			if l.timed == now {
				r.inbound.Bound(l.took+path.ReportInterval+r.delay.allowed(), now)
			}
		}
	}
	for _, echo := range msg.Echoes {
		held := min(max(time.Duration(msg.Sent-echo.Arrived), 0), path.MaxQueue)
		if slices.ContainsFunc(r.lanes, func(l *lane) bool { return l.judgeClasses(echo.ID, now) }) {
			r.host.Budget.Answered(0)
			continue
		}
		id := r.manager.IDOf(echo.ID)
		probe, ok := r.manager.Answer(id, held, arrived, now)
		if !ok {
			continue
		}
		if r.host.Budget.Answered(probe.Size); held > path.MaxAckDelay {
			r.manager.Held = now
		}
		r.inbound.Bound(probe.Path.RTT.Latest, now)
		r.paths.Answered(probe.Path.Route, now)
		r.mtu.answered(&probe)
		if probe.Proof && !probe.Long { // so many at one instant would outweigh the trains
			continue
		}
		probe.Path.Delay.Sample(mono.Time(echo.Arrived).Sub(probe.Left), now)
		if r.scheduler != nil {
			r.scheduler.Arrived(&probe, id, mono.Time(echo.Arrived))
			r.survey.news = true
		}
	}
	r.late, r.lateAt = max(r.base().RTT.Latest, min(2*(r.inbound.Latest-r.inbound.Base()), path.MaxQueue)), now
}
