package identity

import (
	"encoding/base64"
	"strings"
	"testing"
)

func FuzzClaims(f *testing.F) {
	f.Add(`{"iss":"https://id.example.org","cloud":{"project":["a",7,{"b":null}]}}`)
	f.Fuzz(func(t *testing.T, claims string) {
		if issuer, err := ClaimedIssuer("e30." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + "."); err == nil && issuer == "" {
			t.Error("the issuer is empty")
		}
		if holds([]byte(claims), []string{"cloud", "project"}, []string{"7"}) && !strings.Contains(claims, "7") {
			t.Error("a value that is not there holds")
		}
	})
}
