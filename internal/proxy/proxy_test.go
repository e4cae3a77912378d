package proxy

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"laneway/internal/config"
)

var farPort = config.HostPort{Host: "far", Port: 7}

const (
	socksGreeting = "\x05\x01\x00"
	socksFarPort  = "\x03\x03far\x00\x07"
	socksDone     = "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"
)

// ways are the kinds of listener, each with what a client says first and hears first.
var ways = map[string]struct {
	cfg         config.Userspace
	says, hears string
}{
	"forward": {cfg: config.Userspace{Forward: []config.PortMap{{From: anyPort, To: farPort}}}},
	"socks5":  {config.Userspace{SOCKS5: anyPort}, socksGreeting + "\x05\x01\x00" + socksFarPort, "\x05\x00" + socksDone},
	"connect": {config.Userspace{HTTPProxy: anyPort}, "CONNECT FAR.:7 HTTP/1.1\r\nHost: far:7\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n"},
}

func TestAClientThatSendsAllAtOnceGetsAllBack(t *testing.T) {
	for name, way := range ways {
		for _, size := range []int{0, 5, smallBuffer, 3 << 20} {
			t.Run(fmt.Sprint(name, "/", size), func(t *testing.T) {
				r, data := newRig(t), make([]byte, size)
				_, _ = rand.Read(data)
				r.serveTCP(func(c *net.TCPConn) { // it answers only after the client's end
					all, _ := io.ReadAll(c)
					_, _ = c.Write(all)
				})
				c := r.dial("tcp", r.open(way.cfg))
				must(c.Write(append([]byte(way.says), data...)))
				_ = c.(*net.TCPConn).CloseWrite()
				if got, err := io.ReadAll(c); err != nil || string(got) != way.hears+string(data) {
					t.Errorf("got %d bytes, %.30q (%v)", len(got), got, err)
				}
			})
		}
	}
}

func TestAResetIsNoCleanEnd(t *testing.T) {
	for name, way := range ways {
		for cause, end := range map[string]func(r *rig, server *net.TCPConn){
			"the server":     func(_ *rig, c *net.TCPConn) { _ = c.SetLinger(0); _ = c.Close() },
			"its daemon":     func(r *rig, _ *net.TCPConn) { r.far.Close() },
			"our own daemon": func(r *rig, _ *net.TCPConn) { r.near.Close() },
		} {
			t.Run(name+"/"+cause, func(t *testing.T) {
				r, accepted := newRig(t), make(chan *net.TCPConn)
				r.serveTCP(func(c *net.TCPConn) { _, _ = c.Write([]byte{1}); accepted <- c; <-t.Context().Done() })
				c := r.dial("tcp", r.open(way.cfg))
				must(io.WriteString(c, way.says))
				must(io.ReadFull(c, make([]byte, len(way.hears)+1)))
				end(r, <-accepted)
				if _, err := io.ReadAll(c); !errors.Is(err, syscall.ECONNRESET) {
					t.Errorf("the client saw %v", err)
				}
			})
		}
	}
}

func TestReloadKeepsConnectionsAndChangesListeners(t *testing.T) {
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.serveTCP(func(c *net.TCPConn) { _, _ = io.Copy(c, c) })
			addr := r.open(way.cfg)
			c := r.dial("tcp", addr)
			must(io.WriteString(c, way.says+"a"))
			must(io.ReadFull(c, make([]byte, len(way.hears)+1)))
			if again := r.open(way.cfg); again != addr {
				t.Errorf("an unchanged listener moved to %s", again)
			}
			if r.open(config.Userspace{}) != "" || r.far.Reload(config.Userspace{}) != nil {
				t.Fatal("a listener is left")
			}
			must(io.WriteString(c, "b"))
			if got := make([]byte, 1); must(c.Read(got)) != 1 || got[0] != 'b' {
				t.Errorf("got %q", got)
			}
			if _, err := r.near.Dial(t.Context(), farPort); codeOf(err) != refused {
				t.Errorf("a port that is no longer exposed gives %v", err)
			}
			if n := r.lookups.Load(); n != 1 {
				t.Errorf("two connections took %d lookups", n)
			}
			r.serveTCP(func(*net.TCPConn) {}) // while its old connection lasts
		})
	}
}

func TestSOCKSRefusals(t *testing.T) {
	const failure = "\x00\x01\x00\x00\x00\x00\x00\x00"
	r := newRig(t)
	for _, c := range []struct{ name, password, says, hears string }{
		{"a closed port", "", socksGreeting + "\x05\x01\x00" + socksFarPort, "\x05\x00\x05\x05" + failure},
		{"loopback", "", socksGreeting + "\x05\x01\x00\x01\x7f\x00\x00\x01\x00\x07", "\x05\x00\x05\x03" + failure},
		{"an unknown name", "", socksGreeting + "\x05\x01\x00\x03\x01x\x00\x07", "\x05\x00\x05\x04" + failure},
		{"BIND", "", socksGreeting + "\x05\x02\x00" + socksFarPort, "\x05\x00\x05\x07" + failure},
		{"an unknown kind of address", "", socksGreeting + "\x05\x01\x00\x09", "\x05\x00\x05\x08" + failure},
		{"SOCKS4", "", "\x04", ""},
		{"no password", "pw", socksGreeting, "\x05\xff"},
		{"an empty password", "pw", "\x05\x01\x02\x01\x00\x00", "\x05\x02\x01\x01"},
		{"a wrong password", "pw", "\x05\x02\x00\x02\x01\x02pw\x01p", "\x05\x02\x01\x01"},
		{"the password, and a closed port", "pw", "\x05\x01\x02\x01\x00\x02pw\x05\x01\x00" + socksFarPort, "\x05\x02\x01\x00\x05\x05" + failure},
	} {
		conn := r.dial("tcp", r.open(config.Userspace{SOCKS5: anyPort, Password: c.password}))
		must(io.WriteString(conn, c.says))
		if got, err := io.ReadAll(conn); string(got) != c.hears || err != nil {
			t.Errorf("%s: %q (%v), want %q", c.name, got, err, c.hears)
		}
	}
}

func TestPlainRequestsPassUnchanged(t *testing.T) {
	r := newRig(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		fmt.Fprintf(w, "%s %s %s %q", req.Host, req.RequestURI, must(io.ReadAll(req.Body)), req.Header.Get("Proxy-Authorization")+req.Header.Get("Accept-Encoding"))
	}))
	defer server.Close()
	r.expose(server.Listener.Addr())
	addr := r.open(config.Userspace{HTTPProxy: anyPort, Password: "pw"})
	for _, c := range []struct{ password, url, want string }{
		{"pw", "http://far:7/a%2Fb?x=1;y=%zz", `200 OK far:7 /a%2Fb?x=1;y=%zz body ""`},
		{"pw", "http://far:8/", "502 Bad Gateway laneway: far:8: connection refused"},
		{"pw", server.URL, "not in the overlay"},
		{"p", "http://far:7/", "407 "},
	} {
		via := &url.URL{Scheme: "http", User: url.UserPassword("", c.password), Host: addr}
		client := http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(via), DisableCompression: true, DisableKeepAlives: true}}
		reply := must(client.Post(c.url, "text/plain", strings.NewReader("body")))
		if got := reply.Status + " " + string(must(io.ReadAll(reply.Body))); !strings.Contains(got, c.want) {
			t.Errorf("%s: %s, want %s", c.url, got, c.want)
		}
		_ = reply.Body.Close()
	}
}

func exchange(t *testing.T, c net.Conn, datagram []byte) {
	t.Helper()
	must(c.Write(datagram))
	got := make([]byte, maxDatagram)
	if got = got[:must(c.Read(got))]; !bytes.Equal(got, datagram) {
		t.Fatalf("%.30q came back as %.30q", datagram, got)
	}
}

func TestEachSenderOfUDPGetsItsOwnReplies(t *testing.T) {
	r := newRig(t)
	r.echoUDP()
	addr := r.open(config.Userspace{Forward: []config.PortMap{{From: anyPort, To: farPort, UDP: true}}})
	first := r.dial("udp", addr)
	exchange(t, first, nil)
	for i := range maxSessions + 1 { // which takes the first's place
		exchange(t, r.dial("udp", addr), fmt.Append(nil, i))
	}
	exchange(t, first, bytes.Repeat([]byte("fragments"), 5000))
}

func TestSOCKSCarriesUDPForOneClient(t *testing.T) {
	r := newRig(t)
	r.echoUDP()
	control := r.dial("tcp", r.open(config.Userspace{SOCKS5: anyPort}))
	must(io.WriteString(control, socksGreeting+"\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00"))
	reply := socksReader{from: control}
	if got := reply.take(5); string(got) != "\x05\x00\x05\x00\x00" {
		t.Fatalf("the reply begins %q", got)
	}
	relay := reply.address().String()
	client, stranger := r.dial("udp", relay), r.dial("udp", relay)
	const byName, byAddress = "\x00\x00\x00" + socksFarPort, "\x00\x00\x00\x01\x0a\x00\x00\x02\x00\x07"
	exchange(t, client, []byte(byName+"one"))
	must(io.WriteString(stranger, byName+"a stranger's"))
	must(io.WriteString(client, "\x00\x00\x01"+socksFarPort+"a fragment"))
	exchange(t, client, []byte(byName+"two"))
	exchange(t, client, []byte(byAddress+"three"))
}

func FuzzSOCKS(f *testing.F) {
	f.Add([]byte("\x00\x00\x00" + socksFarPort + "data"))
	f.Add([]byte("\x05\x01\x02\x01\x00\x02pw"))
	f.Fuzz(func(t *testing.T, b []byte) {
		if to, payload, ok := parseDatagram(b); ok && !bytes.HasSuffix(b[:len(b)-len(payload)], socksReply(0, netip.AddrPortFrom(netip.Addr{}, to.Port))[8:]) {
			t.Errorf("the payload of %q does not follow its port", b)
		}
		s, password := New(nil, nil, nil), "pw"
		s.password.Store(&password)
		if s.greet(io.Discard, &socksReader{from: bytes.NewReader(b)}) && !bytes.Contains(b, []byte("\x02pw")) {
			t.Errorf("%q was admitted", b)
		}
	})
}
