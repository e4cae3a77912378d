package chaos

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// With lanes.early_ack the daemons answer for TCP between Laneway hosts, and send its bytes again. Such connections are judged by their bytes alone.

// answered reports whether that is so for a pair. Hosts in user space are left alone.
func (r *Record) answered(p Pair) bool {
	return r.EarlyAck && r.lanewayEnds(p) == 2 && !r.userspace(p.From) && !r.userspace(p.To)
}

// forgetAnswered takes their packets out of the record.
func (r *Record) forgetAnswered(names map[netip.Addr]string) {
	r.Ledger.Entries = slices.DeleteFunc(r.Ledger.Entries, func(e Entry) bool {
		return e.Proto == unix.IPPROTO_TCP && r.answered(Pair{names[e.Src.Addr()], names[e.Dst.Addr()]})
	})
	r.Segments = slices.DeleteFunc(r.Segments, func(s Segments) bool { return r.answered(s.Pair) })
}

// resetByCrash reports whether a transfer was reset, with no wrong byte, and its sender's daemon was killed while it ran.
// One that ended cleanly never counts, nor one that outlived the crash.
func (r *Record) resetByCrash(t *Transfer) bool {
	text := strings.ToLower(t.Error)
	reset := strings.Contains(text, unix.ECONNRESET.Error()) || strings.Contains(text, unix.EPIPE.Error()) // which a writer gets once the other has been reported
	return r.answered(t.Pair) && reset && !t.Corrupt && slices.ContainsFunc(r.Faults, func(f Fault) bool {
		return f.Kind == Kill && f.Host == t.From && t.At < f.At && t.At+t.Elapsed > f.At && t.At+t.Elapsed < f.end()+aftermath
	})
}

func (r *Record) noteResets(v *Verdict) {
	resets := 0
	for i := range r.Transfers {
		if r.resetByCrash(&r.Transfers[i]) {
			resets++
		}
	}
	if r.EarlyAck {
		v.Notes = append(v.Notes, fmt.Sprintf("with lanes.early_ack, crashes of their senders' daemons reset %d of %d transfers", resets, len(r.Transfers)))
	}
}
