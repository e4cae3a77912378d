package nic

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/uplink"
)

// ListRules sums up the routing rules. If a change interrupts the listing, it returns what it has, and an error too.
func ListRules() (rules uplink.Rules, err error) {
	list, err := netlink.RuleList(netlink.FAMILY_ALL)
	for _, r := range list {
		rules.SourcePort = rules.SourcePort || r.Sport != nil
		if r.Family == unix.AF_INET && r.Mark != 0 && len(rules.Marks) < uplink.MaxMarks && !slices.Contains(rules.Marks, r.Mark) {
			rules.Marks = append(rules.Marks, r.Mark)
		}
	}
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) { // a kernel with no policy routing
		return rules, fmt.Errorf("list the routing rules: %w", err)
	}
	return rules, nil
}
