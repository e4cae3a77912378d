package chaos

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Ledger is what hosts' kernels sent into their tunnels, less what daemons delivered. What was
// both sent and delivered cancels, so a positive balance was lost and a negative one was made up
// or doubled. The ledgers of several machines add up to that of the fleet.
type Ledger struct {
	Delivered uint64 `json:"delivered"`
	// Missed is set if the recorder fell behind, and so cannot vouch for the run.
	Missed  bool    `json:"missed,omitempty"`
	Entries []Entry `json:"entries"`
}

// Entry is a balance of the packets with one header and sequence number. For TCP data it is the
// step in the balance of bytes at that number, so that a range takes two entries however it was cut.
type Entry struct {
	Place
	Balance int64         `json:"balance"`
	At      time.Duration `json:"at_ns"` // of the last change
}

// Place is a header at a sequence number.
type Place struct {
	Header
	Seq uint32 `json:"seq,omitempty"`
}

// balances is a Ledger's entries while they change.
type balances map[Place]Entry

func (b balances) add(e Entry) {
	old := b[e.Place]
	if e.Balance, e.At = e.Balance+old.Balance, max(e.At, old.At); e.Balance == 0 {
		delete(b, e.Place)
	} else {
		b[e.Place] = e
	}
}

// enter books a packet: with a sign of 1 if it was sent, and -1 if it was delivered.
func (b balances) enter(p *inner, sign int64, at time.Duration) {
	if !p.Data {
		// Datagrams may be delivered joined, so they count by their bytes. Their own flow checks the contents.
		b.add(Entry{Place{p.Header, p.seq}, sign * int64(max(p.length, 1)), at})
		return
	}
	end := p.seq + p.length
	b.add(Entry{Place{p.Header, p.seq}, sign, at})
	b.add(Entry{Place{p.Header, end}, -sign, at})
	if end < p.seq {
		b.add(Entry{Place{p.Header, 0}, sign, at})
	}
}

// Add joins another machine's ledger to l.
func (l *Ledger) Add(other Ledger) {
	l.Delivered, l.Missed, l.Entries = l.Delivered+other.Delivered, l.Missed || other.Missed, append(l.Entries, other.Entries...)
}

// byHeader returns the summed entries of each header, in order of sequence number.
func (l *Ledger) byHeader() map[Header][]Entry {
	sum, groups := balances{}, map[Header][]Entry{}
	for _, e := range l.Entries {
		sum.add(e)
	}
	for _, e := range slices.SortedFunc(maps.Values(sum), func(a, b Entry) int { return cmp.Compare(a.Seq, b.Seq) }) {
		groups[e.Header] = append(groups[e.Header], e)
	}
	return groups
}

// overdrawn returns those of one header's entries at which more was delivered than sent.
func overdrawn(entries []Entry) (found []Entry) {
	var balance int64
	for _, e := range entries {
		if !e.Data {
			balance = 0
		}
		if balance += e.Balance; balance < 0 {
			found = append(found, e)
		}
	}
	return found
}

// forgetLosses drops the entries that no verdict needs, once the ledger is the whole fleet's.
// Those of UDP are few, and stay to show when a silent flow last entered the tunnel.
func (l *Ledger) forgetLosses() {
	var kept []Entry
	for h, entries := range l.byHeader() {
		if h.Proto == unix.IPPROTO_UDP || len(overdrawn(entries)) > 0 {
			kept = append(kept, entries...)
		}
	}
	l.Entries = kept
}

func (l *Ledger) transparent() Verdict {
	v := Verdict{Promise: "Every packet that is delivered was sent", Unit: "packets", Checked: l.Delivered}
	if l.Missed {
		v.violate("the recorder fell behind, and missed some packets")
		return v
	}
	var found []Entry
	for _, entries := range l.byHeader() {
		found = append(found, overdrawn(entries)...)
	}
	slices.SortFunc(found, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Seq, b.Seq)) })
	for _, e := range found {
		v.Violations = append(v.Violations, fmt.Sprintf("%v was made up or doubled at %v, with sequence number %d", e.Header, round(e.At), e.Seq))
	}
	return v
}
