package plane

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"laneway/internal/config"
	"laneway/internal/seal"
)

// secret is a key, or what keys are derived from.
type secret = seal.Secret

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
	k := seal.NewKey(c, func() secret { return s }, false, nil)
	return k.Seal(nil, new(seal.Nonce).Of(&k, math.MaxUint64), make([]byte, len(s)), nil)[:len(s)]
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

func (l *Lane) newKey(source func() secret) seal.Key {
	p := l.tunnel.plane
	return seal.NewKey(p.cfg.Cipher, source, l.number != 0, &p.keys)
}
