package plane

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"laneway/internal/config"
)

func TestKeyIsExpandedOnlyWhileItIsUsed(t *testing.T) {
	var list expandedKeys
	expansions := 0
	k := newKey(config.CipherAES, func() secret { expansions++; return secret{1} }, false, &list)
	seal := func() []byte { return k.Seal(nil, new(nonce)[:], []byte("text"), nil) }
	first := seal()
	for range 3 * laterIdleSweeps {
		list.sweep()
		seal()
	}
	if expansions != 1 {
		t.Errorf("a key in use was expanded %d times", expansions)
	}
	for _, sweeps := range []int{firstIdleSweeps, laterIdleSweeps} {
		for range 1 + sweeps {
			list.sweep()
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
	var list expandedKeys
	tunnel := new(Tunnel)
	ended := weak.Make(tunnel)
	newKey(config.CipherAES, func() secret { return tunnel.nebula.send }, false, &list).Seal(nil, new(nonce)[:], nil, nil)
	if runtime.GC(); ended.Value() != nil {
		t.Error("the tunnel is still in memory, with its keys")
	}
	if list.sweep(); len(list.ciphers) != 0 {
		t.Error("its key is still listed")
	}
}
