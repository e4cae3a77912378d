package webproxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestAProxysAnswerIsTheOutcome(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch user, password, _ := (&http.Request{Header: http.Header{"Authorization": r.Header["Proxy-Authorization"]}}).BasicAuth(); {
		case user != "u" || password != "p@ss":
			w.WriteHeader(http.StatusProxyAuthRequired)
		case r.Host == "silent.test:443":
			<-r.Context().Done()
		default:
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			_, _ = io.WriteString(conn, "HTTP/1.0 200 Connection established\r\n\r\n")
			_, _ = io.Copy(conn, conn)
		}
	}))
	defer proxy.Close()
	addr := proxy.Listener.Addr().String()
	for _, c := range []struct {
		via, to string
		limit   time.Duration
		want    string
	}{
		{"http://u:p%40ss@" + addr, "relay.test:443", time.Minute, ""},
		{"http://u:wrong@" + addr, "relay.test:443", time.Minute, "407"},
		{"socks5://" + addr, "relay.test:443", time.Minute, "only an http or https proxy"},
		{"http://u:p%40ss@" + addr, "silent.test:443", time.Second, "deadline"},
	} {
		via, _ := url.Parse(c.via)
		ctx, cancel := context.WithTimeout(t.Context(), c.limit)
		conn, err := dialVia(ctx, new(net.Dialer), via, c.to)
		if cancel(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s by %s: %v, want %q", c.to, c.via, err, c.want)
		}
		if err == nil { // it outlasts its context
			_, _ = conn.Write([]byte{7})
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				t.Error(err)
			}
			_ = conn.Close()
		}
	}
}
