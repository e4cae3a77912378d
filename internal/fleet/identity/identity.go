// Package identity checks the ID tokens of OpenID Connect with which hosts join, against the identities in the shared rules.
package identity

import (
	"bytes"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"laneway/internal/config"
)

// MaxToken bounds the text of an ID token.
const MaxToken = 16 << 10

// ErrMalformed is for text that is no ID token. It does not quote that.
var ErrMalformed = errors.New("that is not an ID token, which has three parts with dots between them")

// Proof is what an issuer has signed.
type Proof struct {
	Issuer, Subject string
	Expires         time.Time

	audience []string
	claims   []byte // JSON, exactly as it was signed
}

// Hash is the same for each form of one ID token. It is not a SHA-256, so that no text can be offered as a join token's secret for it.
func (p *Proof) Hash() string {
	sum := sha512.Sum512_256(p.claims)
	return hex.EncodeToString(sum[:])
}

// Match returns the first of the identities that the proof is of.
func (p *Proof) Match(identities []config.Identity) (config.Identity, error) {
	problem := errUnknownIssuer(p.Issuer)
	for _, id := range identities {
		if id.Issuer != p.Issuer {
			continue
		}
		i := slices.IndexFunc(id.Claims, func(c config.Claim) bool { return !holds(p.claims, c.Path, c.Values) })
		switch {
		case !slices.Contains(p.audience, id.Audience):
			problem = fmt.Errorf("the ID token is for the audience %.200q, and not for this fleet", p.audience)
		case i >= 0:
			problem = fmt.Errorf("the ID token's claim %s is missing, or is not one that the shared rules admit", strings.Join(id.Claims[i].Path, "."))
		default:
			return id, nil
		}
	}
	return config.Identity{}, problem
}

func errUnknownIssuer(issuer string) error {
	return fmt.Errorf("the shared rules have no identity with the issuer %.200q", issuer)
}

// holds compares a string by its text, and a number or a boolean as it is written.
func holds(value json.RawMessage, path, wanted []string) bool {
	if len(path) > 0 {
		var fields map[string]json.RawMessage
		return json.Unmarshal(value, &fields) == nil && holds(fields[path[0]], path[1:], wanted)
	}
	var text string
	var items []json.RawMessage
	switch value = bytes.TrimSpace(value); {
	case len(value) == 0, value[0] == '{', string(value) == "null":
		return false
	case json.Unmarshal(value, &items) == nil:
		return slices.ContainsFunc(items, func(item json.RawMessage) bool { return holds(item, nil, wanted) })
	case json.Unmarshal(value, &text) == nil:
		return slices.Contains(wanted, text)
	}
	return slices.Contains(wanted, string(value))
}

// ClaimedIssuer reads a token's iss, and verifies nothing.
func ClaimedIssuer(token string) (string, error) {
	parts := strings.Split(token, ".")
	if len(token) > MaxToken || len(parts) != 3 {
		return "", ErrMalformed
	}
	var claims struct {
		Issuer string `json:"iss"`
	}
	payload, err := base64.RawURLEncoding.DecodeString(parts[1])
	if err != nil || json.Unmarshal(payload, &claims) != nil || claims.Issuer == "" {
		return "", ErrMalformed
	}
	return claims.Issuer, nil
}
