package firewall

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
)

// benchRig has the given number of inbound rules, of which only the last
// matches web, and lets everything out.
func benchRig(b *testing.B, rules int) *rig {
	var list strings.Builder
	for i := range rules - 1 {
		fmt.Fprintf(&list, "{proto: tcp, port: %d, group: team%d}, ", 1000+i, i)
	}
	return newRig(b, plainHost, outboundOnly+", inbound: ["+list.String()+"{proto: tcp, port: 80, group: prod}]")
}

func BenchmarkCheck(b *testing.B) {
	for _, rules := range []int{1, 200} {
		for name, port := range map[string]string{"known": "80", "denied": "81"} {
			b.Run(fmt.Sprintf("%s/rules=%d", name, rules), func(b *testing.B) {
				r, info := benchRig(b, rules), build(b, "tcp 10.0.0.2:999 10.0.0.1:"+port)
				for b.Loop() {
					r.Check(Inbound, info, web, r.now)
				}
			})
		}
	}
}

func BenchmarkKnownFlows(b *testing.B) {
	for _, flows := range []int{1 << 10, 1 << 18} {
		b.Run(fmt.Sprint(flows), func(b *testing.B) {
			r, info := benchRig(b, 1), build(b, "tcp 10.0.0.1:1 10.0.0.2:2")
			r.open(web, info, 0, flows, false)
			for n := 0; b.Loop(); n++ {
				r.Check(Outbound, renumber(info, n&(flows-1)), web, r.now)
			}
		})
	}
}

func BenchmarkNewFlowsInFullTable(b *testing.B) {
	r, info := benchRig(b, 1), build(b, "tcp 10.0.0.1:1 10.0.0.2:2")
	r.open(web, info, 0, 2*MaxFlows, false)
	for n := 2 * MaxFlows; b.Loop(); n++ {
		r.Check(Outbound, renumber(info, n), web, r.now)
	}
}

// BenchmarkThreads gives the time per packet over all threads together.
func BenchmarkThreads(b *testing.B) {
	for name, step := range map[string]int64{"one flow": 0, "a flow each": 1} {
		b.Run(name, func(b *testing.B) {
			r := benchRig(b, 1)
			var next atomic.Int64
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				info := *renumber(build(b, "tcp 10.0.0.1:1 10.0.0.2:2"), int(next.Add(step)))
				for pb.Next() {
					r.Check(Outbound, &info, web, r.now)
				}
			})
		})
	}
}
