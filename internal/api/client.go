package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"strconv"
	"syscall"
	"time"
)

const (
	// DefaultTimeout is how long a daemon may take before it counts as frozen.
	DefaultTimeout = 3 * time.Second
	// PingWait is how long a daemon spends on one Ping, handshake included.
	PingWait = 5 * time.Second
	// workWait is how much longer it may take over a request that it has acknowledged. A reload waits for the disk, and for the kernel's rtnl lock.
	workWait = 30 * time.Second
)

// The reasons for getting no answer, for errors.Is.
var (
	ErrNotRunning = errors.New("no daemon is running")
	ErrFrozen     = errors.New("the daemon did not answer")
)

// Client talks to one daemon. It keeps no connection between calls, so it needs no closing.
type Client struct {
	// Timeout bounds each call, beyond the time that the call itself asks the daemon to spend.
	Timeout time.Duration

	socket string
	http   http.Client
}

// NewClient returns a client of the daemon behind a control socket.
func NewClient(socket string) *Client {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	return &Client{
		Timeout: DefaultTimeout,
		socket:  socket,
		http:    http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}},
	}
}

// Status returns the host and all its peers.
func (c *Client) Status(ctx context.Context) (*Status, error) { return c.Query(ctx, Query{}) }

// Query returns part of the status.
func (c *Client) Query(ctx context.Context, q Query) (*Status, error) {
	args := url.Values{
		"peer":     {q.Peer},
		"no_peers": {strconv.FormatBool(q.NoPeers)},
		"collect":  {strconv.FormatBool(q.Collect)},
		"sample":   {q.Sample.String()},
		"lines":    {"true"},
	}
	return exchange(ctx, c, http.MethodGet, "status", args, q.Sample, readLines)
}

// Ping probes every session with a peer once. Given an address, it first makes a tunnel if there is none.
func (c *Client) Ping(ctx context.Context, peer string) (*Ping, error) {
	return call[*Ping](ctx, c, http.MethodPost, "ping", url.Values{"peer": {peer}}, PingWait)
}

// ClosePeer ends the tunnels to a peer, with their lanes, and tells the peer.
func (c *Client) ClosePeer(ctx context.Context, peer string) (*Closed, error) {
	return call[*Closed](ctx, c, http.MethodPost, "close", url.Values{"peer": {peer}}, 0)
}

// Reload makes the daemon read its configuration again, as SIGHUP does.
func (c *Client) Reload(ctx context.Context) (*Reload, error) {
	return call[*Reload](ctx, c, http.MethodPost, "reload", url.Values{"acknowledge": {"true"}}, 0)
}

// Doctor runs every health check, and returns the passed ones too.
func (c *Client) Doctor(ctx context.Context) ([]Finding, error) {
	return call[[]Finding](ctx, c, http.MethodGet, "doctor", nil, 0)
}

// Profile returns a pprof profile of a kind in ProfileKinds. Only "cpu" uses the duration.
func (c *Client) Profile(ctx context.Context, kind string, duration time.Duration) ([]byte, error) {
	if kind != "cpu" {
		duration = 0
	}
	return exchange(ctx, c, http.MethodPost, "profile", url.Values{"kind": {kind}, "duration": {duration.String()}}, duration, io.ReadAll)
}

func call[Reply any](ctx context.Context, c *Client, method, name string, args url.Values, extra time.Duration) (Reply, error) {
	return exchange(ctx, c, method, name, args, extra, func(body io.Reader) (reply Reply, err error) {
		err = json.NewDecoder(body).Decode(&reply)
		return reply, err
	})
}

// exchange makes a request, and has read take the answer unless that is a refusal.
func exchange[Reply any](ctx context.Context, c *Client, method, name string, args url.Values, extra time.Duration, read func(io.Reader) (Reply, error)) (none Reply, _ error) {
	limit := c.Timeout + extra
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	giveUp := func(after time.Duration) *time.Timer {
		return time.AfterFunc(after, func() { cancel(c.frozen(after)) })
	}
	unread, unfinished := giveUp(limit), giveUp(limit+workWait)
	defer unread.Stop()
	defer unfinished.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		unread.Stop()
		return nil
	}})
	req, err := http.NewRequestWithContext(ctx, method, "http://laneway/v1/"+name+"?"+args.Encode(), nil)
	if err != nil {
		return none, err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return none, c.explain(err, limit)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		var refusal Error
		if json.NewDecoder(resp.Body).Decode(&refusal) != nil || refusal.Message == "" {
			refusal.Message = fmt.Sprintf("%s answered %q to %s", c.socket, resp.Status, name)
		}
		return none, &refusal
	}
	unread.Stop() // a hub's status can take longer than that to read
	reply, err := read(resp.Body)
	if errors.Is(err, ErrFrozen) {
		return none, err
	} else if err != nil {
		return none, fmt.Errorf("reading the answer from %s: %w", c.socket, err)
	}
	return reply, nil
}

func (c *Client) frozen(after time.Duration) error {
	return fmt.Errorf("%w at %s within %v: it is stopped, stuck, starved of CPU or out of file descriptors", ErrFrozen, c.socket, after)
}

func (c *Client) explain(err error, limit time.Duration) error {
	if request, ok := errors.AsType[*url.Error](err); ok {
		err = request.Err // the made-up URL would only mislead
	}
	switch {
	case errors.Is(err, ErrFrozen):
		return err
	case errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w at %s", ErrNotRunning, c.socket)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, syscall.EAGAIN): // EAGAIN is a full backlog
		return c.frozen(limit)
	case errors.Is(err, syscall.EACCES):
		return fmt.Errorf("%w: %s is open only to the daemon's user and root, so try sudo", syscall.EACCES, c.socket)
	}
	return fmt.Errorf("talking to %s: %w", c.socket, err)
}
