package firewall

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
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

// manyRules are kinds of rule of which a fleet may generate thousands. None covers web's packet to port 80.
var manyRules = map[string]func(i int) string{
	"host":   func(i int) string { return fmt.Sprintf("port: 80, host: h%d", i) },
	"groups": func(i int) string { return fmt.Sprintf("port: any, groups: [prod, g%d]", i) },
	"cidr":   func(i int) string { return fmt.Sprintf("port: 80, cidr: 10.9.%d.%d/32", i>>8, i&255) },
	"local":  func(i int) string { return fmt.Sprintf("port: 80, host: web, local_cidr: 10.9.%d.%d/32", i>>8, i&255) },
	"ca":     func(i int) string { return fmt.Sprintf("port: 80, ca_name: ca%d", i) },
	"ranges": func(i int) string { return fmt.Sprintf("port: %d-%d, host: web", 100+3*i, 101+3*i) },
}

func refuser(tb testing.TB, rule func(int) string, rules int) func() {
	var list strings.Builder
	for i := range rules {
		fmt.Fprintf(&list, "{proto: tcp, %s}, ", rule(i))
	}
	r, info := newRig(tb, plainHost, "inbound: ["+list.String()+"]"), build(tb, "tcp 10.0.0.2:999 10.0.0.1:80")
	return func() {
		if r.Check(Inbound, info, web, r.now) != NoRule {
			tb.Fatal("the packet was not refused")
		}
	}
}

func BenchmarkRefused(b *testing.B) {
	for name, rule := range manyRules {
		for _, rules := range []int{1, 10_000} {
			b.Run(fmt.Sprintf("%s/rules=%d", name, rules), func(b *testing.B) {
				for refuse := refuser(b, rule, rules); b.Loop(); {
					refuse()
				}
			})
		}
	}
}

// The best of many short runs does not depend on the machine's load. A scan of the rules takes hundreds of times as long.
func TestRefusalCostsNoMoreAsRulesGrow(t *testing.T) {
	for name, rule := range manyRules {
		best := [2]time.Duration{time.Hour, time.Hour}
		for i, refuse := range []func(){refuser(t, rule, 1), refuser(t, rule, 10_000)} {
			for range 200 {
				began := time.Now()
				for range 20 {
					refuse()
				}
				best[i] = min(best[i], time.Since(began))
			}
		}
		if best[1] > 10*best[0] {
			t.Errorf("%s: 20 refusals take %v with one rule, and %v with 10,000", name, best[0], best[1])
		}
	}
}
