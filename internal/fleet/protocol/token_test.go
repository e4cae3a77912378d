package protocol

import (
	"reflect"
	"strings"
	"testing"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
)

var sample = Token{policy.Key{1, 2}, [secretLen]byte{3, 4}, []config.HostPort{{Host: "2001:db8::1", Port: 4280}, {Host: "fleet.example.org", Port: 443}}}

func TestATokenWithASlipIsRefusedOrMeansTheSame(t *testing.T) {
	text := sample.Encode()
	for i := range text {
		for _, slip := range []string{text[:i], text[:i] + text[i+1:], text[:i] + "x" + text[i+1:]} {
			if got, err := ParseToken(slip); err == nil && !reflect.DeepEqual(got, sample) {
				t.Errorf("%s is read as %v", slip, got)
			}
		}
	}
}

func TestParseTokenNamesTheCause(t *testing.T) {
	text := sample.Encode()
	for bad, want := range map[string]string{
		" \n": "empty", "hello": "not a token", text + "\n" + text: "more than one", "lwjoin2_abc": "later version",
		text[:50]: "cut short", strings.Repeat("a", MaxToken+1): "too long",
	} {
		if _, err := ParseToken(bad); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", bad, err, want)
		}
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(sample.Encode())
	f.Add("# tonight\n“" + strings.ToUpper(sample.Encode()) + "”\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(text); err == nil {
			if again, err := ParseToken(token.Encode()); err != nil || !reflect.DeepEqual(again, token) {
				t.Errorf("%v comes back as %v, %v", token, again, err)
			}
		}
	})
}
