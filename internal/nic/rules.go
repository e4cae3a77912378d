package nic

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/nldump"
	"laneway/internal/uplink"
)

// ListRules sums up the routing rules for some ports, of which the first is the listen port.
func ListRules(ports []uint16) (rules uplink.Rules, err error) {
	list, err := nldump.Whole(func() ([]netlink.Rule, error) { return netlink.RuleList(netlink.FAMILY_ALL) })
	rules.PoolPorts = toldApart(ports, list)
	if pool := ports[1:]; len(pool) > 0 {
		rules.PoolEnds = []uint16{slices.Min(pool), slices.Max(pool)}
	}
	for _, r := range list {
		if r.Mark != 0 && len(rules.Marks) < uplink.MaxMarks && !slices.Contains(rules.Marks, r.Mark) {
			rules.Marks = append(rules.Marks, r.Mark)
		}
	}
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) { // a kernel with no policy routing
		return rules, fmt.Errorf("list the routing rules: %w", err)
	}
	rules.AnyPort = !slices.ContainsFunc(list, func(r netlink.Rule) bool { return r.Dport != nil })
	rules.AnySource = !slices.ContainsFunc(list, func(r netlink.Rule) bool { return r.Src != nil })
	if rules.Refusals, err = listRefusals(); err != nil {
		return rules, fmt.Errorf("list the IPv6 routes that refuse: %w", err)
	}
	if slices.ContainsFunc(list, func(r netlink.Rule) bool { return r.Src != nil && r.Src.IP.To4() != nil }) {
		if rules.Hidden, err = listHidden(); err != nil {
			return rules, fmt.Errorf("list the IPv4 routes: %w", err)
		}
	}
	return rules, nil
}

// toldApart returns each port after the first that matches other rules than all those before it.
func toldApart(ports []uint16, list []netlink.Rule) (apart []uint16) {
	list = slices.DeleteFunc(slices.Clone(list), func(r netlink.Rule) bool { return r.Sport == nil })
	for _, port := range ports[1:] {
		alike := func(other uint16) bool {
			return !slices.ContainsFunc(list, func(r netlink.Rule) bool { return covers(r.Sport, port) != covers(r.Sport, other) })
		}
		if !alike(ports[0]) && !slices.ContainsFunc(apart, alike) {
			apart = append(apart, port)
		}
	}
	return apart
}

func covers(r *netlink.RulePortRange, port uint16) bool { return r.Start <= port && port <= r.End }
