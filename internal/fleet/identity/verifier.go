package identity

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"laneway/internal/config"
)

const (
	// KeyMemory is how long a key is trusted after its issuer has withdrawn it. A new one is fetched as soon as a token names it.
	KeyMemory = 5 * time.Minute
	// fetchTime leaves a host the time to hear the outcome of two fetches.
	fetchTime = 5 * time.Second
	maxReply  = 1 << 20
	// Anybody can cause a fetch, by a token with an unknown key. These bound those to one issuer.
	fetchRate, fetchBurst = 1, 10
)

// algorithms leaves out those with a shared secret.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

// ErrUnreachable marks a failure that says nothing of the token.
var ErrUnreachable = errors.New("the authority cannot get the issuer's keys")

// Verifier is safe for concurrent use.
type Verifier struct {
	transport http.RoundTripper
	now       func() time.Time

	discovering singleflight.Group
	mu          sync.Mutex
	issuers     map[string]*issuer // of the rules alone
}

type issuer struct {
	client *http.Client
	// The Verifier's lock guards these. keys is nil until the issuer has answered.
	keys       oidc.KeySet
	discovered time.Time
}

// NewVerifier returns one that fetches nothing until it is used.
func NewVerifier(transport http.RoundTripper, now func() time.Time) *Verifier {
	return &Verifier{transport: transport, now: now, issuers: map[string]*issuer{}}
}

// Verify checks a token's signature and times. It asks only an issuer that one of the identities names, and leaves the rest to Proof.Match.
func (v *Verifier) Verify(ctx context.Context, token string, identities []config.Identity) (*Proof, error) {
	name, err := ClaimedIssuer(token)
	if err != nil {
		return nil, err
	}
	if !names(identities, name) {
		return nil, errUnknownIssuer(name)
	}
	keys, err := v.keysOf(name, identities)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	watched := &watchedKeys{KeySet: keys}
	verified, err := oidc.NewVerifier(name, watched, &oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: algorithms, Now: v.now}).Verify(ctx, token)
	if watched.unfetched != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, watched.unfetched)
	} else if err != nil {
		return nil, fmt.Errorf("the ID token is refused: %.300s", err.Error())
	}
	var claims json.RawMessage
	if err := cmp.Or(verified.Claims(&claims), checkSpelling(verified)); err != nil {
		return nil, err
	}
	return &Proof{Issuer: name, Subject: verified.Subject, Expires: verified.Expiry, audience: verified.Audience, claims: claims}, nil
}

// checkSpelling refuses a claim that the library would take for a standard one, as it ignores case. An issuer may let its customers add such claims.
func checkSpelling(token *oidc.IDToken) error {
	var claims map[string]json.RawMessage
	err := token.Claims(&claims)
	for name := range claims {
		for _, standard := range []string{"iss", "sub", "aud", "exp", "nbf"} {
			if name != standard && strings.EqualFold(name, standard) {
				return fmt.Errorf("the ID token is refused: its claim %q could pass for %s", name, standard)
			}
		}
	}
	return err
}

func names(identities []config.Identity, issuer string) bool {
	return slices.ContainsFunc(identities, func(id config.Identity) bool { return id.Issuer == issuer })
}

// keysOf starts afresh after KeyMemory, as the library would keep a key for ever.
func (v *Verifier) keysOf(name string, identities []config.Identity) (oidc.KeySet, error) {
	v.mu.Lock()
	maps.DeleteFunc(v.issuers, func(name string, _ *issuer) bool { return !names(identities, name) })
	if v.issuers[name] == nil {
		v.issuers[name] = &issuer{client: &http.Client{Timeout: fetchTime, Transport: guarded{v.transport, rate.NewLimiter(fetchRate, fetchBurst)}}}
	}
	i := v.issuers[name]
	keys, fresh := i.keys, v.now().Sub(i.discovered).Abs() < KeyMemory
	v.mu.Unlock()
	if fresh {
		return keys, nil
	}
	found, err, _ := v.discovering.Do(name, func() (any, error) { return v.discover(name, i) })
	if err != nil {
		return nil, err
	}
	return found.(oidc.KeySet), nil
}

func (v *Verifier) discover(name string, i *issuer) (oidc.KeySet, error) {
	ctx := oidc.ClientContext(context.Background(), i.client) // as several requests wait for it, and the keys outlast them
	provider, err := oidc.NewProvider(ctx, name)
	if err != nil {
		return nil, err
	}
	var document struct {
		Keys string `json:"jwks_uri"`
	}
	if err := provider.Claims(&document); err != nil {
		return nil, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	i.keys, i.discovered = oidc.NewRemoteKeySet(ctx, document.Keys), v.now()
	return i.keys, nil
}

// watchedKeys tells a failed fetch from a wrong signature, which the library's verifier makes into the same kind of error.
type watchedKeys struct {
	oidc.KeySet
	unfetched error
}

func (w *watchedKeys) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	payload, err := w.KeySet.VerifySignature(ctx, token)
	w.unfetched = errors.Unwrap(err) // a wrong signature has no cause
	return payload, err
}

// guarded bounds the requests to an issuer, and makes none without TLS, wherever it points or redirects.
type guarded struct {
	http.RoundTripper
	limit *rate.Limiter
}

func (g guarded) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		return nil, errors.New("that is not https")
	}
	if !g.limit.Allow() {
		return nil, errors.New("it has been asked too often: try again in a few seconds")
	}
	response, err := g.RoundTripper.RoundTrip(r)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxReply)
	}
	return response, err
}
