package seal

import (
	"crypto/cipher"
	"slices"
	"sync"
	"sync/atomic"
	"weak"
)

// A key is let go after so many Sweeps with no use. Most serve only to set a tunnel up. One that has been
// needed again is kept for longer than the 10 s between a host's updates to its lighthouse.
const firstIdleSweeps, laterIdleSweeps = 1, 8

// lazyCipher derives and expands its key when it is used, which takes about 2 µs, and lets the result go when it is not.
// An expanded AES key has 768 bytes, and a tunnel has six keys, of which a light peer uses two.
// An upgrade then also has none to make while traffic waits.
type lazyCipher struct {
	expand func() cipher.AEAD
	// list is nil for a cipher that is soon thrown away.
	list *Keys
	aead atomic.Pointer[cipher.AEAD]
	// idle counts the Sweeps since the last use.
	idle atomic.Int32
	// patience belongs to the list.
	patience int32
}

func (c *lazyCipher) get() cipher.AEAD {
	if c.idle.Load() != 0 {
		c.idle.Store(0)
	}
	aead := c.aead.Load()
	if aead == nil {
		if aead = new(c.expand()); c.aead.CompareAndSwap(nil, aead) && c.list != nil {
			c.list.add(weak.Make(c))
		}
	}
	return *aead
}

// Seal is that of cipher.AEAD.
func (c *lazyCipher) Seal(dst, nonce, plain, header []byte) []byte {
	return c.get().Seal(dst, nonce, plain, header)
}

// Open is that of cipher.AEAD.
func (c *lazyCipher) Open(dst, nonce, sealed, header []byte) ([]byte, error) {
	return c.get().Open(dst, nonce, sealed, header)
}

// Keys lists the ciphers that have something to let go, so that an idle host's Sweep visits none.
// A cipher leads to its whole tunnel, which the list must not keep once that has ended.
type Keys struct {
	mu      sync.Mutex
	ciphers []weak.Pointer[lazyCipher]
}

func (e *Keys) add(ciphers ...weak.Pointer[lazyCipher]) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.ciphers = append(e.ciphers, ciphers...)
}

// Sweep lets go of the keys that have been idle. It works without the lock, which a thread of the data path may want.
func (e *Keys) Sweep() {
	e.add(slices.DeleteFunc(e.take(), func(listed weak.Pointer[lazyCipher]) bool {
		c := listed.Value()
		if c == nil {
			return true
		}
		unused := c.idle.Add(1) > c.patience
		if unused {
			c.patience = laterIdleSweeps
			c.aead.Store(nil)
		}
		return unused
	})...)
}

// Release lets go of every expanded key, ahead of a collection. Those in use lie scattered among many that have
// gone, and would keep their pages resident. They are expanded again side by side. It may be called from any goroutine.
func (e *Keys) Release() {
	for _, listed := range e.take() {
		if c := listed.Value(); c != nil {
			c.aead.Store(nil)
		}
	}
}

func (e *Keys) take() []weak.Pointer[lazyCipher] {
	e.mu.Lock()
	defer e.mu.Unlock()
	all := e.ciphers
	e.ciphers = nil
	return all
}
