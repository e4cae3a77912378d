package e2e

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// A NAT that allows a host 64 sessions must have some left for its other programs.
func TestADownloadOnOnePathTakesFewNATSessions(t *testing.T) {
	t.Parallel()
	l, nodes := newFleet(t, lab.Options{Plain: true, Paths: 1, Path: lab.Path{Rate: 30 * lab.Mbit, Delay: 5 * time.Millisecond, Queue: 20 * time.Millisecond}}, software(t, ours))
	h, err := l.AddHost(lab.HostOptions{NAT: lab.RandomPorts})
	check(t, err)
	server, client := nodes[0], startNode(t, h, software(t, ours))
	capture, err := h.Capture()
	check(t, err)
	client.reach(server, 10*time.Second)
	r, err := traffic.Bulk(t.Context(), client.v4(), server.v4(), traffic.BulkOptions{Streams: 4, Reverse: true, Duration: 5 * time.Second, Congestion: "cubic"})
	check(t, err)
	check(t, r.Err())
	sessions := map[[2]netip.AddrPort]bool{}
	for _, d := range capture.Stop() {
		if d.Outgoing {
			sessions[[2]netip.AddrPort{d.Src, d.Dst}] = true
		}
	}
	if t.Log(len(sessions), "sessions"); len(sessions) > 24 || len(server.peer(client).Lanes) < 8 {
		t.Errorf("%d lanes took %d sessions", len(server.peer(client).Lanes), len(sessions))
	}
}
