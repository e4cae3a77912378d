package seal

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"laneway/internal/config"
)

// The labels under which keys are derived, each with a use of its own.
const (
	labelBaseLane = "laneway v2 base lane"
	labelControl  = "laneway v2 control"
	labelLeg      = "laneway v2 leg "
	labelLanePSK  = "laneway v2 lane psk"
)

func derive(from []byte, label string) Secret {
	s, _ := hkdf.Expand(sha256.New, from, label, len(Secret{})) // the lengths are right
	return Secret(s)
}

// laneRoot returns the secret from which a direction's lane keys are derived: Noise's REKEY of Nebula's key, so
// that this serves only the cipher. No message ever takes that nonce.
func laneRoot(c config.Cipher, s Secret) []byte {
	k := NewKey(c, func() Secret { return s }, nil)
	return k.Seal(nil, new(Nonce).Of(&k, math.MaxUint64), make([]byte, len(s)), nil)[:len(s)]
}

// BaseLaneSecret returns that of one direction of a tunnel's own lane, given Nebula's key for that direction.
func BaseLaneSecret(c config.Cipher, nebula Secret) Secret {
	return derive(laneRoot(c, nebula), labelBaseLane)
}

// ControlSecret is the same for its lane control.
func ControlSecret(c config.Cipher, nebula Secret) Secret {
	return derive(laneRoot(c, nebula), labelControl)
}

// LanePSK returns the secret that binds a lane handshake to a tunnel, given the keys that its two ends send with.
func LanePSK(c config.Cipher, initiator, responder Secret) Secret {
	return derive(slices.Concat(laneRoot(c, initiator), laneRoot(c, responder)), labelLanePSK)
}

// LegSecret returns the source of a leg's key, given the secret of its direction of its lane.
func LegSecret(lane *Secret, leg uint16) func() Secret {
	return func() Secret { return derive(lane[:], string(binary.BigEndian.AppendUint16([]byte(labelLeg), leg))) }
}
