package bench

import (
	"fmt"
	"time"

	"laneway/internal/lab"
)

const nicRate = 400 * lab.Mbit

func nics(rates ...lab.Rate) (h lab.HostOptions) {
	h.EqualMetrics = true
	for _, rate := range rates {
		h.Links = append(h.Links, lab.LinkOptions{Rate: rate})
	}
	return h
}

// linkCase has the hosts' links as its only limits. Each daemon is told only the other's first address.
func linkCase(name, about string, sender, receiver lab.HostOptions, w workload) Case {
	return Case{
		Name: name, About: about, duration: 8 * time.Second, warmUp: 2 * time.Second, noIdeal: true,
		lab: plain(8, 0, ms, 0), hosts: []lab.HostOptions{sender, receiver}, workload: w,
	}
}

// linkCases are the cells of linkGrid that the table has, and links that differ or fail.
func linkCases() []Case {
	two, one, eight := nics(nicRate, nicRate), lab.HostOptions{}, bulk(8)
	capped := linkCase("capped", "calls beside 16 transfers on 8 × 200 Mbit/s, judged against a rate cap of 200 Mbit/s, which --set must give", one, one, withCalls(16))
	capped.limit, capped.lab.Path.Rate = 200*lab.Mbit, 200*lab.Mbit
	return []Case{
		linkCase("nics-sender", "8 transfers from a host with two links of 400 Mbit/s, round trip 1 ms", two, one, eight),
		linkCase("nics-receiver", "the same, to such a host", one, two, eight),
		linkCase("nics-both", "the same, between two such hosts", two, two, eight),
		linkCase("nics-unequal", "nics-both, with links of 400 and 40 Mbit/s; the faster alone is 91% of capacity", nics(nicRate, nicRate/10), nics(nicRate, nicRate/10), eight),
		linkCase("nics-slow-first", "nics-unequal, with the slower link first", nics(nicRate/10, nicRate), nics(nicRate/10, nicRate), eight),
		linkCase("nics-few", "nics-both, with 2 transfers", two, two, bulk(2)),
		linkCase("nics-lone", "nics-slow-first, with 1 transfer", nics(nicRate/10, nicRate), nics(nicRate/10, nicRate), bulk(1)),
		linkCase("nic-one", "nics-both, with one link each", nics(nicRate), nics(nicRate), eight),
		linkCase("nic-silent", "longest stall in nics-both when the sender's first link fails silently", two, two, stall(firstLink(lab.Silent))),
		linkCase("nic-carrier", "the same when it loses its carrier", two, two, stall(firstLink(lab.NoCarrier))),
		linkCase("nic-address", "the same when it loses its addresses", two, two, stall(firstLink(lab.NoAddress))),
		capped,
	}
}

// linkGrid has every layout of two equal links, as nics/ENDS/ROUTING/FAMILY.
func linkGrid() (grid []Case) {
	layouts := []struct {
		name      string
		routing   lab.Routing
		oneSubnet bool
	}{
		{"metrics", lab.Metrics, false},
		{"metrics-one-subnet", lab.Metrics, true},
		{"rules", lab.SourceRules, false},
		{"rules-one-subnet", lab.SourceRules, true},
		{"ecmp", lab.ECMP, false},
	}
	for _, ends := range []string{"sender", "receiver", "both"} {
		for _, layout := range layouts {
			two := nics(nicRate, nicRate)
			two.Routing, two.OneSubnet = layout.routing, layout.oneSubnet
			hosts := map[string][2]lab.HostOptions{"sender": {two, {}}, "receiver": {{}, two}, "both": {two, two}}[ends]
			for _, family := range []int{4, 6} {
				c := linkCase(fmt.Sprintf("nics/%s/%s/%d", ends, layout.name, family), "8 transfers, two links of 400 Mbit/s", hosts[0], hosts[1], bulk(8))
				c.lab.IPv6 = family == 6
				grid = append(grid, c)
			}
		}
	}
	return grid
}
