package plane

import (
	"crypto/cipher"
	"sync"
	"sync/atomic"
	"weak"
)

// lazyCipher derives and expands its key at the first use, which takes about a microsecond. Until the key carries
// bulk, the garbage collector may take the result back. An expanded AES key has 768 bytes, and a tunnel has six keys,
// of which a light peer uses two. An upgrade then also has none to make while traffic waits.
type lazyCipher struct {
	expand func() cipher.AEAD
	kept   atomic.Pointer[cipher.AEAD]

	mu     sync.Mutex
	cached weak.Pointer[cipher.AEAD]
}

func (c *lazyCipher) get() *cipher.AEAD {
	if aead := c.kept.Load(); aead != nil {
		return aead
	}
	return c.getCached()
}

func (c *lazyCipher) getCached() *cipher.AEAD {
	c.mu.Lock()
	defer c.mu.Unlock()
	aead := c.cached.Value()
	if aead == nil {
		aead = new(c.expand())
		c.cached = weak.Make(aead)
	}
	return aead
}

// keep returns the cipher, which from now on is reached with no lock.
func (c *lazyCipher) keep() cipher.AEAD {
	if c.kept.Load() == nil {
		c.kept.Store(c.getCached())
	}
	return *c.kept.Load()
}

// Seal is that of cipher.AEAD.
func (c *lazyCipher) Seal(dst, nonce, plain, header []byte) []byte {
	return (*c.get()).Seal(dst, nonce, plain, header)
}

// Open is that of cipher.AEAD.
func (c *lazyCipher) Open(dst, nonce, sealed, header []byte) ([]byte, error) {
	return (*c.get()).Open(dst, nonce, sealed, header)
}
