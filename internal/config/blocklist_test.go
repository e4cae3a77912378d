package config

import (
	"slices"
	"strings"
	"testing"
)

func TestParseBlocklist(t *testing.T) {
	for text, want := range map[string]int{
		"":                                         0,
		"pki:\n  blocklist:\n#    - " + sha:        0,
		"# " + sha:                                 0,
		"pki:\n  blocklist:\n    - " + sha:         1,
		minimalPKI + "pki.blocklist: " + sha:       1,
		"\ufeff" + sha + " # a\r\n\r\n- " + sha:    2,
		"pki:\n  blocklst: [" + sha + "]":          -1,
		"pki: {blocklist: [" + sha[1:] + "]}":      -1,
		"pki:\n\tblocklist: [" + sha + "]":         -1,
		sha + "\n" + sha[1:]:                       -1,
		"# a\rpki:\r  blocklist: [" + sha + "]":    1,
		"# a\u2028pki: {blocklist: [" + sha + "]}": 1,
		sha + " # a\r" + sha:                       2,
		"laptop: " + sha:                           -1,
	} {
		got, err := ParseBlocklist("b.yml", []byte(text))
		if want < 0 && (err == nil || !strings.HasPrefix(err.Error(), "b.yml:")) || want >= 0 && (err != nil || !slices.Equal(got, slices.Repeat([]string{sha}, want))) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func FuzzParseBlocklist(f *testing.F) {
	f.Add("pki:\n  blocklist:\n    - " + sha)
	f.Add(sha + " # a")
	f.Fuzz(func(t *testing.T, text string) {
		list, err := ParseBlocklist("b.yml", []byte(text))
		if err == nil && slices.ContainsFunc(list, func(s string) bool { return !hexFingerprint.MatchString(s) }) {
			t.Errorf("read %q", list)
		}
	})
}
