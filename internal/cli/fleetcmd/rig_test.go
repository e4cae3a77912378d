package fleetcmd

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"laneway/internal/cli/certcmd"
	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/authority"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/lab"
	"laneway/internal/lab/postgres"
	"laneway/internal/pki"
)

// patience bounds a wait for something that should take moments.
const patience = 30 * time.Second

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, f func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); f() != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			check(t, f())
		}
	}
}

func wantText(t testing.TB, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).MatchString(text) {
			t.Errorf("nothing matches %q in:\n%s", pattern, text)
		}
	}
}

func wantError(t testing.TB, err error, pattern string) {
	t.Helper()
	if err == nil {
		t.Fatalf("no error, where one should match %q", pattern)
	}
	wantText(t, err.Error(), pattern)
}

func write(t testing.TB, path, text string) string {
	t.Helper()
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func read(t testing.TB, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

var (
	stopPostgres   = func() {}
	sharedPostgres = sync.OnceValues(func() (*postgres.Server, error) {
		dir, remove, err := lab.TempDir()
		if err != nil {
			return nil, err
		}
		server, err := postgres.New(dir)
		if err == nil {
			stopPostgres = func() { server.Crash(); _ = remove() }
		}
		return server, err
	})
)

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "24"); err != nil { // the tests mostly wait
		panic(err)
	}
	m.Run()
	stopPostgres()
}

func newDatabase(t testing.TB) string {
	t.Helper()
	server, err := sharedPostgres()
	check(t, err)
	url, err := server.NewDatabase()
	check(t, err)
	return url
}

// rig is a CA's directory, with an authority that runs in this process, on loopback.
type rig struct {
	t        testing.TB
	dir      string
	database string // for --database
	listen   string
	isOwn    func(netip.Addr) bool
	ahead    *atomic.Int64 // how far the authority's clock is, as a time.Duration
	log      *slog.Logger
	stop     func()
	issuers  http.RoundTripper
}

// newRig returns the directory of a network whose one host is its lighthouse, north.
func newRig(t testing.TB, initFlags ...string) *rig {
	t.Helper()
	r := emptyRig(t)
	r.init(append(initFlags, "north")...)
	return r
}

func emptyRig(t testing.TB) *rig {
	log := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	return &rig{t: t, dir: t.TempDir(), listen: ownLoopback(), isOwn: netip.Addr.IsLoopback, ahead: new(atomic.Int64), log: log}
}

var loopbacks atomic.Uint32

// ownLoopback returns an address on which no client's socket will take the port while the authority is stopped.
func ownLoopback() string {
	n := loopbacks.Add(1)
	return fmt.Sprintf("127.42.%d.%d:0", byte(n>>8), byte(n))
}

// onEachDatabase runs a test on a rig whose authority has started, with SQLite and with PostgreSQL.
func onEachDatabase(t *testing.T, test func(*testing.T, *rig), initFlags ...string) {
	t.Parallel()
	for _, name := range []string{"SQLite", "PostgreSQL"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, initFlags...)
			if name == "PostgreSQL" {
				r.database = newDatabase(t)
			}
			test(t, r.serve())
		})
	}
}

// laneway runs a command, and returns both its output streams.
func laneway(ctx context.Context, args ...string) (string, error) {
	var out strings.Builder
	root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(certcmd.Init(OpenToSign), certcmd.Cert(OpenToSign), Fleet(), Join(), Leave())
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(&out)
	err := root.ExecuteContext(ctx)
	return out.String(), err
}

func (r *rig) must(args ...string) string {
	r.t.Helper()
	out, err := laneway(r.t.Context(), args...)
	if err != nil {
		r.t.Fatalf("%.200s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return out
}

func (r *rig) file(name string) string { return filepath.Join(r.dir, name) }

func (r *rig) init(args ...string) {
	r.t.Helper()
	if _, err := os.Stat(r.file("ca.crt")); err != nil { // a first run
		args = append([]string{"--network", "10.42.0.0/16"}, args...)
	}
	r.must(append([]string{"init", "--dir", r.dir, "--lighthouse", "192.0.2.1"}, args...)...)
}

// sign runs "cert sign" with the directory's CA.
func (r *rig) sign(args ...string) {
	r.t.Helper()
	r.must(append([]string{"cert", "sign", "--ca-crt", r.file("ca.crt"), "--ca-key", r.file("ca.key")}, args...)...)
}

func (r *rig) try(args ...string) (string, error) {
	return laneway(r.t.Context(), append([]string{"fleet", "--dir", r.dir}, args...)...)
}

func (r *rig) run(args ...string) string {
	r.t.Helper()
	return r.must(append([]string{"fleet", "--dir", r.dir}, args...)...)
}

func (r *rig) refuses(pattern string, args ...string) {
	r.t.Helper()
	_, err := r.try(args...)
	wantError(r.t, err, pattern)
}

// refusesAll runs some command lines side by side, as each waits before it gives up.
func (r *rig) refusesAll(pattern string, lines ...string) {
	var all sync.WaitGroup
	for _, line := range lines {
		all.Go(func() {
			_, err := r.try(strings.Fields(line)...)
			wantText(r.t, fmt.Sprintf("%.30s: %v", line, err), pattern)
		})
	}
	all.Wait()
}

func (r *rig) token(flags ...string) string {
	r.t.Helper()
	return strings.TrimSpace(r.run(append([]string{"token"}, flags...)...))
}

func (r *rig) command() *cobra.Command {
	cmd := &cobra.Command{}
	cmd.Flags().String("dir", r.dir, "")
	cmd.SetContext(r.t.Context())
	return cmd
}

func (r *rig) now() time.Time { return time.Now().Add(time.Duration(r.ahead.Load())) }

func (r *rig) serve() *rig { return r.serveTrusting(false) }

func (r *rig) serveTrusting(trustDatabase bool) *rig {
	r.t.Helper()
	f, err := locate(r.command())
	check(r.t, err)
	keys, _, err := f.setUp(r.database)
	check(r.t, err)
	listener, err := (&net.ListenConfig{Control: sharePort}).Listen(r.t.Context(), "tcp", r.listen)
	check(r.t, err)
	r.listen = listener.Addr().String()
	o := authority.Options{Store: f.Store, Keys: keys, Addresses: make([]config.HostPort, 1), IsOwn: r.isOwn, TrustDatabase: trustDatabase, Log: r.log, Now: r.now, Issuers: r.issuers}
	check(r.t, o.Addresses[0].UnmarshalText([]byte(r.listen)))
	r.stop = background(r.t, func(ctx context.Context) {
		if err := errors.Join(authority.Serve(ctx, listener, o), f.Store.Close()); err != nil && ctx.Err() == nil {
			r.t.Error(err)
		}
	})
	return r
}

// sharePort lets an authority start again while a process that another test has just forked still holds its last listener.
func sharePort(_, _ string, c syscall.RawConn) (err error) {
	closed := c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(closed, err)
}

// background runs f until stop is called or the test ends.
func background(t testing.TB, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { f(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// view runs a query on a connection of its own.
func view[T any](r *rig, query func(admin.Admin, context.Context) (T, error)) T {
	r.t.Helper()
	f, err := open(r.command())
	check(r.t, err)
	defer f.Store.Close()
	value, err := query(admin.Admin{Store: f.Store, Now: r.now}, r.t.Context())
	check(r.t, err)
	return value
}

func (r *rig) status() *admin.Status  { return view(r, admin.Admin.Status) }
func (r *rig) policy() *policy.Signed { return view(r, admin.Admin.Newest) }

func (r *rig) row(name string) admin.HostStatus {
	r.t.Helper()
	hosts := r.status().Hosts
	if i := slices.IndexFunc(hosts, func(h admin.HostStatus) bool { return h.Name == name }); i >= 0 {
		return hosts[i]
	}
	return admin.HostStatus{}
}

// rules writes the present shared rules, with one text replaced by another, and returns the file's path.
func (r *rig) rules(old, next string) string {
	r.t.Helper()
	return write(r.t, filepath.Join(r.t.TempDir(), "rules.yml"), strings.Replace(r.run("policy"), old, next, 1))
}

// applicant is a key that makes its own requests, sound or not.
type applicant struct {
	*protocol.Client
	token protocol.Token
	key   pki.KeyPair
}

func newApplicant(ctx context.Context, token string) (*applicant, error) {
	parsed, err := protocol.ParseToken(token)
	if err != nil {
		return nil, err
	}
	a := &applicant{token: parsed, Client: protocol.NewClient(&protocol.Dialer{Key: parsed.Key, Addresses: func() []config.HostPort { return parsed.Authorities }})}
	if a.key, err = pki.NewHostKey(cert.Curve_CURVE25519, rand.Reader); err != nil {
		return nil, err
	}
	return a, a.Identify(ctx, cert.Curve_CURVE25519, a.key.Private)
}

func (r *rig) applicant(token string) *applicant {
	r.t.Helper()
	a, err := newApplicant(r.t.Context(), token)
	check(r.t, err)
	r.t.Cleanup(a.Close)
	return a
}

func (a *applicant) join(ctx context.Context, name string) (*protocol.Update, error) {
	return a.Join(ctx, protocol.Join{Secret: a.token.Secret[:], Name: name})
}

func certIn(t testing.TB, text string) cert.Certificate {
	t.Helper()
	certs, _ := pki.ParseCerts([]byte(text)) // which may hold a key too
	if len(certs) == 0 {
		t.Fatalf("no certificate in %q", text)
	}
	return certs[len(certs)-1]
}

func addrOf(c cert.Certificate) netip.Addr { return c.Networks()[0].Addr() }
