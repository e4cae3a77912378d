package config

import (
	"os"
	"testing"
)

func FuzzParseSharedRules(f *testing.F) {
	seed, err := os.ReadFile("testdata/shared_rules.yml")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add([]byte("lighthouses: {a: }\ngroups: {b: }\nfirewall: []"))
	f.Fuzz(func(t *testing.T, text []byte) {
		rules, err := ParseSharedRules("rules.yml", text)
		if err != nil {
			return
		}
		for name, remotes := range rules.Lighthouses {
			for _, remote := range remotes {
				var again HostPort
				if err := again.UnmarshalText([]byte(remote.String())); err != nil || again != remote || !remote.Reachable() {
					t.Errorf("%s is at %v, which a host reads as %v, %v", name, remote, again, err)
				}
			}
		}
	})
}

func TestAMistypedSectionTakesNoHostOutOfItsFleet(t *testing.T) {
	for _, name := range []string{"a.yml", "z.yml"} {
		for _, typo := range []string{"fleet:\n  shared_rules:false", "fleet:\n  - shared_rules: false"} {
			r := &report{}
			d := Draft{Files: map[string][]byte{"fleet.yml": []byte("fleet: {policy: pinned}"), name: []byte(typo)}}
			if f, err := read(r, "", d.sources()); err != nil || f.Config.Fleet.Policy != "pinned" || len(r.warnings)+len(r.errors) == 0 {
				t.Errorf("%q in %s hides the policy, or passes in silence: %v, %v", typo, name, r.warnings, err)
			}
		}
	}
}
