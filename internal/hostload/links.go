package hostload

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vishvananda/netlink"

	"laneway/internal/api"
	"laneway/internal/nldump"
)

const (
	// busyRate is the rate, in bits a second, from which an interface is listed.
	busyRate = 1e6
	// An interface is full at fullShare of its speed, or when its queue drops or holds fullQueue of traffic.
	fullShare = 0.9
	fullQueue = time.Millisecond
)

// link is the counters of an interface and of its root qdisc.
type link struct {
	name             string
	txBytes, rxBytes uint64
	backlog, drops   uint32
}

// readLinks asks for each interface by its index, since a host may have hundreds that carry no tunnel.
func readLinks(indexes []int) (links []link) {
	qdiscs, err := nldump.Qdiscs()
	if err != nil {
		return nil // a queue that read 0 would seem to have dropped by the next reading
	}
	for _, index := range indexes {
		ifc, err := netlink.LinkByIndex(index)
		if err != nil || ifc.Attrs().Statistics == nil {
			continue
		}
		counters := ifc.Attrs().Statistics
		l := link{name: ifc.Attrs().Name, txBytes: counters.TxBytes, rxBytes: counters.RxBytes}
		for _, q := range qdiscs {
			if a := q.Attrs(); a.LinkIndex == index && a.Parent == netlink.HANDLE_ROOT && a.Statistics != nil && a.Statistics.Queue != nil {
				l.backlog, l.drops = a.Statistics.Queue.Backlog, a.Statistics.Queue.Drops
			}
		}
		links = append(links, l)
	}
	return links
}

func busyLinks(before, after []link, seconds float64, speedOf func(name string) float64) (busy []api.Link) {
	for _, now := range after {
		i := slices.IndexFunc(before, func(l link) bool { return l.name == now.name })
		if i < 0 || now.txBytes < before[i].txBytes || now.rxBytes < before[i].rxBytes {
			continue // new, or made again
		}
		was := before[i]
		l := api.Link{Name: now.name, TxRate: 8 * float64(now.txBytes-was.txBytes) / seconds, RxRate: 8 * float64(now.rxBytes-was.rxBytes) / seconds}
		if max(l.TxRate, l.RxRate) < busyRate {
			continue
		}
		l.Speed = speedOf(l.Name)
		atSpeed := func(rate float64) bool { return l.Speed > 0 && rate >= fullShare*l.Speed }
		// A burst can be caught in the queue once. A full link has a queue at both readings.
		queued := 8*float64(min(now.backlog, was.backlog)) >= l.TxRate*fullQueue.Seconds()
		l.TxFull = atSpeed(l.TxRate) || l.TxRate >= busyRate && (queued || now.drops > was.drops)
		l.RxFull = atSpeed(l.RxRate)
		busy = append(busy, l)
	}
	return busy
}

// hardwareSpeed returns 0 unless the interface is hardware, or built on it: a veth or a tap claims a speed that does not bind it.
func hardwareSpeed(name string) float64 {
	l, err := netlink.LinkByName(name)
	if err != nil || !slices.Contains([]string{"device", "bond", "vlan", "macvlan", "ipvlan"}, l.Type()) {
		return 0
	}
	text, _ := os.ReadFile("/sys/class/net/" + name + "/speed")
	megabits, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return 1e6 * float64(max(megabits, 0))
}
