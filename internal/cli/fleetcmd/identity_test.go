package fleetcmd

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/identity"
	"laneway/internal/fleet/protocol"
)

// issuer is one of OpenID Connect, which a rig's rules trust.
type issuer struct {
	*rig
	url, public string
	key         *ecdsa.PrivateKey
	keyID       string
	serving     atomic.Pointer[oidctest.Server] // nil while it is down
	requests    atomic.Int64
}

func newIssuer(t *testing.T) *issuer {
	i := &issuer{rig: newRig(t)}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		i.requests.Add(1)
		if s := i.serving.Load(); s != nil {
			s.ServeHTTP(w, r)
		} else {
			http.Error(w, "down", http.StatusBadGateway)
		}
	}))
	t.Cleanup(server.Close)
	i.url, i.issuers = server.URL, server.Client().Transport
	i.rotate()
	i.serve().lighthouse()
	wantText(t, i.run("policy", i.rules("relays:", fmt.Sprintf(`identities:
  - {issuer: %q, audience: farm, claims: {sub: [render, gpu], cloud: {project: 7, zones: a}}, groups: [spot], name: "spot-*", lifetime: 2h}
relays:`, i.url))), `Other identities that may join\.`, "touches 0 hosts")
	i.public = i.token("--public")
	return i
}

// rotate has the issuer publish one key, which is new.
func (i *issuer) rotate() {
	var err error
	i.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(i.t, err)
	i.keyID = rand.Text()
	s := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: i.key.Public(), KeyID: i.keyID, Algorithm: oidc.ES256}}}
	s.SetIssuer(i.url)
	i.serving.Store(s)
}

// idToken returns a sound one, but for some pairs of old and new text in its claims.
func (i *issuer) idToken(edits ...string) string {
	claims := fmt.Sprintf(`{"iss":%q,"aud":["farm"],"sub":"render","cloud":{"project":7,"zones":["a","b"]},"jti":%q,"exp":%d}`, i.url, rand.Text(), i.now().Add(time.Hour).Unix())
	return oidctest.SignIDToken(i.key, i.keyID, oidc.ES256, strings.NewReplacer(edits...).Replace(claims))
}

func (i *issuer) joins(h *host, idToken string, flags ...string) error {
	file := write(i.t, filepath.Join(i.t.TempDir(), "id-token"), idToken)
	return h.tryJoin(append([]string{i.public, "--id-token-file", file, "--name", "spot-" + filepath.Base(h.dir)}, flags...)...)
}

func TestAnIDTokenAdmitsOneHost(t *testing.T) {
	t.Parallel()
	i := newIssuer(t)
	backup, idToken, spot := i.backUp(), i.idToken(), i.newHost()
	check(t, i.joins(spot, "\ufeff\""+idToken+"\"\r\n"))
	check(t, i.joins(spot, idToken)) // as after a reply that was lost
	check(t, spot.load())
	if row := i.row(spot.cert().Name()); !row.Ephemeral || !slices.Equal(row.Groups, []string{"spot"}) || time.Until(row.Expires).Round(time.Hour) != 2*time.Hour {
		t.Errorf("it is %+v", row)
	}
	wantText(t, i.run("log"), ` as render of `+i.url+` +join +spot-`)

	i.restore(backup).serve()
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	end := len(idToken) - 1
	for _, same := range []string{idToken, idToken[:end] + string(alphabet[strings.IndexByte(alphabet, idToken[end])^1])} { // by a spare bit
		wantError(t, i.joins(i.newHost(), same), "this ID token has been used")
	}
	wantError(t, i.joins(spot, i.idToken()), "is for a new key")
	wantError(t, i.joins(i.newHost(), i.idToken(), "--name", "files"), `for hosts named spot-\*`)
	i.run("policy", "--revert")
	wantError(t, i.joins(i.newHost(), i.idToken()), "no identity with the issuer")
}

func TestWrongIDTokensAreRefused(t *testing.T) {
	t.Parallel()
	i := newIssuer(t)
	sound := strings.Split(i.idToken(), ".")
	header := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	for _, c := range []struct{ idToken, why string }{
		{i.idToken(`["farm"]`, `"farm2"`), "is for the audience"},
		{i.idToken(`"aud":["farm"],`, ``), "is for the audience"},
		{i.idToken(`"render"`, `"Render"`), "claim sub"},
		{i.idToken(`:7,`, `:70,`), "claim cloud.project"},
		{i.idToken(`:7,`, `:null,`), "claim cloud.project"},
		{i.idToken(`["a","b"]`, `["b"]`), "claim cloud.zones"},
		{i.idToken(`"cloud"`, `"Cloud"`), "claim cloud.project"},
		{i.idToken(`"exp":`, `"exp":1,"was":`), "expired"},
		{i.idToken(`"exp":`, `"was":`), "expired"},
		{i.idToken(`"exp":`, `"nbf":99999999999,"exp":`), "before the nbf"},
		{i.idToken(`"aud":["farm"]`, `"aud":"other","AUD":"farm"`), "could pass for aud"},
		{i.idToken(`"exp":`, `"exp":1,"Exp":`), "could pass for exp"},
		{i.idToken(`"iss":`, `"iss":"https://other.example.org","i\u017fs":`), "could pass for iss"}, // a long s
		{i.idToken(i.url, i.url+"/other"), "no identity with the issuer"},
		{sound[0] + "." + strings.Split(i.idToken(), ".")[1] + "." + sound[2], "failed to verify"},
		{header(`{"alg":"none"}`) + "." + sound[1] + ".", "malformed"},
		{header(`{"alg":"HS256"}`) + "." + sound[1] + "." + sound[2], "malformed"},
		{"<html>Not found</html>", "id-token: that is not an ID token"},
		{strings.Repeat("a", identity.MaxToken+1), "larger than 16 KiB"},
	} {
		wantError(t, i.joins(i.newHost(), c.idToken), c.why)
	}
	wantError(t, i.newHost().tryJoin(i.public), "needs --id-token-file")
	wantError(t, i.newHost().tryJoin(i.token(), "--id-token-file", "x"), "this token has a secret")
	wantError(t, i.newHost().tryJoin(i.public, "--id-token-file", i.idToken()), "^--id-token-file takes a path")
	_, err := i.applicant(i.public).join(t.Context(), "spot-x")
	wantError(t, err, "does not know this token")
	if hosts := i.status().Hosts; len(hosts) != 1 {
		t.Errorf("the fleet has %+v", hosts)
	}
}

func TestAnIssuersKeysAreFollowed(t *testing.T) {
	t.Parallel()
	i := newIssuer(t)
	check(t, i.joins(i.newHost(), i.idToken()))
	i.rotate()
	check(t, i.joins(i.newHost(), i.idToken()))

	withdrawn := i.idToken()
	i.rotate()
	i.ahead.Store(int64(identity.KeyMemory))
	wantError(t, i.joins(i.newHost(), withdrawn), "failed to verify")

	i.rotate()
	up := i.serving.Swap(nil)
	_, err := i.newHostsRequest(i.idToken())
	wantError(t, err, "cannot get the issuer's keys")
	before, began := i.requests.Load(), time.Now()
	for range 40 {
		_, _ = i.newHostsRequest(withdrawn)
	}
	if asked := i.requests.Load() - before; float64(asked) > 11+time.Since(began).Seconds() {
		t.Errorf("40 wrong tokens made %d requests in %v", asked, time.Since(began))
	}
	i.serving.Store(up)
	check(t, i.joins(i.newHost(), i.idToken()))
}

func (i *issuer) newHostsRequest(idToken string) (*protocol.Update, error) {
	a := i.applicant(i.public)
	defer a.Close()
	check(i.t, a.Identify(i.t.Context(), cert.Curve_CURVE25519, a.key.Private))
	return a.Join(i.t.Context(), protocol.Join{IDToken: idToken, Name: "spot-x"})
}

func TestIdentitiesThatWouldAdmitTooManyAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	for identity, why := range map[string]string{
		`audience: farm`:                                  "claims is missing",
		`claims: {sub: a}`:                                "audience is missing",
		`audience: farm, claims: {}`:                      "expected claims",
		`audience: farm, claims: {aud: farm}`:             "every customer of the issuer",
		`audience: farm, claims: {sub: a, project: }`:     "project",
		`audience: farm, claims: {sub: a, project: ""}`:   "project: is empty",
		`audience: farm, claims: {sub: a, project: []}`:   "project: lists no value",
		`audience: farm, claims: {sub: a, cloud: {}}`:     "cloud: expected claims",
		`audience: farm, claims: {sub: a, sub: b}`:        "repeated",
		`audience: farm, claims: {sub: a}, name: ""`:      "name: is empty",
		`audience: farm, claims: {sub: a}, claim: {b: c}`: "Did you mean claims",
	} {
		r.refuses(why, "policy", r.rules("relays:", "identities: [{issuer: 'https://id.example.org', "+identity+"}]\nrelays:"))
	}
	r.refuses("https:// URL", "policy", r.rules("relays:", "identities: [{issuer: 'http://id.example.org', audience: farm, claims: {sub: a}}]\nrelays:"))
}
