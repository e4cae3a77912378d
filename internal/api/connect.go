package api

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"
)

// connectWait outlasts the daemon's own limit on a connection.
const connectWait = 25 * time.Second

// Stream is a connection to a host of the overlay, as either end of the control socket has it. A Unix
// socket cannot be reset, so the bytes of each direction go in chunks, and an end without the last one is a failure.
type Stream struct {
	conn   net.Conn
	reader io.Reader
	writer io.WriteCloser
}

func newStream(conn net.Conn, buffered *bufio.Reader) *Stream {
	return &Stream{conn, httputil.NewChunkedReader(buffered), httputil.NewChunkedWriter(conn)}
}

func (s *Stream) Read(b []byte) (int, error)  { return s.reader.Read(b) }
func (s *Stream) Write(b []byte) (int, error) { return s.writer.Write(b) }

// CloseWrite ends this direction.
func (s *Stream) CloseWrite() error { return s.writer.Close() }

// Close fails the peer's reads, unless CloseWrite came first.
func (s *Stream) Close() error { return s.conn.Close() }

// Reset is Close.
func (s *Stream) Reset() { _ = s.Close() }

// WithConnect adds the request for a Stream. If dial succeeds, carry is called, and must close the stream.
func WithConnect(rest http.Handler, dial func(ctx context.Context, hostPort string) (carry func(*Stream), err error)) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", rest)
	mux.HandleFunc("POST /v1/connect", func(w http.ResponseWriter, r *http.Request) {
		carry, err := dial(r.Context(), r.FormValue("to"))
		if err != nil {
			refuse(w, err)
			return
		}
		conn, buffered, _ := http.NewResponseController(w).Hijack()             // HTTP/1 allows it
		_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n") // carry finds any failure
		carry(newStream(conn, buffered.Reader))
	})
	return mux
}

// Connect has a daemon in user space make a TCP connection to a host of the overlay.
func (c *Client) Connect(ctx context.Context, hostPort string) (_ *Stream, err error) {
	limit := c.Timeout + connectWait
	conn, err := new(net.Dialer).DialContext(ctx, "unix", c.socket)
	if err != nil {
		return nil, c.explain(err, limit)
	}
	defer func() {
		if err != nil {
			_ = conn.Close()
		}
	}()
	_ = conn.SetDeadline(time.Now().Add(limit))
	defer conn.SetDeadline(time.Time{}) //nolint:errcheck // it fails only once conn is closed
	request := &http.Request{Method: http.MethodPost, URL: &url.URL{Host: "laneway", Path: "/v1/connect", RawQuery: url.Values{"to": {hostPort}}.Encode()}}
	if err := request.Write(conn); err != nil {
		return nil, c.explain(err, limit)
	}
	buffered := bufio.NewReader(conn)
	reply, err := http.ReadResponse(buffered, request)
	if err != nil {
		return nil, c.explain(err, limit)
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusSwitchingProtocols {
		return newStream(conn, buffered), nil
	}
	var refusal Error
	if json.NewDecoder(reply.Body).Decode(&refusal) != nil {
		return nil, errors.New("the running daemon is an older version that cannot do this: upgrade or restart it")
	}
	return nil, &refusal
}
