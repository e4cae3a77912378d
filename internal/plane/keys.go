package plane

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"golang.org/x/crypto/chacha20poly1305"

	"laneway/internal/config"
	"laneway/internal/gcm"
)

// secret is a key, or what keys are derived from.
type secret = [32]byte

// The labels under which keys are derived, each with a use of its own.
const (
	labelBaseLane = "laneway v2 base lane"
	labelControl  = "laneway v2 control"
	labelLeg      = "laneway v2 leg "
	labelLanePSK  = "laneway v2 lane psk"
)

func derive(from []byte, label string) secret {
	return secret(must(hkdf.Expand(sha256.New, from, label, len(secret{}))))
}

// laneRoot returns the secret from which a direction's lane keys are derived: Noise's REKEY of Nebula's key, so
// that this serves only the cipher. No message ever takes that nonce.
func laneRoot(c config.Cipher, s secret) []byte {
	k := newKey(c, func() secret { return s }, false, nil)
	return k.Seal(nil, new(nonce).of(&k, math.MaxUint64), make([]byte, len(s)), nil)[:len(s)]
}

func legSecret(lane *secret, leg uint16) func() secret {
	return func() secret { return derive(lane[:], string(binary.BigEndian.AppendUint16([]byte(labelLeg), leg))) }
}

// must is for calls that fail only on a wrong key length, which secret rules out.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// key is one direction's AEAD.
type key struct {
	*lazyCipher
	littleEndian bool
}

// newKey calls source when the key is used, on any thread, and perhaps again later.
func newKey(c config.Cipher, source func() secret, bulk bool, list *expandedKeys) key {
	chacha := c == config.CipherChaChaPoly
	return key{littleEndian: chacha, lazyCipher: &lazyCipher{list: list, patience: firstIdleSweeps, expand: func() cipher.AEAD {
		s := source()
		if chacha {
			return must(chacha20poly1305.New(s[:]))
		}
		return gcm.New(&s, bulk)
	}}}
}

func (l *Lane) newKey(source func() secret) key {
	p := l.tunnel.plane
	return newKey(p.cfg.Cipher, source, l.number != 0, &p.keys)
}

// batchFrom is the least number of bytes for which a call to the cipher library pays.
const batchFrom = 1 << 10

// batcher returns the cipher for so many bytes of datagrams at once, or nil if they are to take AEAD singly.
func (k *key) batcher(bytes int) gcm.Batcher {
	if bytes < batchFrom {
		return nil
	}
	return gcm.BatcherOf(k.get())
}

// nonce is scratch space, kept by each thread so that it is not allocated per packet.
type nonce [12]byte

// of returns Noise's nonce for a counter.
func (n *nonce) of(k *key, counter uint64) []byte {
	if k.littleEndian {
		binary.LittleEndian.PutUint64(n[4:], counter)
	} else {
		binary.BigEndian.PutUint64(n[4:], counter)
	}
	return n[:]
}
