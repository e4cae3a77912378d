package fleetcmd

import (
	"strings"
	"testing"
)

const someSettings = `
settings: {tun: {mtu: 1400}}
groups:
  render: {settings: {lanes: {count: 4}, routines: 2}, inbound: [{proto: tcp, port: 22, host: north}]}
  gpu: {settings: {lanes: {count: 16}}}
`

// withSettings writes the rules in force with those.
func (r *rig) withSettings(settings string) string {
	head, _, _ := strings.Cut(r.run("policy"), "\nsettings:")
	return write(r.t, r.file("next-rules.txt"), head+settings)
}

func TestATestOfTheRulesShowsWhatChangesAndWhere(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.add("render-1", "--groups", "render")
	r.add("render-2", "--groups", "gpu,render")
	before := r.run("policy")
	wantText(t, r.run("policy", "--test", r.withSettings(someSettings)),
		`\n-settings:\n`, `\n\+settings: \{tun: \{mtu: 1400\}\}\n`,
		`tun.mtu from unset to 1400, on 3 hosts: north, render-1, render-2\.`,
		`lanes.count from unset to 4, on 1 host: render-1\.`, `lanes.count from unset to 16, on 1 host: render-2\.`,
		`routines from unset to 2 after a restart, on 2 hosts`, `Other firewall rules, on 2 hosts: render-1, render-2\.`,
		`The change touches 3 hosts`, `"render" and "gpu" both set lanes.count, so hosts such as render-2 go by the later, "gpu"`)
	if r.run("policy") != before {
		t.Error("the test has published them")
	}
	wantText(t, r.run("policy", "--test", write(t, r.file("same.txt"), before+"# a remark\n")), `The change touches 0 hosts`)
	r.refuses("needs stats.listen(?s:.*)--force", "policy", r.withSettings("\nsettings: {stats: {type: prometheus}}"))
	r.refuses("takes a file", "policy", "--test")
}

func TestRulesAreRevertedOnce(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		north := r.lighthouse()
		r.refuses("no earlier rules are on record", "policy", "--revert")
		wantText(t, r.run("policy", r.withSettings(someSettings)), `in force on 1 of the 1 online host`)
		good := r.run("policy")
		r.run("policy", r.withSettings("\nsettings: {tun: {mtu: 9000}}"))
		wantText(t, r.run("policy", "--revert", "--test"), `tun.mtu from 9000 to 1400`, `have not been published`)
		for range 2 {
			r.run("policy", "--revert")
			if has := north.current.Load().state.Settings(); r.run("policy") != good || has["tun.mtu"] != "1400" {
				t.Errorf("the host has %v, and the rules are:\n%s", has, r.run("policy"))
			}
		}
	})
}
