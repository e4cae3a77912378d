package route

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
)

// A gateway whose LAN is down still has a sound tunnel. So it tells its peers, for as long as that lasts, and those that have
// another gateway use that. See journal/bugs/gateway-without-its-lan.md.

const (
	// NoticeGap is the longest that a gateway waits to say it again.
	NoticeGap = 5 * time.Second
	// noticeLife lets two notices in a row be lost.
	noticeLife = 3*NoticeGap + time.Second
	// lossPatience is how long a connection waits for its gateway's LAN. A move resets it, if the gateways masquerade.
	lossPatience = 10 * time.Second
)

// Losses has what gateways have lately said of their LANs. The zero value is empty. It has one owner.
type Losses struct{ of map[netip.Addr]loss }

type loss struct {
	networks     []netip.Prefix // never empty
	since, heard mono.Time
	// lasting says that lossPatience has passed.
	lasting bool
}

// Hear takes a gateway's whole list, and reports whether that is news.
func (l *Losses) Hear(gateway netip.Addr, networks []netip.Prefix, now mono.Time) (changed bool) {
	known := l.of[gateway]
	if changed = !slices.Equal(known.networks, networks); changed {
		known = loss{networks: networks, since: now}
	}
	known.heard = now
	if l.of == nil {
		l.of = map[netip.Addr]loss{}
	}
	if l.of[gateway] = known; len(networks) == 0 {
		delete(l.of, gateway)
	}
	return changed
}

// Age reports whether some loss has been forgotten, or has come to be lasting.
func (l *Losses) Age(now mono.Time) (changed bool) {
	for gateway, known := range l.of {
		switch {
		case now.Sub(known.heard) > noticeLife:
			delete(l.of, gateway)
			changed = true
		case !known.lasting && now.Sub(known.since) >= lossPatience:
			known.lasting, changed = true, true
			l.of[gateway] = known
		}
	}
	return changed
}

// Describe has a line for each gateway.
func (l *Losses) Describe() (lines []string) {
	for _, gateway := range slices.SortedFunc(maps.Keys(l.of), netip.Addr.Compare) {
		lines = append(lines, fmt.Sprintf("gateway %s has lost its link to %v", gateway, l.of[gateway].networks))
	}
	return lines
}

// Avoid has t pass over gateways that have lost a flow's network. It must come before t is shared.
func (t *Table) Avoid(l *Losses) { t.losses = maps.Clone(l.of) }

// avoidLosses puts the first gateway that still reaches dst in via's place, if there is one.
// A gateway stays among the others, and so keeps its connections, until its loss is lasting.
func (t *Table) avoidLosses(dst, via netip.Addr, others []netip.Addr) (netip.Addr, []netip.Addr) {
	hasLost := func(gateway netip.Addr) bool {
		return slices.ContainsFunc(t.losses[gateway].networks, func(n netip.Prefix) bool { return n.Contains(dst) })
	}
	if !hasLost(via) && !slices.ContainsFunc(others, hasLost) {
		return via, others
	}
	var sound, awaited []netip.Addr
	for _, gateway := range append([]netip.Addr{via}, others...) {
		if !hasLost(gateway) {
			sound = append(sound, gateway)
		} else if !t.losses[gateway].lasting {
			awaited = append(awaited, gateway)
		}
	}
	if len(sound) == 0 {
		return via, others
	}
	return sound[0], append(sound[1:], awaited...)
}
