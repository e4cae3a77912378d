// Package webproxy makes TCP connections through the proxy that HTTPS_PROXY and NO_PROXY name.
package webproxy

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
)

// maxReply bounds the headers of a proxy's answer.
const maxReply = 64 << 10

// Dial is for a protocol in which the client speaks first, as TLS does. The proxy looks the name up, and has the dialer's Timeout.
// It calls direct if there is no proxy, or that fails: one that is meant for the web may refuse other ports.
func Dial(ctx context.Context, dialer *net.Dialer, hostPort string, direct func() (net.Conn, error)) (net.Conn, error) {
	via, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: hostPort}}) // it fails only under CGI
	if via == nil {
		return direct()
	}
	ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
	defer cancel()
	conn, refusal := dialVia(ctx, dialer, via, hostPort)
	if refusal == nil {
		return conn, nil
	}
	conn, err := direct()
	if err != nil {
		err = errors.New("by HTTPS_PROXY " + via.Host + ": " + refusal.Error() + "; and directly: " + err.Error())
	}
	return conn, err
}

func dialVia(ctx context.Context, dialer *net.Dialer, via *url.URL, hostPort string) (net.Conn, error) {
	if via.Scheme != "http" && via.Scheme != "https" {
		return nil, fmt.Errorf("only an http or https proxy can be used, and not %s", via.Scheme)
	}
	conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(via.Hostname(), cmp.Or(via.Port(), via.Scheme)))
	if err != nil {
		return nil, err
	}
	raw := conn
	keepOpen := context.AfterFunc(ctx, func() { _ = raw.Close() })
	if via.Scheme == "https" {
		conn = tls.Client(raw, &tls.Config{ServerName: via.Hostname()})
	}
	err = connect(conn, via.User, hostPort)
	if !keepOpen() {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

func connect(conn net.Conn, user *url.Userinfo, hostPort string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: hostPort}, Host: hostPort, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxReply)), request)
	if err == nil && reply.StatusCode/100 != 2 {
		err = fmt.Errorf("it answered %q", reply.Status)
	}
	return err
}
