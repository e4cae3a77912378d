package seal

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"laneway/internal/config"
)

func TestKeyIsExpandedOnlyWhileItIsUsed(t *testing.T) {
	var list Keys
	expansions := 0
	k := NewKey(config.CipherAES, func() Secret { expansions++; return Secret{1} }, &list)
	seal := func() []byte { return k.Seal(nil, new(Nonce)[:], []byte("text"), nil) }
	first := seal()
	for range 3 * laterIdleSweeps {
		list.Sweep()
		seal()
	}
	if expansions != 1 {
		t.Errorf("a key in use was expanded %d times", expansions)
	}
	for _, sweeps := range []int{firstIdleSweeps, laterIdleSweeps} {
		for range 1 + sweeps {
			list.Sweep()
		}
		if k.aead.Load() != nil || len(list.ciphers) != 0 {
			t.Errorf("the key is still held after %d idle sweeps", sweeps)
		}
		if !bytes.Equal(seal(), first) {
			t.Error("the key came back changed")
		}
	}
}

func TestAnExpandedKeyDoesNotKeepItsTunnel(t *testing.T) {
	var list Keys
	tunnel := new(Secret)
	ended := weak.Make(tunnel)
	NewKey(config.CipherAES, func() Secret { return *tunnel }, &list).Seal(nil, new(Nonce)[:], nil, nil)
	if runtime.GC(); ended.Value() != nil {
		t.Error("the tunnel is still in memory, with its keys")
	}
	if list.Sweep(); len(list.ciphers) != 0 {
		t.Error("its key is still listed")
	}
}
