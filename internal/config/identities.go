package config

import (
	"net/url"
	"path"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

// A certificate's lifetime has the same default and the same least as an ephemeral token's.
const identityLifetime, leastIdentityLifetime = 12 * time.Hour, 30 * time.Second

// commonClaims say nothing of whose an ID token is.
var commonClaims = []string{"iss", "aud", "exp", "iat", "nbf"}

// Identity lets whoever has a certain ID token of OpenID Connect join a fleet, as an ephemeral host. A policy carries it as JSON.
type Identity struct {
	Issuer   string  `json:"issuer"`
	Audience string  `json:"audience"`
	Claims   []Claim `json:"claims"` // never empty, and all must hold
	// These are as for a token.
	Name     string        `json:"name,omitempty"`
	Groups   []string      `json:"groups,omitempty"`
	Lifetime time.Duration `json:"lifetime"`
}

// Claim holds if the value at a path of nested objects is one of some texts, or is a list that has one.
type Claim struct {
	Path   []string `json:"path"`
	Values []string `json:"values"`
}

func identity(v value) (Identity, error) {
	o, err := v.object("issuer", "audience", "claims", "name", "groups", "lifetime")
	if err != nil {
		return Identity{}, err
	}
	id := Identity{Lifetime: identityLifetime}
	required(o, "issuer", &id.Issuer, issuer)
	required(o, "audience", &id.Audience, filledWord)
	required(o, "claims", &id.Claims, claims)
	if name, _ := o.field("name"); name.node != nil { // an empty one would allow any
		id.Name, err = namePattern(name)
		o.check(err)
	}
	optional(o, "groups", &id.Groups, oneOrMore(filledWord))
	optional(o, "lifetime", &id.Lifetime, duration(leastIdentityLifetime))
	return id, o.err()
}

func filledWord(v value) (string, error) {
	w, err := word(v)
	if err == nil && (w == "" || v.isNull()) {
		err = v.errorf("is empty: fill it in")
	}
	return w, err
}

func namePattern(v value) (string, error) {
	w, err := filledWord(v)
	if _, bad := path.Match(w, ""); err == nil && bad != nil {
		err = v.expected("a name, or a pattern such as spot-*")
	}
	return w, err
}

func issuer(v value) (string, error) {
	w, err := word(v)
	if u, bad := url.Parse(w); err == nil && (bad != nil || u.Scheme != "https" || u.Host == "" || u.User != nil || u.RawQuery+u.Fragment != "") {
		err = v.expected("the https:// URL that the ID tokens have as iss")
	}
	return w, err
}

func claims(v value) ([]Claim, error) {
	all, err := claimsAt(v, nil)
	if err == nil && !slices.ContainsFunc(all, func(c Claim) bool { return !slices.Contains(commonClaims, c.Path[0]) }) {
		err = v.errorf("would admit every customer of the issuer: name a claim that only your own machines have, such as sub")
	}
	return all, err
}

// claimsAt fails as a whole if one claim does, since fewer would admit more.
func claimsAt(v value, at []string) (all []Claim, err error) {
	if v.kind != yaml.MappingNode || len(v.names) == 0 {
		return nil, v.expected(`claims, with a "name: value" on each line`)
	}
	for name, child := range v.entries() {
		claim := Claim{Path: append(slices.Clip(at), name.text)}
		if child.kind == yaml.MappingNode {
			nested, err := claimsAt(child, claim.Path)
			if err != nil {
				return nil, err
			}
			all = append(all, nested...)
			continue
		}
		if claim.Values, err = oneOrMore(filledWord)(child); err != nil {
			return nil, err
		} else if len(claim.Values) == 0 {
			return nil, child.errorf("lists no value")
		}
		all = append(all, claim)
	}
	return all, nil
}
