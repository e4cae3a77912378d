package protocol

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"unicode"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
)

const (
	// tokenFamily lets a scanner for secrets find a token. The digit after it is the format's.
	tokenFamily, tokenPrefix = "lwjoin", "lwjoin1_"
	// MaxToken bounds the text of a token.
	MaxToken  = 16 << 10
	secretLen = 16
)

// A token has only letters, digits and "_", so that no shell or YAML needs it quoted, and a double click selects it.
var tokenEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Token lets a host find a fleet, recognise it, and join it.
type Token struct {
	Key         policy.Key
	Secret      [secretLen]byte
	Authorities []config.HostPort
}

// IsPublic reports whether it has no secret, and so is for a host that has an ID token.
func (t Token) IsPublic() bool { return t.Secret == [secretLen]byte{} }

// TokenHash is all that an authority stores of a token's secret.
func TokenHash(secret []byte) string {
	sum := sha256.Sum256(secret)
	return hex.EncodeToString(sum[:])
}

// Encode returns the token's text.
func (t Token) Encode() string {
	b := slices.Concat(t.Key[:], t.Secret[:])
	for _, a := range t.Authorities {
		b = append(b, a.String()+" "...)
	}
	return tokenPrefix + tokenEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// IsToken reports whether text is meant for a token.
func IsToken(text string) bool { return strings.HasPrefix(bareToken(text), tokenFamily) }

// bareToken undoes what editors, mail and chat do to a long word, and drops lines of comment.
func bareToken(text string) string {
	var bare strings.Builder
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		for _, r := range line {
			if r != '`' && !unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Quotation_Mark) {
				bare.WriteRune(unicode.ToLower(r))
			}
		}
	}
	return bare.String()
}

// ParseToken reads a token as it was pasted. Its errors do not quote it.
func ParseToken(text string) (t Token, err error) {
	if len(text) > MaxToken {
		return t, errors.New("that is too long to be a token")
	}
	text = bareToken(text)
	encoded, current := strings.CutPrefix(text, tokenPrefix)
	switch {
	case text == "":
		return t, errors.New("the token is empty")
	case strings.Count(text, tokenPrefix) > 1:
		return t, errors.New("that is more than one token")
	case !strings.HasPrefix(text, tokenFamily):
		return t, errors.New("that is not a token: 'laneway fleet token' prints one, which starts with " + tokenPrefix)
	case !current && strings.Contains(text, "_"):
		return t, errors.New("a later version of Laneway made the token: upgrade this one")
	}
	damaged := errors.New("the token is cut short or mistyped: copy it again")
	b, err := tokenEncoding.DecodeString(encoded)
	end := len(b) - crc32.Size
	if err != nil || end < len(t.Key)+secretLen || crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return t, damaged
	}
	t.Key, t.Secret = policy.Key(b), [secretLen]byte(b[len(t.Key):])
	for address := range strings.FieldsSeq(string(b[len(t.Key)+secretLen : end])) {
		var a config.HostPort
		if a.UnmarshalText([]byte(address)) != nil {
			return Token{}, damaged
		}
		t.Authorities = append(t.Authorities, a)
	}
	return t, nil
}
