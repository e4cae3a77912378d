package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	// Searching may cost one part in searchShare of what is sent. A link may spend linkCredit ahead of that.
	searchShare = 200
	linkCredit  = 128 << 10
	// All links together may spend hostCredit ahead, and hostIncome a second. Otherwise a
	// server of small files would send each of its many clients more probes than data.
	hostCredit = 4 * linkCredit
	hostIncome = 16 << 10
	// A link that has saved linkSavings, which is about one search, needs none of the host's credit.
	linkSavings = 16 << 10
)

// purse is what a link's searches have cost beyond their share.
type purse struct {
	debt int64
	// counted is the bytes sent that this allows for.
	counted uint64
}

// treasury is the same for all links together, as of a time.
type treasury struct {
	debt int64
	at   mono.Time
}

// canProbe reports whether searching is within its share of what has been sent.
func (k *link) canProbe(now mono.Time) bool {
	p, all, sent := &k.search.purse, &k.m.treasury, k.tunnel.Activity().TxBytes
	earned := int64(sent-p.counted) / searchShare
	p.debt, p.counted = max(-linkSavings, p.debt-earned), sent
	income := int64(min(now.Sub(all.at), time.Minute).Seconds() * hostIncome)
	if all.debt = max(0, all.debt-earned-income); income > 0 {
		all.at = now
	}
	return p.debt <= linkCredit && (all.debt <= hostCredit || p.debt == -linkSavings)
}

// probe starts a survey, and charges it to that share.
func (k *link) probe(s *survey, now mono.Time) {
	cost := int64(len(s.targets) * s.waves * probeOverhead)
	k.search.purse.debt += cost
	k.m.treasury.debt += cost
	k.start(s, now)
}
