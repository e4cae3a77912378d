package e2e

import (
	"net"
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"laneway/internal/handover"
	"laneway/internal/lab"
)

func TestUpgradeThatFailsLateLeavesALighthouseLearningNames(t *testing.T) {
	t.Parallel()
	o := replaceable(t)
	o.Settings = lab.Settings{"lighthouse.serve_dns": true}
	lighthouse := newSite(t, lab.Options{}).addLighthouse(ours, o)
	lighthouse.interruptAt("new", handover.StepGo)
	if _, err := lighthouse.Upgrade(t.Context()); err == nil {
		t.Fatal("the upgrade did not fail")
	}
	var conn net.Conn
	check(t, lighthouse.Host.Do(func() (err error) {
		conn, err = net.Dial("udp", netip.AddrPortFrom(lighthouse.Host.Overlay, 53).String())
		return err
	}))
	defer conn.Close()
	var reply *dns.Msg
	eventually(t, patience, func() (err error) {
		reply, _, err = new(dns.Client).ExchangeWithConn(new(dns.Msg).SetQuestion("nobody.", dns.TypeA), &dns.Conn{Conn: conn})
		return err
	})
	if reply.Rcode != dns.RcodeServerFailure {
		t.Errorf("an unknown name gets %s", dns.RcodeToString[reply.Rcode])
	}
}
