package authority

import (
	"math/bits"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
)

// countPause is how long the groups are not counted again, for each host that the last count had to read.
const countPause = time.Millisecond

// headcount is how many hosts each group had when the database was at head.
type headcount struct {
	groups map[string]int
	head   int64
	next   time.Time
}

// sharing returns a policy's Sharing. The caller holds a.stepping.
func (a *authority) sharing(tx *store.Tx, rules *policy.Rules) (s policy.Sharing, err error) {
	if len(rules.Trunks) == 0 {
		a.headcount = headcount{}
		return s, nil
	}
	if c := &a.headcount; c.groups == nil || c.head != tx.Head() && !time.Now().Before(c.next) {
		groups, read, err := tx.CountByGroup()
		if err != nil {
			return s, err
		}
		*c = headcount{groups, tx.Head(), time.Now().Add(time.Duration(read) * countPause)}
	}
	s.Hosts = map[string]int{}
	for _, c := range rules.Trunks {
		s.Hosts[c.From] = roundUp(a.headcount.groups[c.From])
	}
	s.Dealers, err = tx.Dealers()
	return s, err
}

// roundUp adds under 2%, so that not each join to a large group calls for a new policy.
func roundUp(hosts int) int {
	step := 1 << max(0, bits.Len(uint(hosts))-7)
	return (hosts + step - 1) / step * step
}
