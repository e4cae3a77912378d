package firewall

import (
	"fmt"
	"testing"
	"time"
)

func TestRefusalsAreListedReportedAndBounded(t *testing.T) {
	r, reports := newRig(t, plainHost, "outbound: [{proto: any, port: any, host: any}]"), 0
	r.OnRefusal(func(Refusal) { reports++ })
	for source := range 10 {
		r.expect(NoRule, Inbound, web, fmt.Sprintf("tcp 10.0.0.2:%d 10.0.0.1:22", 1000+source))
	}
	if got := r.Refusals(r.now); len(got) != 1 || got[0].Packets != 10 || got[0].DstPort != 22 || got[0].Peer != "web" || reports != 1 {
		t.Errorf("got %+v, and %d reports", got, reports)
	}
	for port := range 5000 {
		r.now = r.now.Add(time.Millisecond)
		r.expect(NoRule, Inbound, web, fmt.Sprintf("tcp 10.0.0.2:1 10.0.0.1:%d", port))
	}
	if now, later := len(r.Refusals(r.now)), len(r.Refusals(r.now.Add(refusalAge))); now == 0 || now > maxRefusals || later > 0 {
		t.Errorf("%d are listed after a scan, and %d long after", now, later)
	}
}

func TestUnansweredConnections(t *testing.T) {
	r := newRig(t, plainHost, "outbound: [{proto: any, port: any, host: any}]")
	const ignored = "tcp 10.0.0.1:999 10.0.0.2:22"
	for _, text := range []string{ignored, "tcp 10.0.0.1:999 10.0.0.2:80", "udp 10.0.0.1:999 10.0.0.2:53"} {
		r.expect(Allow, Outbound, web, text)
	}
	r.expect(Allow, Inbound, web, "tcp 10.0.0.2:80 10.0.0.1:999")
	if got := r.Unanswered(r.now.Add(-time.Minute)); len(got) != 1 || !got[build(t, ignored).Flow] || len(r.Unanswered(r.now.Add(time.Minute))) > 0 {
		t.Errorf("got %v", got)
	}
}
