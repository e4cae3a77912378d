package fleetcmd

import (
	"testing"
	"time"
)

func TestACapCountsTheHostsThatCanObeyItAndNamesTheOthers(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.add("render-1", "--groups", "a")
	r.add("render-2", "--groups", "a")
	r.init("--groups", "a", "desk")
	rules := r.rules("\ntrunks:", "\ntrunks: [{from: a, to: b, rate: 9 Gbit/s}]")
	wantText(t, r.run("policy", "--test", rules), `caps in trunks, on 2 hosts: render-1, render-2\.`)
	r.run("policy", rules)
	if s := r.policy().Sharing; s.Hosts["a"] != 2 || len(s.Dealers) != 1 {
		t.Errorf("the policy has %+v", s)
	}
	wantText(t, r.run("status"), `desk: .*a Nebula cannot obey`)
}

func TestABoostReplacesTheLast(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.add("render-1")
	r.refuses("a boost lasts from 0 to 7 days", "boost", "render-1", "--for", "-1h")
	r.refuses("a boost lasts from 0 to 7 days", "boost", "render-1", "--for", "200h")
	r.refuses("render-9", "boost", "render-9")
	for _, span := range []time.Duration{2 * time.Hour, time.Hour} {
		r.run("boost", "render-1", "--for", span.String())
		if b := r.policy().Boosts; len(b) != 1 || (time.Until(b[0].Until)-span).Abs() > time.Minute || !r.row("render-1").BoostedUntil.Equal(b[0].Until) {
			t.Errorf("after a boost for %v the policy has %+v", span, b)
		}
	}
	if r.run("boost", "render-1", "--for", "0"); len(r.policy().Boosts) > 0 {
		t.Errorf("the policy still has %+v", r.policy().Boosts)
	}
	wantText(t, r.run("log"), `boost +render-1 at .*for 2h`)
}
