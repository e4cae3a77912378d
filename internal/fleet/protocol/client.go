package protocol

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/slackhq/nebula/cert"
)

// replyTime is how long an authority has for a request, beside the time that it may hold one.
const replyTime = 15 * time.Second

// Client talks to whichever authority of a fleet answers. One goroutine at a time may use it.
type Client struct {
	transport *http.Transport
	hello     *Hello
	user      *url.Userinfo
}

// NewClient returns a client that connects when it is first used.
func NewClient(d *Dialer) *Client {
	return &Client{transport: &http.Transport{DialTLSContext: d.dial, MaxResponseHeaderBytes: MaxRequest}}
}

// Close ends the connection. The next request makes another.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Hello is the one request that needs no key. Its answer never changes, so it is made once.
func (c *Client) Hello(ctx context.Context) (_ *Hello, err error) {
	if c.hello == nil {
		c.hello, err = call[Hello](ctx, c, HelloPath, struct{}{}, replyTime)
	}
	return c.hello, err
}

// Identify makes later requests prove a host's private key. Once it has succeeded it does nothing.
func (c *Client) Identify(ctx context.Context, curve cert.Curve, private []byte) error {
	if c.user != nil {
		return nil
	}
	hello, err := c.Hello(ctx)
	if err != nil {
		return err
	}
	if curve != hello.Curve {
		return fmt.Errorf("this host's key is for %s, and the fleet uses %s", curve, hello.Curve)
	}
	key, err := ExchangeKey(curve, private)
	if err != nil {
		return err
	}
	user := hex.EncodeToString(key.PublicKey().Bytes())
	secret, err := password(key, hello.Exchange, user)
	if err == nil {
		c.user = url.UserPassword(user, secret)
	}
	return err
}

// Join returns the host's certificate and the policy.
func (c *Client) Join(ctx context.Context, j Join) (*Update, error) {
	return call[Update](ctx, c, JoinPath, j, replyTime)
}

// Leave returns once a restore would not bring the host back.
func (c *Client) Leave(ctx context.Context) (*Update, error) {
	return call[Update](ctx, c, LeavePath, Leave{}, replyTime)
}

// Sync returns whatever is newer than s.
func (c *Client) Sync(ctx context.Context, s Sync) (*Update, error) {
	return call[Update](ctx, c, SyncPath, s, PollTime+replyTime)
}

// Restore returns once the authority has stored r.
func (c *Client) Restore(ctx context.Context, r Restore) error {
	_, err := call[Update](ctx, c, RestorePath, r, 2*replyTime)
	return err
}

func call[Reply, Request any](ctx context.Context, c *Client, path string, request Request, limit time.Duration) (*Reply, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("the authority did not answer in %v", limit))
	defer cancel()
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	status, body, err := c.post(ctx, path, body)
	if err != nil {
		return nil, err
	}
	if status != http.StatusOK {
		refusal := &Refusal{Status: status, Reason: http.StatusText(status)}
		_ = json.Unmarshal(body, refusal) // net/http's own refusals are not JSON
		if !refusal.Final() && !refusal.Stay {
			c.Close() // another authority may do better
		}
		return nil, refusal
	}
	reply := new(Reply)
	if err := json.Unmarshal(body, reply); err != nil {
		return nil, fmt.Errorf("reading the authority's reply: %w", err)
	}
	return reply, nil
}

func (c *Client) post(ctx context.Context, path string, body []byte) (status int, reply []byte, err error) {
	to := url.URL{Scheme: "https", User: c.user, Host: "authority", Path: path} // the Dialer chooses the address
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, to.String(), bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	r.Header.Set("Content-Type", "application/json")
	response, err := (&http.Client{Transport: c.transport}).Do(r)
	if errors.Is(err, io.EOF) {
		return 0, nil, errors.New("the authority closed the connection")
	} else if err != nil {
		return 0, nil, errors.Unwrap(err) // without the made-up URL
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(io.LimitReader(response.Body, MaxTransfer))
	return response.StatusCode, reply, err
}

// IsFinal reports whether a request that failed with err is not worth repeating.
func IsFinal(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Final() || errors.Is(err, ErrWrongFleet)
}

// Pause returns a random wait before a request that has failed is repeated. It is up to usual, beyond any time that the authority has asked for.
func Pause(err error, usual time.Duration) time.Duration {
	pause := usual/2 + rand.N(usual/2)
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		pause += time.Duration(min(refusal.RetryAfter, int(replyTime.Seconds()))) * time.Second
	}
	return pause
}

// IsForbidden reports whether the authority has refused the host or its token.
func IsForbidden(err error) bool { return HasStatus(err, http.StatusForbidden) }

// HasStatus reports whether err is a Refusal with an HTTP status.
func HasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Status == status
}
