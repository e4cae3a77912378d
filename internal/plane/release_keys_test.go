package plane

import (
	"bytes"
	"testing"

	"laneway/internal/config"
	"laneway/internal/seal"
)

func TestReleasedKeyIsExpandedAgain(t *testing.T) {
	p, expanded := new(Plane), 0
	k := seal.NewKey(config.CipherChaChaPoly, func() seal.Secret { expanded++; return seal.Secret{1} }, &p.keys)
	seal := func() []byte { return k.Seal(nil, new(seal.Nonce).Of(&k, 1), nil, nil) }
	want := seal()
	for range 2 {
		if p.ReleaseKeys(); !bytes.Equal(seal(), want) {
			t.Fatal("the key has changed")
		}
	}
	if seal(); expanded != 3 {
		t.Errorf("it was expanded %d times", expanded)
	}
}
