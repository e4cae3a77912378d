// Package gcm gives the fastest AES-256-GCM that the build and the processor have.
//
// Go's own does not use the 256-bit or 512-bit AES instructions. The build tag ipsecmb adds
// Intel's IPsec Multi-Buffer library, which does. Releases for amd64 have it. It is
// off by default because it needs cgo and Debian's libipsec-mb-dev; journal/cipher.md has its gain.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"
)

// New returns the cipher for a key. The library is only for a key that carries
// bulk: it takes more memory, and a call to C wakes the runtime's monitor thread.
func New(key *[32]byte, bulk bool) cipher.AEAD {
	if bulk && len(libraries) > 0 {
		return libraries[0](key)
	}
	block, _ := aes.NewCipher(key[:]) // fails only for a wrong key length
	aead, _ := cipher.NewGCM(block)   // fails only for a wrong block size
	return aead
}
