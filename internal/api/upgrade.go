package api

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"
)

// upgradeWait outlasts the daemon's own limits on a new process.
const upgradeWait = 45 * time.Second

// Upgrade reports on a handover. One that failed is an Error.
type Upgrade struct {
	// PID and Version are those of the process that now carries the traffic.
	PID     int    `json:"pid,omitempty"`
	Version string `json:"version,omitempty"`
	Peers   int    `json:"peers"`
	// NeedsRestart, if set, says why nothing was handed over, though a restart should work.
	NeedsRestart string `json:"needs_restart,omitempty"`
}

// WithUpgrade adds the one request that outlasts a Backend.
func WithUpgrade(rest http.Handler, upgrade func(context.Context) (*Upgrade, error)) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", rest)
	mux.Handle("POST /v1/upgrade", answer(func(r *http.Request) (*Upgrade, error) { return upgrade(r.Context()) }))
	return mux
}

type cutShortKey struct{}

// Resuming sends a request back to the socket if a handover has cut it short. Whichever process carries on finds it there.
func Resuming(h http.Handler, cutShort func(error) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), cutShortKey{}, cutShort)))
	})
}

// resumed reports whether a request that has failed is to be made again, and has told the client so.
func resumed(w http.ResponseWriter, r *http.Request, err error) bool {
	cutShort, ok := r.Context().Value(cutShortKey{}).(func(error) bool)
	if !ok || !cutShort(err) {
		return false
	}
	w.Header().Set("Connection", "close")
	http.Redirect(w, r, r.URL.RequestURI(), http.StatusTemporaryRedirect)
	return true
}

// Upgrade makes the daemon hand over to the binary that is now at its path.
func (c *Client) Upgrade(ctx context.Context) (*Upgrade, error) {
	reply, err := call[*Upgrade](ctx, c, http.MethodPost, "upgrade", nil, upgradeWait)
	if refusal, ok := errors.AsType[*Error](err); ok && strings.HasSuffix(refusal.Message, `"404 Not Found" to upgrade`) {
		return &Upgrade{NeedsRestart: "the running daemon is too old to hand over, so this needs a restart"}, nil
	}
	return reply, err
}
