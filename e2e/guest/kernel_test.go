package guest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cilium/ebpf/rlimit"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// Emulation is slow and uneven, so the test judges what arrives and what is dropped, and not how fast.
func TestOnDebiansKernel(t *testing.T) {
	inGuest(t, func(t *testing.T) {
		// Before Linux 5.11 eBPF maps count as locked memory. The daemons must raise that limit for themselves.
		var usual unix.Rlimit
		check(t, errors.Join(unix.Getrlimit(unix.RLIMIT_MEMLOCK, &usual), rlimit.RemoveMemlock()))
		l := lab.ForTest(t, lab.Options{Hosts: 3})
		check(t, unix.Setrlimit(unix.RLIMIT_MEMLOCK, &usual))
		var daemons []*lab.Daemon
		for i, binary := range []string{laneway, laneway, nebula} {
			d, err := l.Hosts[i].Start(lab.DaemonOptions{Binary: binary})
			check(t, err)
			daemons = append(daemons, d)
		}
		a, b, old := daemons[0], daemons[1], daemons[2]
		for _, d := range []*lab.Daemon{b, old} {
			p, err := traffic.Ping(t.Context(), a.Host.Tunnelled(), d.Host.Overlay,
				traffic.PingOptions{UntilReply: true, Interval: 100 * time.Millisecond, Count: 600})
			if err != nil || p.Received == 0 {
				t.Fatalf("%s does not answer: %v", d.Host.Name, err)
			}
		}
		for _, q := range []struct {
			name  string
			qdisc func(netlink.QdiscAttrs) netlink.Qdisc
		}{
			{"fq_codel", func(at netlink.QdiscAttrs) netlink.Qdisc { return netlink.NewFqCodel(at) }},
			{"netem", func(at netlink.QdiscAttrs) netlink.Qdisc {
				return netlink.NewNetem(at, netlink.NetemQdiscAttrs{Latency: 5000, Limit: 100000})
			}},
		} {
			t.Run(q.name, func(t *testing.T) {
				for _, h := range l.Hosts {
					setQdisc(t, h, q.qdisc)
				}
				before := status(t, b)
				transfer(t, a, b, 8*time.Second)
				after := status(t, b)
				late, all := after.Drops["late"]-before.Drops["late"], after.Totals.RxPackets-before.Totals.RxPackets
				if t.Logf("%d of %d datagrams were late", late, all); late > all/500 {
					t.Error("that is over 0.2%, on a link with no fault")
				}
				transfer(t, a, old, time.Second)
				transfer(t, old, a, time.Second)
			})
		}
		s := status(t, a)
		for _, o := range s.Host.Offloads {
			// UDP offload on a TUN device came with Linux 6.2.
			if !o.On && o.Key != "tun.uso" {
				t.Errorf("an offload is off: %+v", o)
			}
		}
		if !slices.ContainsFunc(s.Peers, func(p api.Peer) bool { return p.Name == b.Host.Name && p.LanesUp() > 0 }) {
			t.Errorf("no lane is up: %+v", s.Peers)
		}
		for _, d := range daemons {
			check(t, d.Stop())
		}
	})
}

func setQdisc(t *testing.T, h *lab.Host, qdisc func(netlink.QdiscAttrs) netlink.Qdisc) {
	check(t, h.Do(func() error {
		link, err := netlink.LinkByName("eth0")
		if err != nil {
			return err
		}
		root := netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}
		return netlink.QdiscReplace(qdisc(root))
	}))
}

// transfer runs 8 checked TCP streams.
func transfer(t *testing.T, from, to *lab.Daemon, d time.Duration) {
	r, err := traffic.Bulk(t.Context(), from.Host.Tunnelled(), to.Host.Tunnelled(),
		traffic.BulkOptions{Streams: 8, Duration: d, Grace: time.Minute, Congestion: "cubic"})
	check(t, err)
	t.Logf("%s to %s: %.0f Mbit/s, %d retransmits", from.Host.Name, to.Host.Name, r.Gbit*1000, r.Retransmits)
	if r.Bytes == 0 {
		err = errors.New("nothing arrived")
	}
	check(t, errors.Join(err, r.Err()))
}

func status(t *testing.T, d *lab.Daemon) *api.Status {
	s, err := d.API().Status(t.Context())
	check(t, err)
	return s
}
