// Package gcm gives the fastest AES-256-GCM that the build and the processor have.
//
// Go's own does not use the 256-bit or 512-bit AES instructions. The build tag ipsecmb adds
// Intel's IPsec Multi-Buffer library, which does. Releases for amd64 have it. It is
// off by default because it needs cgo and Debian's libipsec-mb-dev; journal/cipher.md has its gain.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"
	"sync"
)

// New returns the cipher for a key. The library takes more memory, and a call to C wakes the runtime's
// monitor thread. So a key gets it only through BatcherOf.
func New(key *[32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // fails only for a wrong key length
	aead, _ := cipher.NewGCM(block)   // fails only for a wrong block size
	if len(libraries) > 0 {
		return &light{AEAD: aead, key: *key}
	}
	return aead
}

// light is Go's cipher, with the library's beside it once that has been asked for.
type light struct {
	cipher.AEAD
	key  [32]byte
	once sync.Once
	bulk cipher.AEAD
}

// BatcherOf returns the library's form of any cipher, or nil if it has none.
func BatcherOf(aead cipher.AEAD) Batcher {
	if l, ok := aead.(*light); ok {
		l.once.Do(func() { l.bulk = libraries[0](&l.key) })
		aead = l.bulk
	}
	batcher, _ := aead.(Batcher)
	return batcher
}
