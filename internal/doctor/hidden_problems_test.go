package doctor

import (
	"slices"
	"strings"
	"testing"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
)

// A lane's own figure covers a few packets of light traffic, so it is often far below the loss.
func TestSteadyLossIsAProblemAtEveryReading(t *testing.T) {
	for name, c := range map[string]struct {
		lane   api.Lane
		steady float64
		ends   api.Condition
		want   bool
	}{
		"between two losses":    {lane: api.Lane{Loss: 0.01}, steady: 0.15, want: true},
		"light loss":            {lane: api.Lane{Loss: 0.01}, steady: 0.02},
		"loss that has ended":   {lane: api.Lane{Loss: 1e-5}, steady: 0.15},
		"a full path":           {lane: api.Lane{Loss: 0.01, Full: true}, steady: 0.15},
		"a full link":           {lane: api.Lane{Loss: 0.01}, steady: 0.15, ends: api.Condition{SendLinkFull: true}},
		"a receiver that drops": {lane: api.Lane{Loss: 0.01}, steady: 0.15, ends: api.Condition{SocketDrops: true}},
	} {
		for _, server := range []bool{true, false} {
			h, p, _ := transfer{lane: c.lane, server: c.ends, client: c.ends}.seenFrom(server)
			if server {
				p.TxLoss = c.steady
			} else {
				p.RxLoss = c.steady
			}
			if got := Trouble(h, p); (got == "lane_loss") != c.want {
				t.Errorf("%s, at the server %v: the problem is %q", name, server, got)
			}
		}
	}
}

// They share one finding, since two with one check would be one metric twice.
func TestNoConfigProblemHidesAnother(t *testing.T) {
	s := apitest.Healthy(1)
	s.Host.ReloadError, s.Host.NotInForce, s.Host.NeedRestart = "bad port", []string{"stats.listen: busy"}, []string{"cipher"}
	found := Problems(s)
	for _, says := range []string{"bad port", "stats.listen: busy", "cipher", "laneway reload", "systemctl restart"} {
		if len(found) != 1 || !strings.Contains(found[0].Message+found[0].Fix, says) {
			t.Errorf("got %+v, want %q", found, says)
		}
	}
}

func TestARoutesMTUMustFitSomeLink(t *testing.T) {
	s := apitest.Healthy(1)
	s.Host.RouteMTU = 8900
	plain, jumbo := NIC{Name: "eth0", MTU: 1500}, NIC{Name: "eth1", MTU: 9000}
	warns := func(nics ...NIC) bool {
		return slices.ContainsFunc(Examine(s, nics), func(f api.Finding) bool { return f.Check == "mtu" && f.Severity != api.OK })
	}
	if !warns(plain) || warns(plain, jumbo) || warns() {
		t.Errorf("warns on a plain link: %v, beside a jumbo link: %v, with none: %v", warns(plain), warns(plain, jumbo), warns())
	}
}
