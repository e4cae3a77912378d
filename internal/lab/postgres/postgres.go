// Package postgres runs Debian's PostgreSQL for tests, on a Unix socket unless a test asks for loopback too. It needs root.
package postgres

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"laneway/internal/lab"
)

const (
	nobody      = 65534 // PostgreSQL refuses to run as root
	startTime   = time.Minute
	defaultPort = 5432
)

// Server is a cluster of its own. It ends with this process.
type Server struct {
	settings      []string // each as NAME=VALUE
	port, poolers int
	programs, dir string
	process       *exec.Cmd
	ended         <-chan struct{}
}

// New makes a cluster in an empty directory that any user can reach, and starts it.
func New(dir string) (*Server, error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // the pattern is sound
	if len(found) == 0 {
		return nil, errors.New("PostgreSQL is missing: install Debian's postgresql, as scripts/test does")
	}
	s := &Server{programs: filepath.Dir(found[0]), dir: dir, port: defaultPort}
	if err := os.Chown(dir, nobody, nobody); err != nil {
		return nil, err
	}
	var out bytes.Buffer
	initdb := s.command("initdb", "--auth=trust", "--username=laneway", "--no-sync", "--no-locale", "--encoding=UTF8", "--wal-segsize=1")
	initdb.Stdout, initdb.Stderr = &out, &out
	ended, err := launch(initdb)
	if err != nil {
		return nil, err
	}
	if <-ended; !initdb.ProcessState.Success() {
		return nil, fmt.Errorf("initdb: %v\n%s", initdb.ProcessState, &out)
	}
	return s, s.Start()
}

// ForTest starts a server that ends with a test.
func ForTest(t testing.TB) *Server {
	t.Helper()
	dir, remove, err := lab.TempDir()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = remove() })
	s, err := New(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Crash)
	return s
}

func (s *Server) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.programs, name), append([]string{"-D", filepath.Join(s.dir, "data")}, args...)...)
	cmd.Dir = s.dir
	return cmd
}

// launch starts cmd as nobody, to end with this process. The kernel signals it when the thread that started it ends,
// and Go ends any thread that has entered a namespace. So one is kept for it until ended closes.
func launch(cmd *exec.Cmd) (ended <-chan struct{}, err error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}, Pdeathsig: syscall.SIGQUIT}
	started, done := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer close(done)
		started <- cmd.Start()
		_ = cmd.Wait() // ProcessState has the outcome
	}()
	return done, <-started
}

// Start returns once the server takes connections.
func (s *Server) Start() (err error) {
	s.process = s.command("postgres", "-k", s.dir, "-c", "listen_addresses=", "-c", "max_connections=300", "-c", "shared_buffers=16MB")
	for _, setting := range s.settings {
		s.process.Args = append(s.process.Args, "-c", setting)
	}
	if s.ended, err = launch(s.process); err != nil {
		return err
	}
	return await(s.url("postgres"))
}

func await(url string) error {
	for deadline := time.Now().Add(startTime); ; time.Sleep(20 * time.Millisecond) {
		if err := Exec(url, "SELECT 1"); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Crash ends the server with no checkpoint, so that the next Start recovers from the log.
func (s *Server) Crash() {
	_ = s.Signal(syscall.SIGCONT) // these fail only if it has gone
	_ = s.process.Process.Signal(syscall.SIGQUIT)
	<-s.ended
}

// Signal sends one to the server and to each of its children.
func (s *Server) Signal(signal syscall.Signal) error {
	if err := s.process.Process.Signal(signal); err != nil {
		return err
	}
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.process.Process.Pid))
	for child := range strings.FieldsSeq(string(children)) {
		if pid, err := strconv.Atoi(child); err == nil {
			_ = syscall.Kill(pid, signal) // a session may have ended meanwhile
		}
	}
	return err
}

// writeFile gives the server a file that only it can read, and returns its path.
func (s *Server) writeFile(t testing.TB, name, text string) string {
	t.Helper()
	path := filepath.Join(s.dir, name)
	if err := errors.Join(os.WriteFile(path, []byte(text), 0o600), os.Chown(path, nobody, nobody)); err != nil {
		t.Fatal(err)
	}
	return path
}

// ListenOnLoopback restarts the server on a free TCP port, which it returns. It offers TLS unless pem, a certificate with its key, is empty.
func (s *Server) ListenOnLoopback(t testing.TB, pem string) int {
	t.Helper()
	s.Crash()
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s.port = free.Addr().(*net.TCPAddr).Port
	s.settings = []string{"listen_addresses=127.0.0.1", fmt.Sprint("port=", s.port)}
	if pem != "" {
		path := s.writeFile(t, "server.pem", pem)
		s.settings = append(s.settings, "ssl=on", "ssl_cert_file="+path, "ssl_key_file="+path)
	}
	if err := errors.Join(free.Close(), s.Start()); err != nil {
		t.Fatal(err)
	}
	return s.port
}

// Pooled starts Debian's PgBouncer with a pool_mode until the test ends, and returns the URL of a new database behind it.
func (s *Server) Pooled(t testing.TB, mode string) string {
	t.Helper()
	url, err := s.NewDatabase()
	if err != nil {
		t.Fatal(err)
	}
	s.poolers++
	port := s.port + s.poolers // which only names its Unix socket
	const ini = "[databases]\n* = host=%s port=%d\n[pgbouncer]\nunix_socket_dir=%[1]s\nlisten_port=%[3]d\npool_mode=%s\nauth_type=trust\nauth_file=%s\n"
	pooler := exec.Command("/usr/sbin/pgbouncer", s.writeFile(t, "pool.ini", fmt.Sprintf(ini, s.dir, s.port, port, mode, s.writeFile(t, "users", `"laneway" ""`))))
	ended, err := launch(pooler)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = pooler.Process.Kill(); <-ended })
	url = strings.Replace(url, fmt.Sprint(":", s.port), fmt.Sprint(":", port), 1)
	if err := await(url); err != nil {
		t.Fatal(err)
	}
	return url
}

func (s *Server) url(database string) string {
	return fmt.Sprintf("postgres://laneway@:%d/%s?host=%s", s.port, database, s.dir)
}

// NewDatabase makes an empty database, with some options of CREATE DATABASE, and returns its URL.
func (s *Server) NewDatabase(options ...string) (string, error) {
	name := "fleet_" + strings.ToLower(rand.Text())
	return s.url(name), Exec(s.url("postgres"), "CREATE DATABASE "+name+" "+strings.Join(options, " "))
}

// Exec runs some statements in a database.
func Exec(url, statements string) error {
	ctx, cancel := context.WithTimeout(context.Background(), startTime)
	defer cancel()
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	_, err = conn.Exec(ctx, statements)
	return errors.Join(err, conn.Close(ctx))
}
