package bench

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/farm"
)

// Case is one row of the benchmark: a network, a config and a workload.
type Case struct {
	Name, About string

	duration  time.Duration
	warmUp    time.Duration // the part of duration that the figures leave out
	lab       lab.Options
	hosts     []lab.HostOptions    // in place of lab.Hosts
	limit     lab.Rate             // a cap that the daemons keep to
	stolen    float64              // the share of each CPU that is taken away
	path      func(i int) lab.Path // in place of lab.Path
	settings  lab.Settings
	lanes     int        // if not the default of 8
	cores     int        // for each daemon; 0 is all
	apart     bool       // those cores also take the host's receive softirq, and the rest of the lab keeps off them
	loops     int        // busy loops on each of those cores
	quota     float64    // of CPU for each daemon, in cores; 0 is none
	oldPeer   string     // the Nebula release that the receiver runs, if any
	untuned   bool       // no Nebula is tuned
	strangers bool       // the workload starts with no tunnel, not an idle one
	role      role       // that roleHost plays, if any
	roleHost  int        // if not the first, it is the last, and takes no transfers
	pulled    bool       // receivers open the connections, one after another
	starved   bool       // with server, all its clients share as many cores as it has
	server    bool       // only the first host is apart, and its clients share the other cores with the lab
	farm      *farm.Farm // if any, which says who runs Nebula and who meets whom
	workload  workload

	yardstick  *yardstick
	prepare    func(context.Context, *trial) error       // runs before the daemons start
	draw       func(c *Case, seed uint64) (about string) // completes the case for a seed
	noIdeal    bool                                      // no placement of flows, made once, is the best
	byNameOnly bool                                      // too slow for "all"
}

// Departures lists how the case's hosts differ from the defaults of the kernel and of Laneway, and CUBIC.
func (c Case) Departures() (list []string) {
	if c.lab.LongSuperPackets {
		list = append(list, "tcp_min_tso_segs of 32")
	}
	if c.lab.LargeBuffers {
		list = append(list, "tcp_wmem up to 64 MiB and tcp_rmem up to 128 MiB")
	}
	if c.lab.Congestion != "" && c.lab.Congestion != "cubic" {
		list = append(list, "TCP uses "+c.lab.Congestion)
	}
	if c.lanes > 0 {
		list = append(list, fmt.Sprint("lanes.count is ", c.lanes))
	}
	return list
}

const (
	pathRate = 2.5 * lab.Gbit
	ms       = time.Millisecond
)

// Cases returns every case, in the order of the table.
func Cases() []Case {
	const long, short = 10 * time.Second, 5 * time.Second
	shaped := lab.Options{Path: lab.Path{Rate: pathRate}}
	shapedWith := func(p lab.Path) lab.Options {
		p.Rate = pathRate
		return lab.Options{Path: p}
	}
	// skew spreads 8 paths' delays evenly up to most.
	skew := func(i int, most time.Duration) time.Duration { return most * time.Duration(i) / 7 }
	eight := bulk(8)

	return slices.Concat([]Case{
		{Name: "main", About: "8 CUBIC transfers, 8 paths of 2.5 Gbit/s, starting from idle", duration: long, lab: shaped, workload: eight},
		{Name: "main-bbr", About: "main, with BBR", duration: long, lab: lab.Options{Path: shaped.Path, Congestion: "bbr"}, workload: eight},
		{Name: "main-deep", About: "main, with queues of 50 ms", duration: long, lab: shapedWith(lab.Path{Queue: 50 * ms}), workload: eight},
		{Name: "main-policer", About: "main, with policers and no queue", duration: long, lab: shapedWith(lab.Path{Policer: true}), workload: eight},
		{Name: "main-loss", About: "main, with 0.1% loss", duration: long, lab: shapedWith(lab.Path{Loss: 0.001}), workload: eight},
		{Name: "both-ways", About: "main, in both directions at once", duration: long, lab: shaped, workload: transfers{out: 8, in: 8}.run},
		{Name: "fabric100", About: "16 transfers, 8 paths of 12.5 Gbit/s", duration: long, lab: lab.Options{Path: lab.Path{Rate: 12.5 * lab.Gbit}}, workload: bulk(16)},
		{Name: "paths4", About: "8 transfers, 4 paths of 2.5 Gbit/s", duration: long, lab: lab.Options{Paths: 4, Path: shaped.Path}, workload: eight},
		{
			Name: "paths16", About: "16 transfers, 16 lanes, 16 paths of 2.5 Gbit/s", duration: long,
			lab: lab.Options{Paths: 16, Path: shaped.Path}, lanes: 16, workload: bulk(16),
		},
		{
			Name: "unequal", About: "8 transfers, two paths each of 1, 2, 3 and 4 Gbit/s", duration: long, workload: eight,
			path: func(i int) lab.Path { return lab.Path{Rate: lab.Rate(1+i/2) * lab.Gbit} },
		},
		{
			Name: "skew", About: "main, with round trips of 0 to 40 ms, and queues to match", duration: long, workload: eight,
			lab: lab.Options{LargeBuffers: true},
			path: func(i int) lab.Path {
				return lab.Path{Rate: pathRate, Delay: skew(i, 20*ms), Queue: max(5*ms, skew(i, 40*ms))}
			},
		},
		{
			Name: "cold", About: "from no tunnel to 80% of the paths' rate, round trip 5 ms", duration: 2 * time.Second,
			lab: shapedWith(lab.Path{Delay: 2500 * time.Microsecond}), strangers: true, workload: fromRest,
		},
		{Name: "flow-cap", About: "8 transfers, each 5-tuple capped at 2.5 Gbit/s", duration: long, lab: lab.Options{FlowCap: pathRate}, workload: eight},
		{Name: "zipf", About: "16 hosts pull heavy-tailed files from one, over main's paths", duration: long, lab: lab.Options{Hosts: 17, Path: shaped.Path}, noIdeal: true, workload: zipf},
		{Name: "path-death", About: "main; the busiest path dies at 2 s; goodput from 3 s later", duration: 8 * time.Second, lab: shaped, noIdeal: true, workload: pathDeath(8)},

		{Name: "unshaped8", About: "8 transfers, unshaped", duration: short, workload: eight},
		{Name: "unshaped32", About: "32 transfers, unshaped", duration: short, workload: bulk(32)},
		{Name: "split8", About: "unshaped8, with super-packets split on the wire and rejoined by GRO", duration: short, lab: lab.Options{Split: true}, workload: eight},
		{Name: "single", About: "1 transfer, unshaped", duration: short, workload: bulk(1)},
		{Name: "single-tuned", About: "single, on hosts tuned for it", duration: short, lab: lab.Options{LargeBuffers: true}, workload: bulk(1)},
		{Name: "udp64", About: "64-byte UDP, 16 flows, one datagram at a time, as fast as they can be sent", duration: short, workload: datagrams{flows: 16, size: 64}.run},
		{Name: "udp64-gso", About: "udp64, offered as super-packets at 16 Mpps", duration: short, workload: datagrams{flows: 16, size: 64, rate: 16e6, joined: true}.run},
		{Name: "rpc-idle", About: "64-byte requests and replies on main's paths, idle", duration: short, lab: shaped, workload: idleCalls},
		{Name: "rpc-bulk", About: "the same beside 4 transfers, which leave some paths free", duration: short, warmUp: time.Second, lab: shaped, workload: withCalls(4)},
		{Name: "rpc-full", About: "the same beside 8 transfers", duration: short, warmUp: time.Second, lab: shaped, workload: withCalls(8)},

		{Name: "flows1000", About: "1,000 transfers, unshaped", duration: short, workload: bulk(1000)},
		{Name: "flows1000-tuned", About: "flows1000, on hosts tuned as doctor advises", duration: short, lab: lab.Options{LongSuperPackets: true}, workload: bulk(1000)},
		{Name: "mtu1300", About: "unshaped8, TUN MTU 1300", duration: short, settings: lab.Settings{"tun.mtu": 1300}, workload: eight},
		{Name: "mtu8800", About: "unshaped8, TUN MTU 8800 on a 9000-byte network", duration: short, lab: lab.Options{MTU: 9000}, settings: lab.Settings{"tun.mtu": 8800}, workload: eight},
		{Name: "chacha", About: "unshaped8, ChaChaPoly", duration: short, settings: lab.Settings{"cipher": "chachapoly"}, workload: eight},
		{Name: "ipv6", About: "unshaped8, IPv6 inside and outside", duration: short, lab: lab.Options{IPv6: true}, workload: eight},
		{Name: "cores2", About: "unshaped8, each daemon held to 2 cores", duration: short, cores: 2, workload: eight},
		{Name: "two-core", About: "main, on hosts that have 2 cores for the daemon and their receive softirq", duration: long, lab: shaped, cores: 2, apart: true, workload: eight},
		{
			Name: "two-core-split", About: "two-core, with super-packets split on the wire", duration: long,
			lab: lab.Options{Path: shaped.Path, Split: true}, cores: 2, apart: true, workload: eight,
		},
		{
			Name: "two-core-ipv6", About: "two-core, IPv6 inside and outside", duration: long,
			lab: lab.Options{Path: shaped.Path, IPv6: true}, cores: 2, apart: true, workload: eight,
		},
		{Name: "busy-cores", About: "unshaped8, each daemon on 4 cores that each run two busy loops", duration: short, cores: 4, apart: true, loops: 2, workload: eight},
		{Name: "quota", About: "single, each daemon under a CPU quota of one core", duration: short, quota: 1, workload: bulk(1)},
		{
			Name: "window", About: "8 transfers that their send buffers limit, on main's paths with a round trip of 16 ms", duration: short, warmUp: time.Second,
			lab: shapedWith(lab.Path{Delay: 8 * ms, Queue: 20 * ms}), workload: eight,
		},
		{Name: "stock-peer", About: "unshaped8, to a tuned Nebula", duration: short, oldPeer: binaries.Latest, workload: eight},
		floodCase("untuned-peer", binaries.Latest, 8, "cubic", 0),
		{Name: "rules200", About: "unshaped8, behind 200 firewall rules", duration: short, settings: manyRules(200), workload: eight},

		{
			Name: "skew-2mpps", About: "64-byte UDP, 16 flows, 2 Mpps, one-way delays of 0 to 40 ms, with every path needed",
			duration: long, path: skewPath, workload: skewed,
		},
		{
			Name: "skew-moves", About: "the same with no cap on the paths, so that lanes move to quicker ones by choice",
			duration: short, path: spread(lab.Path{}, 0, 40*ms), workload: skewed,
		},
		{Name: "stall", About: "longest stall when main's busiest path dies; one trial a seed", duration: 3 * time.Second, lab: shaped, noIdeal: true, workload: stall(busiestPath(lab.Both))},
		{Name: "stall-one-way", About: "stall, with only the data's direction dead", duration: 3 * time.Second, lab: shaped, noIdeal: true, workload: stall(busiestPath(lab.Forward))},
	}, fabricCases(), congestionCases(), farmCases(), linkCases(), roleCases(), natCases())
}

// grids returns the families of cases that "all" leaves out.
func grids() []Case {
	return slices.Concat(floodCases(), linkGrid(), sharingGrid(), connectionGrid(), busyGrid())
}

// Select returns the named cases. The name "all" stands for every one,
// and a pattern such as flood/*/8/bbr/* or nics/both/*/6 picks all that match.
func Select(names []string) ([]Case, error) {
	all := Cases()
	var chosen []Case
	for _, name := range names {
		if i := slices.IndexFunc(all, func(c Case) bool { return c.Name == name }); i >= 0 {
			chosen = append(chosen, all[i])
		} else if name == "all" {
			chosen = append(chosen, slices.DeleteFunc(Cases(), func(c Case) bool { return c.byNameOnly })...)
		} else if terms, ok := strings.CutPrefix(name, customPrefix); ok {
			c, err := customCase(terms)
			if err != nil {
				return nil, fmt.Errorf("case %q: %w", name, err)
			}
			chosen = append(chosen, c)
		} else if cells := matching(slices.Concat(all, grids()), name); len(cells) > 0 {
			chosen = append(chosen, cells...)
		} else {
			var known []string
			for _, c := range all {
				known = append(known, c.Name)
			}
			return nil, fmt.Errorf("no case named %q; there are: all, %s, and the families that --help lists", name, strings.Join(known, ", "))
		}
	}
	return chosen, nil
}

func matching(cases []Case, pattern string) []Case {
	return slices.DeleteFunc(cases, func(c Case) bool {
		matched, _ := path.Match(pattern, c.Name) // a malformed pattern matches nothing
		return !matched
	})
}

// manyRules admits everything by the last of n rules.
func manyRules(n int) lab.Settings {
	var rules []map[string]string
	for i := range n - 1 {
		rules = append(rules, map[string]string{"port": "any", "proto": "tcp", "group": fmt.Sprint("group", i)})
	}
	rules = append(rules, map[string]string{"port": "any", "proto": "any", "cidr": lab.OverlayNet.String()})
	return lab.Settings{"firewall.inbound": rules, "firewall.outbound": rules}
}
