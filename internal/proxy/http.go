package proxy

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"time"

	"laneway/internal/config"
)

const (
	// maxRequest bounds a request's headers.
	maxRequest = 64 << 10
	// idleTime is how long a connection is kept for another request, to a client or to a server.
	idleTime = time.Minute
	// idlePerHost connections to one server are kept, which suits a copy's parallel transfers.
	idlePerHost = 64
)

// httpProxy takes CONNECT, and requests for http URLs.
type httpProxy struct {
	*Server
	plain httputil.ReverseProxy
}

func (s *Server) listenHTTP(addr netip.AddrPort) (io.Closer, error) {
	l, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	quiet := slog.NewLogLogger(slog.DiscardHandler, slog.LevelError) // the client is told, and Dial logs
	transport := &http.Transport{DialContext: s.dialHTTP, DisableCompression: true, IdleConnTimeout: idleTime, MaxIdleConnsPerHost: idlePerHost, MaxIdleConns: maxConnections}
	server := &http.Server{
		Handler: &httpProxy{s, httputil.ReverseProxy{
			Rewrite:       func(r *httputil.ProxyRequest) { r.Out.URL.RawQuery = r.In.URL.RawQuery }, // which it would tidy
			Transport:     transport,
			FlushInterval: -1,
			ErrorHandler:  func(w http.ResponseWriter, _ *http.Request, err error) { badGateway(w, err) },
			ErrorLog:      quiet,
		}},
		ReadHeaderTimeout: requestTime, IdleTimeout: idleTime, MaxHeaderBytes: maxRequest, ErrorLog: quiet,
	}
	context.AfterFunc(s.ctx, func() { _ = server.Close(); transport.CloseIdleConnections() })
	s.running.Go(func() {
		_ = server.Serve(limitedListener{l, make(chan struct{}, maxConnections)}) // until l is closed
		server.SetKeepAlivesEnabled(false)
	})
	return l, nil
}

func (s *Server) dialHTTP(ctx context.Context, _, hostPort string) (net.Conn, error) {
	to, err := config.ParseHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	return s.Dial(ctx, to)
}

func badGateway(w http.ResponseWriter, err error) {
	http.Error(w, "laneway: "+err.Error(), http.StatusBadGateway)
}

func (p *httpProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	credentials := http.Request{Header: http.Header{"Authorization": r.Header["Proxy-Authorization"]}}
	switch _, password, _ := credentials.BasicAuth(); {
	case !p.admits(password):
		w.Header().Set("Proxy-Authenticate", `Basic realm="laneway"`)
		http.Error(w, "laneway: this proxy needs userspace.password", http.StatusProxyAuthRequired)
	case r.Method == http.MethodConnect:
		p.connect(w, r)
	case r.URL.Scheme == "http":
		p.plain.ServeHTTP(w, r)
	default:
		http.Error(w, "laneway: this is a proxy, which takes CONNECT or a whole http URL", http.StatusBadRequest)
	}
}

func (p *httpProxy) connect(w http.ResponseWriter, r *http.Request) {
	to, err := config.ParseHostPort(r.Host)
	if err != nil {
		http.Error(w, "laneway: "+err.Error(), http.StatusBadRequest)
		return
	}
	remote, err := p.Dial(p.ctx, to) // not the request's context, which ends if the client has sent all that it has
	if err != nil {
		badGateway(w, err)
		return
	}
	c, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		remote.Reset()
		return
	}
	defer c.Close()
	early, _ := buffered.Peek(buffered.Reader.Buffered()) // it has them
	_, _ = io.WriteString(c, "HTTP/1.1 200 OK\r\n\r\n")   // Join finds any failure
	p.Join(newKernelStream(c.(*placed).TCPConn, early), remote)
}
