package schedule_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// trainThroughCores sends a train whose probes are spread over cores before they reach their links. One core in three wakes late,
// and its probes join the queue behind the data that has come meanwhile.
func (n *network) trainThroughCores(coreOf map[*path.Path]int, full bool) {
	var late, queues [8]time.Duration
	for i := range late {
		if n.random.IntN(3) == 0 {
			late[i] = time.Duration(n.random.Int64N(int64(3 * ms)))
		}
		if full {
			queues[i] = 10*ms + time.Duration(n.random.Int64N(int64(10*ms)))
		}
	}
	var echoes []uint32
	arrived := map[uint32]mono.Time{}
	for i, p := range n.Train() {
		id, left := n.probes.NextID(), n.now.Add(time.Duration(i)*30*time.Microsecond)
		echoes, arrived[id] = append(echoes, id), left.Add(ms+late[coreOf[p]]+queues[n.linkOf[p]])
		n.probes.Add(path.Probe{Path: p, Sent: n.now, Left: left})
	}
	slices.SortFunc(echoes, func(a, b uint32) int { return cmp.Compare(arrived[a], arrived[b]) })
	for _, id := range echoes {
		probe, _ := n.probes.Answer(id, 0, arrived[id].Add(ms), n.now)
		probe.Path.Delay.Sample(arrived[id].Sub(probe.Left), n.now)
		n.Arrived(&probe, id, arrived[id])
	}
	n.now = n.now.Add(100 * ms)
}

func TestLateCoresDoNotChangeTheCountOfBottlenecks(t *testing.T) {
	for _, links := range []int{1, 2, 8} {
		n := newNetwork(slices.Repeat([]time.Duration{ms}, links))
		n.Prune(func(*path.Path) bool { return true })
		var paths []*path.Path
		coreOf := map[*path.Path]int{}
		for i := range 54 {
			paths = append(paths, n.add(i%links))
			coreOf[paths[i]] = i % 8
		}
		const settle, trains = 30, 300
		right := 0
		for i := range settle + trains {
			if n.trainThroughCores(coreOf, i > 3); i >= settle && n.Bottlenecks(paths[:8]) == links {
				right++
			}
		}
		if right < trains*9/10 {
			t.Errorf("%d links were counted right after %d trains of %d", links, right, trains)
		}
	}
}
