package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestTrafficOutlivesWhatAMiddleboxDoesToECN(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rule, fault string
		// late makes the middlebox appear in the middle of the transfers.
		late bool
	}{
		"marks everything":  {"ip ecn set ce", "marked", false},
		"starts to mark":    {"ip ecn != not-ect ip ecn set ce", "marked", true},
		"bleaches":          {"ip ecn set not-ect", "bleached", false},
		"remarks":           {"ip ecn set ect1", "remarked", false},
		"drops ECT":         {"ip ecn != not-ect drop", "unconfirmed", false},
		"starts to drop it": {"ip ecn != not-ect drop", "unconfirmed", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, a, b := newPair(t, lab.Options{Plain: true, Path: lab.Path{Delay: 5 * time.Millisecond}}, ours, ours)
			check(t, a.Host.Sysctl("net.ipv4.tcp_ecn=1"))
			plant := func() {
				for _, n := range []node{a, b} {
					check(t, n.shell(`nft 'add table ip box; add chain ip box in { type filter hook prerouting priority -300; }; add rule ip box in iifname "eth0" `+c.rule+`'`))
				}
			}
			if !c.late {
				plant()
			}
			a.reach(b, patience)
			const rate = 8e6 // of each
			running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 2, Congestion: "cubic", Rate: rate}, traffic.UDPOptions{})
			if c.late {
				a.awaitLanes(b)
				plant()
			}
			eventually(t, patience, func() error {
				p := a.peer(b)
				busy := slices.DeleteFunc(append(p.Lanes, p.Base), func(l api.Lane) bool { return l.TxRate < rate/4 })
				if p.TxRate < rate*3/2 || slices.ContainsFunc(busy, func(l api.Lane) bool { return l.ECNFault != c.fault }) {
					return fmt.Errorf("%.0f bit/s go on %+v", p.TxRate, busy)
				}
				return nil
			})
			wantOutput(t, a.command(0, "status", "host1"), "^  ECN +off on lane .*: the path")
			running.finish()
		})
	}
}
