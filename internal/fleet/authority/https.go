package authority

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/net/netutil"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

const (
	maxConnections = 1 << 16
	maxHeaderBytes = 4 << 10
	// headerTime also bounds the TLS handshake.
	headerTime  = 10 * time.Second
	requestTime = 30 * time.Second
)

// caller is the sender of a request, who has proved a key.
type caller struct {
	key  []byte
	addr netip.AddrPort
	conn *connection
}

func (c caller) id() string { return store.HostID(c.key) }

func (a *authority) serveHTTPS(ctx context.Context, listener net.Listener) error {
	key, template := a.Keys.Signing, protocol.Template(a.Addresses)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+protocol.HelloPath, func(w http.ResponseWriter, _ *http.Request) {
		reply(w, http.StatusOK, protocol.Hello{Curve: a.Keys.Curve, Exchange: a.Keys.Exchange.PublicKey().Bytes(), DryRuns: true})
	})
	mux.Handle("POST "+protocol.JoinPath, endpoint[protocol.Join, protocol.Update]{a, protocol.MaxRequest, a.screenSource, a.join})
	mux.Handle("POST "+protocol.SyncPath, endpoint[protocol.Sync, protocol.Update]{a, protocol.MaxRequest, a.screenStranger, a.sync})
	mux.Handle("POST "+protocol.LeavePath, endpoint[protocol.Leave, protocol.Update]{a, protocol.MaxRequest, a.screenStranger, a.leave})
	mux.Handle("POST "+protocol.RestorePath, endpoint[protocol.Restore, protocol.Update]{a, protocol.MaxTransfer, a.screenRestore, a.restore})
	mux.Handle("POST "+protocol.ListedPath, endpoint[protocol.Lookup, policy.Holders]{a, protocol.MaxRequest, a.screenMember, (&holders{authority: a, turn: newTurn()}).lookUp})
	if a.Summaries != nil {
		mux.Handle("POST "+protocol.SummaryPath, endpoint[protocol.Summary, protocol.Receipt]{a, protocol.MaxSummary, a.screenSynced, a.takeSummary})
	}
	server := &http.Server{
		Handler: mux, BaseContext: func(net.Listener) context.Context { return ctx }, ErrorLog: slog.NewLogLogger(a.Log.Handler(), slog.LevelDebug),
		ConnContext: withConnection, MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTime, ReadTimeout: requestTime, WriteTimeout: 2 * requestTime,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	err = server.Serve(tls.NewListener(netutil.LimitListener(listener, maxConnections), &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
	}))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// screenSource refuses a source that has lately been refused too often.
func (a *authority) screenSource(_ context.Context, from caller) error {
	if a.failures.tooMany(from.addr.Addr()) {
		return protocol.Refuse(http.StatusTooManyRequests, "%s makes too many requests: wait a moment", from.addr.Addr())
	}
	return nil
}

// screenStranger is screenSource, but spares the members that share an address with such a source.
func (a *authority) screenStranger(ctx context.Context, from caller) error {
	if err := a.screenSource(ctx, from); err != nil && a.screenMember(ctx, from) != nil {
		return err
	}
	return nil
}

// screenRestore allows a source no more of these large requests than it would have failures.
func (a *authority) screenRestore(ctx context.Context, from caller) error {
	if err := a.screenSource(ctx, from); err != nil {
		return err
	}
	a.failures.count(from.addr.Addr())
	if _, invited := a.invitations.get(from); invited {
		return nil
	}
	return a.screenMember(ctx, from)
}

func (a *authority) screenMember(ctx context.Context, from caller) error {
	h, err := store.Read(ctx, a.Store, func(tx *store.Tx) (*store.Host, error) { return tx.Host(from.id()) })
	if err == nil && (h == nil || h.ShutOut() || h.Ended(a.Now())) {
		return forbid("that key is not one of this fleet's hosts'")
	}
	return err
}

func forbid(format string, args ...any) error {
	return protocol.Refuse(http.StatusForbidden, format, args...)
}

// endpoint serves one kind of request.
type endpoint[T, Reply any] struct {
	*authority
	limit  int64
	screen func(context.Context, caller) error // before the body is read
	handle func(context.Context, caller, *T) (*Reply, error)
}

func (e endpoint[T, Reply]) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	from := caller{addr: netip.MustParseAddrPort(r.RemoteAddr), conn: r.Context().Value(connectionKey{}).(*connection)}
	update, err := e.answer(w, r, from)
	if err == nil {
		e.count(r, http.StatusOK)
		reply(w, http.StatusOK, update)
		return
	}
	refusal, meant := errors.AsType[*protocol.Refusal](err)
	delay, delayed := errors.AsType[admin.Delay](err)
	switch {
	case delayed:
		refusal = protocol.Refuse(http.StatusServiceUnavailable, "%v", delay)
	case errors.Is(err, context.DeadlineExceeded) && !e.lacksDatabase(): // it has waited behind the others
		refusal = errBusy()
	case !meant:
		if r.Context().Err() == nil {
			e.Log.Error("A request failed", "path", r.URL.Path, "from", from.addr, "error", err)
		}
		refusal = noDatabase.refusal()
	case refusal.Final():
		e.failures.count(from.addr.Addr())
		e.Log.Info("Refused a request", "path", r.URL.Path, "from", from.addr, "reason", refusal.Reason)
	}
	e.count(r, refusal.Status)
	reply(w, refusal.Status, refusal)
}

// count leaves out a request whose host has gone.
func (a *authority) count(r *http.Request, status int) {
	if a.Answered != nil && r.Context().Err() == nil {
		a.Answered(r.URL.Path, status)
	}
}

func (e endpoint[T, Reply]) answer(w http.ResponseWriter, r *http.Request, from caller) (_ *Reply, err error) {
	ctx, cancel := context.WithTimeout(r.Context(), requestTime)
	defer cancel()
	if from.key, err = from.conn.authenticate(r, e.Keys.Exchange); err != nil {
		return nil, cmp.Or(e.screenSource(ctx, from), err)
	}
	if e.lacksDatabase() { // at once, so that the host tries another authority
		return nil, noDatabase.refusal()
	}
	if err := e.screen(ctx, from); err != nil {
		return nil, err
	}
	// Only once the body has been read to its end does net/http notice that a connection closes.
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, e.limit))
	if _, long := errors.AsType[*http.MaxBytesError](err); long {
		return nil, protocol.Refuse(http.StatusRequestEntityTooLarge, "the request is larger than %d KiB", e.limit>>10)
	}
	request := new(T)
	if err == nil {
		err = json.Unmarshal(body, request)
	}
	if err != nil {
		return nil, protocol.Refuse(http.StatusBadRequest, "reading the request: %v", err)
	}
	return e.handle(ctx, from, request)
}

func reply[T any](w http.ResponseWriter, status int, body T) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // a host that misses the reply asks again
}
