package candidates

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

const (
	// runGap is the longest pause in a run of data. It lets a datagram a second be late.
	runGap = 1300 * time.Millisecond
	// A peer that has been heard within minSilence has a way to us, and can say by itself what it lacks.
	minSilence = 250 * time.Millisecond
	// A lighthouse's notices count once in noticeGap.
	noticeGap = time.Second
	// A silent sender is shown our address each showGap, or once in showRatio of its silence if that is longer.
	showGap   = time.Second
	showRatio = 120
	// Each query costs the sender a search, so there are only maxQueries.
	maxQueries = 3
)

// Listener decides when a receiver must look for its sender. A sender can take only the paths that the receiver's NAT or firewall
// has open, which for light traffic is one. When that dies, the sender cannot say so, and only the receiver's own search opens others.
// Two signs start one: a run of data stops, or a lighthouse says that the peer seeks this host.
type Listener struct {
	// Sought is when a lighthouse last said so, Probed when a sign last led to a probe with no data outstanding,
	// and Requested when a message last left that needs an answer.
	Sought, Probed, Requested mono.Time

	// The peer's latest run of data lasted from first to last, and was found to have stopped at missed.
	first, last, missed mono.Time
	shown               mono.Time
	queries             path.Backoff
}

// Heard takes the time of the peer's latest data.
func (l *Listener) Heard(data mono.Time) {
	if data <= l.last {
		return
	}
	if l.first == 0 || data.Sub(l.last) > runGap {
		l.first = data
	}
	l.last = data
}

// Stopped reports, once, that a run which has lasted has ended in silence. Otherwise it returns when to ask again. This host reads late by lag.
func (l *Listener) Stopped(act plane.Activity, lag time.Duration, now mono.Time) (stopped bool, due mono.Time) {
	if l.first == 0 || l.last.Sub(l.first) < runGap {
		return false, mono.Never
	}
	if due := l.last.Add(runGap + lag); now < due {
		return false, due
	}
	l.first, stopped = 0, now.Sub(act.Heard) >= minSilence
	if stopped {
		l.missed, l.queries = now, path.Backoff{}
	}
	return stopped, mono.Never
}

// Notice takes a lighthouse's word that the peer has asked where we are, and reports whether that is a sign.
func (l *Listener) Notice(act plane.Activity, now mono.Time) bool {
	if now.Sub(act.Heard) < minSilence || now.Sub(l.Sought) < noticeGap {
		return false
	}
	l.Sought = now
	return true
}

// Waiting reports whether nothing has come since the probe, no data has left, and no request is unanswered. The peer may only be paused or cut off.
// A host with nothing to send would not dial it again, so its silence must not end the tunnel, which may be its only way to us.
func (l *Listener) Waiting(act plane.Activity) bool {
	return l.Probed > max(act.Heard, act.DataSpoke) && l.Requested <= act.Heard
}

// Announcement is how the lighthouses are shown our address, which may be new.
type Announcement uint8

// The announcements.
const (
	NoAnnouncement Announcement = iota
	// Query asks for the silent sender, so that they have it open its NAT to us.
	Query
	// Update tells no peer.
	Update
)

// Announce returns what is due. Only the end of a run is a reason: if being sought were one, two idle hosts would seek each other for ever.
func (l *Listener) Announce(act plane.Activity, now mono.Time) Announcement {
	switch {
	case l.missed <= act.Heard:
		return NoAnnouncement
	case l.queries.Tries < maxQueries && now >= l.queries.At:
		l.queries.Fail(nil, showGap, time.Hour, now)
		return Query
	}
	return Update
}

// Show reports whether the silent sender is to be shown our address now, and returns when it next is.
func (l *Listener) Show(now mono.Time) (show bool, due mono.Time) {
	show = now >= l.showDue()
	if show {
		l.shown = now
	}
	return show, l.showDue()
}

func (l *Listener) showDue() mono.Time {
	last := max(l.Probed, l.shown)
	return last.Add(max(showGap, last.Sub(l.Probed)/showRatio))
}
