// Package postgres runs Debian's PostgreSQL for tests, on a Unix socket alone. It needs root.
package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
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
	nobody    = 65534 // PostgreSQL refuses to run as root
	startTime = time.Minute
)

// Server is a cluster of its own. It ends with this process.
type Server struct {
	programs, dir string
	process       *exec.Cmd
	ended         chan struct{}
}

// New makes a cluster in an empty directory that any user can reach, and starts it.
func New(dir string) (*Server, error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // the pattern is sound
	if len(found) == 0 {
		return nil, errors.New("PostgreSQL is missing: install Debian's postgresql, as scripts/test does")
	}
	s := &Server{programs: filepath.Dir(found[0]), dir: dir}
	if err := os.Chown(dir, nobody, nobody); err != nil {
		return nil, err
	}
	if out, err := s.command("initdb", "--auth=trust", "--username=laneway", "--no-sync", "--no-locale", "--encoding=UTF8", "--wal-segsize=1").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("initdb: %w\n%s", err, out)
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
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}, Pdeathsig: syscall.SIGQUIT}
	return cmd
}

// Start returns once the server takes connections.
func (s *Server) Start() error {
	s.process = s.command("postgres", "-k", s.dir, "-c", "listen_addresses=", "-c", "max_connections=300", "-c", "shared_buffers=16MB")
	started := make(chan error)
	s.ended = make(chan struct{})
	go func() {
		runtime.LockOSThread() // Pdeathsig follows the thread
		defer close(s.ended)
		started <- s.process.Start()
		_ = s.process.Wait() // it ends by a signal
	}()
	if err := <-started; err != nil {
		return err
	}
	for deadline := time.Now().Add(startTime); ; time.Sleep(20 * time.Millisecond) {
		if err := Exec(s.url("postgres"), "SELECT 1"); err == nil || time.Now().After(deadline) {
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

func (s *Server) url(database string) string {
	return "postgres://laneway@/" + database + "?host=" + s.dir
}

// NewDatabase makes an empty database, and returns its URL.
func (s *Server) NewDatabase() (string, error) {
	name := "fleet_" + strings.ToLower(rand.Text())
	return s.url(name), Exec(s.url("postgres"), "CREATE DATABASE "+name)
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
