package firewall

import (
	"reflect"
	"testing"
	"time"
)

func TestOnlyTheSameKeyTakesADepartedPeersFlows(t *testing.T) {
	next := webHost
	next.Name = "next"
	stranger := PeerOf(ca.Peer(next))
	renamed := *stranger
	renamed.key = web.key
	for peer, want := range map[*Peer]Verdict{stranger: NoRule, &renamed: Allow} {
		r := newRig(t, plainHost, outboundOnly)
		r.expect(Allow, Outbound, web, "udp 10.0.0.1:1 10.0.0.2:2")
		r.Depart(web)
		r.Sweep(r.now)
		if r.AwaitsFlows(peer) != (want == Allow) {
			t.Errorf("AwaitsFlows is %v where the verdict will be %v", r.AwaitsFlows(peer), want)
		}
		r.Arrive(peer, nil, r.now)
		r.expect(want, Inbound, peer, "udp 10.0.0.2:2 10.0.0.1:1")
		r.Depart(peer)
		r.Sweep(r.now)
		if r.Sweep(r.now.Add(time.Hour)); r.departed.byAddr != nil {
			t.Error("a departed peer outlasts its flows")
		}
	}
}

func TestARenamedPeerKeepsItsFlowsAcrossAnUpgrade(t *testing.T) {
	host := webHost
	host.Name = "next"
	renamed := PeerOf(ca.Peer(host))
	renamed.key = web.key
	r, next := newRig(t, plainHost, outboundOnly), newRig(t, plainHost, outboundOnly)
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:1 10.0.0.2:2")
	r.Depart(web)
	next.Inherit(r.Save(r.now), r.now)
	if next.InheritDeparted(r.SaveDeparted(r.now), r.now); !reflect.DeepEqual(next.Departed(web.addrs[0]), web) {
		t.Errorf("the successor knows the peer as %+v", next.Departed(web.addrs[0]))
	}
	next.Arrive(renamed, nil, r.now)
	next.expect(Allow, Inbound, renamed, "udp 10.0.0.2:2 10.0.0.1:1")
}
