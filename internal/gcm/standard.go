//go:build !ipsecmb

package gcm

import "crypto/cipher"

var libraries []func(key *[32]byte) cipher.AEAD
