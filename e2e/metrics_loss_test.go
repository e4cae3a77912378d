package e2e

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

func withMetrics(o lab.DaemonOptions) lab.DaemonOptions {
	o.Settings = o.Settings.With(lab.Settings{"stats": map[string]string{"type": "prometheus", "listen": "0.0.0.0:9100", "path": "/metrics", "interval": "10ms"}})
	return o
}

// lostMetric scrapes the count of packets lost in one direction.
func (n node) lostMetric(direction string) uint64 {
	n.t.Helper()
	page, err := n.Host.Run(n.t.Context(), "curl", "--silent", "--noproxy", "*", fmt.Sprintf("http://%v/metrics", fwStatsAddr(n.Host)))
	check(n.t, err)
	match := regexp.MustCompile(`(?m)^laneway_group_lost_packets_total\{.*direction="` + direction + `".*\} (\d+)$`).FindStringSubmatch(page)
	if match == nil {
		n.t.Fatalf("%s has no metric of lost packets", n.Host.Name)
	}
	count, err := strconv.ParseUint(match[1], 10, 64)
	check(n.t, err)
	return count
}

func TestLostDatagramsMoveAMetric(t *testing.T) {
	t.Parallel()
	for _, sender := range []string{ours, binaries.Latest} {
		t.Run(sender, func(t *testing.T) {
			t.Parallel()
			l, n := newFleet(t, lab.Options{}, withMetrics(roomyIfNebula(t, sender)), withMetrics(software(t, ours)))
			a, b := n[0], n[1]
			a.reach(b, patience)
			counts := func(lost uint64) {
				t.Helper()
				ends := map[string]node{"rx": b}
				if sender == ours {
					ends["tx"] = a
				}
				eventually(t, patience, func() error {
					for direction, end := range ends {
						// Tests and reports share the counter of the data, so a few more may be lost with it.
						if got := end.lostMetric(direction); got < lost || got > lost+lost/10+5 {
							return fmt.Errorf("%d datagrams were lost, and %s counts %d as %s", lost, end.Host.Name, got, direction)
						}
					}
					return nil
				})
			}
			// Every tenth of the long datagrams, 103 times.
			runIn(t, b.Host.Machine, "nft add table ip loss { chain in { type filter hook input priority 0 ; iifname eth0 udp length 1200-1400 numgen inc mod 10 == 5 numgen inc mod 1000000 < 103 drop ; } ; }")
			flow := traffic.UDPOptions{Rate: 500, Sizes: []int{1200}, Duration: 3 * time.Second}
			dropped, err := traffic.UDP(t.Context(), a.v4(), b.v4(), flow)
			check(t, err)
			if dropped.Lost < 50 {
				t.Fatalf("only %d datagrams were lost", dropped.Lost)
			}
			counts(dropped.Lost)

			// The count outlives a move.
			load := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 500, Sizes: []int{1200}})
			inflict(t, l, chaos.OneWay, busiest(t, l, lab.Forward))
			time.Sleep(failoverLimit)
			load.finish()
			if got := b.lostMetric("rx"); got < dropped.Lost {
				t.Errorf("after a move the count fell from %d to %d", dropped.Lost, got)
			}
		})
	}
}

func TestARelayedNebulasDirectTestsAreNotCountedAsLost(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.addRelay(ours)
	a, b := s.addBehind(inTheOpen, "a", ours), s.addPunching(inTheOpen, "b", binaries.Latest, promptPunches.With(lab.Settings{"counters.try_promote": 10}))
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	b.reach(a, patience)
	pings, err := traffic.Ping(t.Context(), b.v4(), a.Host.Overlay, traffic.PingOptions{Count: 100, Interval: 5 * time.Millisecond, Wait: time.Second})
	check(t, err)
	var symptom error
	if lost := a.peer(b).RxLost; pings.Received == 100 && lost > 0 {
		symptom = fmt.Errorf("every ping was answered, and %d packets count as lost", lost)
	}
	knownbug.Sometimes(t, "relayed-nebulas-tests-count-as-loss", symptom)
}
