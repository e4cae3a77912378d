// Package seal holds a session's keys, and the buffer that datagrams are sealed into.
package seal

import (
	"crypto/cipher"
	"encoding/binary"
	"weak"

	"golang.org/x/crypto/chacha20poly1305"

	"laneway/internal/config"
	"laneway/internal/gcm"
)

// Secret is a key, or what keys are derived from.
type Secret = [32]byte

// Key is one direction's AEAD.
type Key struct {
	*lazyCipher
	littleEndian bool
}

// NewKey calls source when the key is used, on any thread, and perhaps again later.
func NewKey(c config.Cipher, source func() Secret, list *Keys) Key {
	chacha := c == config.CipherChaChaPoly
	return Key{littleEndian: chacha, lazyCipher: &lazyCipher{list: list, patience: firstIdleSweeps, expand: func() cipher.AEAD {
		s := source()
		if chacha {
			aead, _ := chacha20poly1305.New(s[:]) // the length is right
			return aead
		}
		return gcm.New(&s)
	}}}
}

// batchFrom is the least number of bytes for which a call to the cipher library pays.
const batchFrom = 1 << 10

// Batcher returns the cipher for so many bytes of datagrams at once, or nil if they are to take AEAD singly.
func (k *Key) Batcher(bytes int) gcm.Batcher {
	if bytes < batchFrom {
		return nil
	}
	return gcm.BatcherOf(k.get())
}

// Nonce is scratch space, kept by each thread so that it is not allocated per packet.
type Nonce [12]byte

// Of returns Noise's nonce for a counter.
func (n *Nonce) Of(k *Key, counter uint64) []byte {
	if k.littleEndian {
		binary.LittleEndian.PutUint64(n[4:], counter)
	} else {
		binary.BigEndian.PutUint64(n[4:], counter)
	}
	return n[:]
}

// List moves k to a list, or with nil keeps it off any.
func (k *Key) List(in *Keys) {
	if k.list = in; in != nil && k.aead.Load() != nil {
		in.add(weak.Make(k.lazyCipher))
	}
}

// OpenAll unseals datagrams that a Batcher has been returned for.
func (k *Key) OpenAll(ops []gcm.Op) { gcm.BatcherOf(k.get()).OpenAll(ops) }
