package lanes

import "laneway/internal/mono"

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
	*common
	debt int64
	// counted is the bytes sent that this allows for.
	counted uint64
}

// settle pays in the share of what has been sent since the last call, and returns whether the link may now probe.
func (p *purse) settle(now mono.Time) (inCredit bool) {
	all, sent := &p.host.treasury, p.peer.tunnel.Activity().TxBytes
	earned := int64(sent-p.counted) / searchShare
	p.debt, p.counted = max(-linkSavings, p.debt-earned), sent
	all.level += earned
	all.fill(hostIncome, hostCredit, now)
	return p.debt <= linkCredit && (all.level >= 0 || p.debt == -linkSavings)
}

// probe starts a survey, and charges it to that share.
func (p *purse) probe(s *survey, now mono.Time) {
	cost := int64(len(s.targets) * s.waves * probeOverhead)
	p.debt += cost
	p.host.treasury.level -= cost
	p.surveys.start(s, now)
}
