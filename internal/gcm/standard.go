//go:build !ipsecmb

package gcm

import "crypto/cipher"

func library(*[32]byte) cipher.AEAD { return nil }
