package firewall

import (
	"testing"

	"laneway/internal/config"
	"laneway/internal/qos"
)

func (r *rig) setClasses(list string) {
	r.t.Helper()
	file, err := config.Parse("test.yml", []byte("pki: {ca: a, cert: b, key: c}\ntraffic: {classes: ["+list+"]}"))
	if err != nil {
		r.t.Fatal(err)
	}
	r.SetClasses(file.Config.Traffic.Classes)
}

func openRig(t *testing.T) *rig {
	return newRig(t, plainHost, "inbound: ["+anyRule+"], outbound: ["+anyRule+"]")
}

func TestTheFirstRuleThatMatchesClassesBothDirections(t *testing.T) {
	r := openRig(t)
	r.setClasses(`{proto: udp, port: 4172, class: interactive}, {groups: [prod, web], port: 22-23, class: urgent},
		{cidr: 192.168.1.0/24, class: normal}, {group: prod, class: bulk}, {host: web, class: urgent}`)
	for _, c := range []struct {
		dir    Direction
		peer   *Peer
		packet string
		want   qos.Class
	}{
		{Inbound, web, "udp 10.0.0.2:4172 10.0.0.1:999", qos.Interactive},
		{Outbound, twin, "udp 10.0.0.1:999 10.0.0.3:4172", qos.Interactive},
		{Inbound, web, "syn 10.0.0.2:999 10.0.0.1:22", qos.Urgent},
		{Outbound, web, "syn 10.0.0.1:998 10.0.0.2:23", qos.Urgent},
		{Inbound, web, "syn 10.0.0.2:22 10.0.0.1:80", qos.Bulk},   // its own port is no claim
		{Inbound, web, "tcp 10.0.0.2:22 10.0.0.1:81", qos.Urgent}, // nobody saw who opened it
		{Outbound, web, "syn 10.0.0.1:999 192.168.1.7:80", qos.Normal},
		{Inbound, web, "ping 10.0.0.2:1 10.0.0.1:0", qos.Bulk},
		{Inbound, twin, "syn 10.0.0.3:999 10.0.0.1:22", qos.Unmatched},
	} {
		r.expect(Allow, c.dir, c.peer, c.packet)
		var there, back Classed
		info := build(t, c.packet)
		r.Classify(&there, c.dir, info, c.peer)
		r.Classify(&back, c.dir.opposite(), reversed(info), c.peer)
		if there.Class != c.want || back.Class != c.want {
			t.Errorf("%v %q is %d, and its reply %d, where %d was due", c.dir, c.packet, there.Class, back.Class, c.want)
		}
	}
	if got := r.ClassOfPeer(ca.Peer(webHost)); got != qos.Bulk {
		t.Errorf("web is %v", got)
	}
}

func TestNewRulesClassAnOpenFlowAgain(t *testing.T) {
	r, info := openRig(t), build(t, "udp 10.0.0.2:1 10.0.0.1:2")
	var c Classed
	for _, step := range []struct {
		rules  string
		want   qos.Class
		judged bool
	}{{"", qos.Unmatched, false}, {"{class: bulk}", qos.Bulk, true}, {"{class: urgent}", qos.Urgent, true}, {"", qos.Unmatched, true}} {
		r.setClasses(step.rules)
		if r.Classify(&c, Inbound, info, web); c.Class != step.want || c.Judged() != step.judged {
			t.Errorf("with [%s] it is %+v", step.rules, c)
		}
	}
}
