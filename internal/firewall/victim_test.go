package firewall

import (
	"testing"
	"time"

	"laneway/internal/packet"
)

// Data that was lost ahead of the second FIN is sent again after it.
func TestAConnectionThatHasJustEndedOutlastsThoseThatEndedLongAgo(t *testing.T) {
	const buckets, bound, recent = 32, shardCount * 32 * ways, 500
	r := newRig(t, plainHost, outboundOnly)
	r.flows.limit = buckets
	tcp := build(t, "tcp 10.0.0.1:1 10.0.0.2:2")
	r.closeTCP(*tcp, 2*recent, 2*bound)
	r.now = r.now.Add(time.Minute)
	r.closeTCP(*tcp, 0, 2*recent)
	tcp.TCPFlags = packet.ACK
	if lost := r.lost(web, tcp, 0, recent); lost != 0 {
		t.Errorf("%d of %d connections were forgotten", lost, recent)
	}
}
