package policy_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/pki"
)

func TestAnyChangeOrAnotherKeyIsRefused(t *testing.T) {
	p := policytest.New().Policy(7, 2)
	altered := [][]byte{append(slices.Clone(p.Bytes), ' '), policytest.New().Policy(8, 0).Bytes}
	for i := range p.Bytes {
		flipped := slices.Clone(p.Bytes)
		flipped[i] ^= 1
		altered = append(altered, flipped, p.Bytes[:i])
	}
	for i, b := range altered {
		if _, err := policy.Open(b, p.Key); !errors.Is(err, policy.ErrForged) {
			t.Errorf("change %d: %v", i, err)
		}
	}
}

func TestTheLargestBlocklistFitsAndALargerOneIsRefused(t *testing.T) {
	fleet := policytest.New()
	p := fleet.Policy(1, 50_000).Policy
	p.Blocklist = slices.Sorted(slices.Values(slices.Repeat(p.Blocklist, 2)))
	if _, err := policy.Sign(p, 2, fleet.Key); err == nil || !strings.Contains(err.Error(), "100000 entries") {
		t.Errorf("got %v", err)
	}
}

func TestACAOnTheBlocklistKeepsNoOtherEntryFromAHost(t *testing.T) {
	fleet := policytest.New()
	p := fleet.Policy(1, 1).Policy
	p.Blocklist = append(p.Blocklist, pki.Fingerprint(fleet.CA.Cert))
	signed, err := policy.Sign(p, 2, fleet.Key)
	if err != nil {
		t.Fatal(err)
	}
	if _, m := signed.Apply(config.Default(), pki.Material{}); !slices.Equal(m.Blocklist, p.Blocklist[:1]) {
		t.Errorf("the host's list is %q", m.Blocklist)
	}
}

func FuzzOpenPinned(f *testing.F) {
	f.Add(policytest.New().Policy(1, 1).PEM())
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := policy.OpenPinned(text); err == nil {
			if again, err := policy.OpenPinned(p.PEM()); err != nil || !bytes.Equal(again.Bytes, p.Bytes) {
				t.Errorf("it does not open again: %v", err)
			}
		}
	})
}

// The fuzzer could not find a good signature, so each body is given one.
func FuzzOpen(f *testing.F) {
	fleet := policytest.New()
	seed := fleet.Policy(1, 1)
	f.Add(seed.Bytes[policy.HeaderLen:])
	f.Add(bytes.Replace(seed.Bytes[policy.HeaderLen:], []byte(`"lighthouses":null`), []byte(`"lighthouses":[{"addr":"10.0.0.1","remotes":["a:1"]}]`), 1))
	f.Fuzz(func(t *testing.T, body []byte) {
		p, err := policy.Open(fleet.Resign(seed.Header, body), seed.Key)
		if err != nil {
			return
		}
		if _, m := p.Apply(config.Default(), pki.Material{Blocklist: []string{"own"}}); !slices.Contains(m.Blocklist, "own") {
			t.Error("the host's own entry is lost")
		}
	})
}
