package lighthouse

import (
	"container/list"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
)

const (
	// hintLifetime outlasts a handshake's retries and a peer's restart.
	hintLifetime = time.Minute
	// maxLooseHints bounds the hints about hosts with no tunnel. The oldest makes way.
	maxLooseHints = 16384
	// maxReports bounds the lighthouses remembered for one host, across reloads.
	maxReports = 16
	// maxBarred bounds the addresses barred for one host. The oldest makes way.
	maxBarred = 16
)

// hint is what is known of one overlay address at second hand, or from the past.
type hint struct {
	host    netip.Addr
	reports []report
	barred  []netip.AddrPort
	expires mono.Time
	loose   *list.Element // nil while a tunnel to the host pins the hint
}

// report is one source's latest word: a lighthouse's, or the host's own.
type report struct {
	source netip.Addr
	addrs  []netip.AddrPort
	relays []netip.Addr
}

// set replaces source's report, and keeps the slices.
func (h *hint) set(source netip.Addr, addrs []netip.AddrPort, relays []netip.Addr) {
	h.reports = slices.DeleteFunc(h.reports, func(r report) bool { return r.source == source })
	h.reports = appendBounded(h.reports, report{source, addrs, relays}, maxReports)
}

func appendBounded[T any](s []T, v T, limit int) []T {
	if len(s) == limit {
		s = slices.Delete(s, 0, 1)
	}
	return append(s, v)
}

type hintTable struct {
	byHost    map[netip.Addr]*hint
	loose     list.List // of *hint, first to expire in front
	overflows *bound.Counts
}

func (ht *hintTable) touch(now mono.Time, host netip.Addr) *hint {
	h := ht.byHost[host]
	if h == nil {
		h = &hint{host: host}
		ht.byHost[host] = h
	}
	ht.pin(host)
	if ht.overflows.Full(bound.AddressHints, ht.loose.Len(), maxLooseHints) {
		ht.dropOldest()
	}
	h.expires, h.loose = now.Add(hintLifetime), ht.loose.PushBack(h)
	return h
}

// pin keeps host's hint, if it has one, until it is next touched.
func (ht *hintTable) pin(host netip.Addr) {
	if h := ht.byHost[host]; h != nil && h.loose != nil {
		ht.loose.Remove(h.loose)
		h.loose = nil
	}
}

func (ht *hintTable) deadline() mono.Time {
	if oldest := ht.loose.Front(); oldest != nil {
		return oldest.Value.(*hint).expires
	}
	return mono.Never
}

func (ht *hintTable) expire(now mono.Time) {
	for ht.deadline() <= now {
		ht.dropOldest()
	}
}

func (ht *hintTable) dropOldest() {
	delete(ht.byHost, ht.loose.Remove(ht.loose.Front()).(*hint).host)
}
