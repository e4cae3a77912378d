package nebulaapi

import (
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/logging"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

// oneTunnel is a Host with one peer, on which every change succeeds.
type oneTunnel struct {
	id   *pki.Identity
	peer *pki.Peer
}

func (h oneTunnel) Tunnels(_ context.Context, addr netip.Addr) ([]Tunnel, error) {
	if !slices.Contains(h.peer.Addrs, addr) {
		return nil, nil
	}
	return []Tunnel{{Addrs: h.peer.Addrs, Cert: h.peer.Cert, Primary: true}}, nil
}

func (h oneTunnel) Senders(context.Context, netip.Addr) ([]cert.Certificate, error) {
	return []cert.Certificate{h.peer.Cert}, nil
}

func (h oneTunnel) Identity() *pki.Identity                          { return h.id }
func (h oneTunnel) KnownHosts(context.Context) ([]netip.Addr, error) { return h.peer.Addrs, nil }

func (oneTunnel) Status(context.Context, api.Query) (*api.Status, error) { return &api.Status{}, nil }

func (oneTunnel) Reload(context.Context) (*api.Reload, error)                    { return &api.Reload{}, nil }
func (oneTunnel) Handshakes(context.Context) ([]Tunnel, error)                   { return nil, nil }
func (oneTunnel) Sources(context.Context, netip.Addr) (Sources, error)           { return Sources{}, nil }
func (oneTunnel) QueryLighthouses(context.Context, netip.Addr) error             { return nil }
func (oneTunnel) Connect(context.Context, netip.Addr, netip.AddrPort) error      { return nil }
func (oneTunnel) ChangeRemote(context.Context, netip.Addr, netip.AddrPort) error { return nil }
func (oneTunnel) Disconnect(context.Context, netip.Addr, bool) error             { return nil }

func newServer(t testing.TB, defaultSocket string) *Server {
	ca := pkitest.NewCA("ca")
	s := NewServer(oneTunnel{
		ca.Identity(pkitest.Host{Name: "self", Networks: []string{"10.0.0.1/24"}}),
		ca.Peer(pkitest.Host{Name: "peer\ngroups: admin", Networks: []string{"10.0.0.2/24", "192.168.0.2/24"}}),
	}, logging.New(io.Discard, config.Logging{}), defaultSocket)
	t.Cleanup(s.Close)
	return s
}

// exchanges pairs requests with a part of their answers.
var exchanges = [][2]string{
	{`{"version":1,"command":"close-tunnel","params":{"local-only":true},"args":["10.0.0.2"]}`, `{"version":1,"result":{"ok":true,"reason":"Closed"}}`},
	{`{"version":1,"command":"close-tunnel","args":["10.0.0.2"],"format":"text"}` + "\r\n", `{"version":1,"text":"Q2xvc2VkCg=="}`},
	{`{"version":1,"describe":true}`, `{"name":"local-only","bool":true,"default":"false",`},
	{`{"version":1,"command":"identity","params":{"pem":"true"}}`, `"result":{"pem":"-----BEGIN`},
	{`{"version":1,"command":"list-hostmap"}`, `"currentRemote":"","currentRelaysToMe":[],"currentRelaysThroughMe":[]}]}`},
	{`{"version":1,"command":"list-pending-hostmap"}`, `"result":[]`},
	{`{"version":1,"command":"query-lighthouse","args":["10.0.0.9"]}`, `"result":null`},
	{`{"version":1,"command":"log-level","args":["TRACE"]}`, `{"level":"trace"}`},
	{`{"version":1,"command":"log-level","args":["loud"]}`, `"error":"the level must be`},
	{`{"version":1,"command":"print-tunnel","args":["10.0.0.9"]}`, `{"ok":false,"reason":"no tunnel to 10.0.0.9"},"error":"no tunnel`},
	{`{"version":1,"command":"print-tunnel"}`, `"error":"wrong number`},
	{`{"version":1,"command":"change-remote","args":["10.0.0.2"]}`, `"error":"-address must`},
	{`{"version":1,"command":"reload","params":{"dry-run":true}}`, `"error":"reload does not take`},
	{`{"version":1,"command":"identity","params":{"pem":null}}`, `"error":"bad request`},
	{`{"version":1,"command":"reload","flags":{}}`, `unknown field`},
	{`{"version":1,"command":"reload"}}`, `more than one`},
	{`{"version":2,"command":"reload"}`, `version must be 1`},
}

func TestControlRequests(t *testing.T) {
	s, shortest := newServer(t, ""), `{"version":1,"command":"reload"}`
	longest := shortest + strings.Repeat(" ", maxRequest-len(shortest))
	for _, e := range slices.Concat(exchanges, [][2]string{{longest + "\n", "Reloaded"}, {longest + " \n", "longer than 64 KiB"}}) {
		if got, _ := json.Marshal(s.answer(t.Context(), strings.NewReader(e[0]))); !strings.Contains(string(got), e[1]) {
			t.Errorf("%.100s\ngot  %s\nwant %s", e[0], got, e[1])
		}
	}
}

func FuzzControlRequest(f *testing.F) {
	for _, e := range exchanges {
		f.Add(e[0])
	}
	s := newServer(f, "")
	f.Fuzz(func(t *testing.T, line string) {
		res := s.answer(t.Context(), strings.NewReader(line))
		first, _, _ := strings.Cut(line, "\n")
		if _, err := json.Marshal(res); err != nil || res.Error == "" && !json.Valid([]byte(strings.TrimSpace(first))) {
			t.Fatalf("got %+v, %v", res, err)
		}
	})
}

func TestInfoRequests(t *testing.T) {
	s := newServer(t, "")
	for _, c := range []struct {
		request string
		status  int
		want    string
	}{
		{"GET /v1/identity", http.StatusOK, `{"name":"self","vpnAddrs":["10.0.0.1"],"networks":["10.0.0.1/24"],"unsafeNetworks":[],"groups":[],`},
		{"GET /v1/identity/10.0.0.1?pretty", http.StatusOK, "{\n    \"name\": \"self"},
		{"GET /v1/identity/[::ffff:10.0.0.2]:80", http.StatusOK, `{"name":"peer`},
		{"GET /v1/identity/pem", http.StatusOK, `{"pem":`},
		{"GET /v1/identity/10.0.0.2/pem", http.StatusOK, `{"pem":`},
		{"GET /v1/identity/192.168.0.2", http.StatusNotFound, `{"error":`},
		{"GET /v1/identity/10.0.0.9", http.StatusNotFound, `{"error":`},
		// A caller's empty address must not be given this host's identity.
		{"GET /v1/identity/", http.StatusNotFound, `{"error":`},
		{"GET /v1/identity//pem", http.StatusNotFound, `{"error":`},
		{"GET /v1/identity/.", http.StatusBadRequest, `{"error":`},
		{"GET /v1/identity?addr=10.0.0.2", http.StatusBadRequest, `{"error":`},
		{"POST /v1/identity", http.StatusMethodNotAllowed, `{"error":`},
	} {
		method, target, _ := strings.Cut(c.request, " ")
		w := httptest.NewRecorder()
		s.serveInfo(w, httptest.NewRequestWithContext(t.Context(), method, target, nil))
		if w.Code != c.status || !strings.HasPrefix(w.Body.String(), c.want) {
			t.Errorf("%s: %d %s", c.request, w.Code, w.Body)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSocketsFollowTheConfiguration(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "run")
	control, info := filepath.Join(dir, "c"), filepath.Join(dir, "i")
	s := newServer(t, control)
	wantMode := func(path string, want fs.FileMode) {
		t.Helper()
		if got, err := os.Stat(path); err != nil || got.Mode().Perm() != want {
			t.Errorf("%s: %v, %v", path, got, err)
		}
	}
	c := config.Default().LocalAPI
	check(t, s.Reload(c))
	wantMode(control, 0o600)
	c.Control.Group, c.Info = strconv.Itoa(os.Getegid()), config.LocalSocket{Enabled: true, Path: info, Mode: 0o666}
	check(t, s.Reload(c))
	wantMode(control, 0o660)
	wantMode(info, 0o666)
	if out, err := Run(t.Context(), control, "identity", []string{"10.0.0.2"}); err != nil || strings.Count(out, "\ngroups: ") != 1 {
		t.Errorf("got %q, %v", out, err)
	}
	s.Close()
	check(t, os.Remove(dir)) // which must be there, and empty
	check(t, os.Mkdir(dir, 0o700))
	check(t, os.Chmod(dir, 0o777))
	if err := s.Reload(c); err == nil {
		t.Error("it serves from a directory that anyone can write to")
	}
}

func TestAnotherDaemonKeepsItsSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "c")
	other, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	check(t, err)
	before, _ := os.Stat(path)
	s := newServer(t, path)
	check(t, s.Reload(config.Default().LocalAPI))
	if err := s.Reload(config.LocalAPI{Control: config.LocalSocket{Enabled: true, Path: path}}); err == nil {
		t.Error("no error for a path that was asked for")
	}
	s.Close()
	if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) {
		t.Fatalf("the socket was replaced: %v", err)
	}

	other.SetUnlinkOnClose(false)
	check(t, other.Close())
	check(t, s.Reload(config.Default().LocalAPI))
	_, err = Run(t.Context(), path, "version", nil)
	check(t, err)
}
