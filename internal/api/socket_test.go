package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func listen(t *testing.T, dir, name string) *net.UnixListener {
	t.Helper()
	l, err := ListenDefault([]string{dir}, name)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func abandon(l *net.UnixListener) {
	l.SetUnlinkOnClose(false)
	l.Close()
}

func TestSocketIsForItsOwnerOnly(t *testing.T) {
	info, err := os.Stat(listen(t, t.TempDir(), "a").Addr().String())
	if err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("got %v, %v", info, err)
	}
}

func TestDaemonsWithOneNameGetASocketEach(t *testing.T) {
	dir := t.TempDir()
	const daemons = 8
	var all sync.WaitGroup
	for range daemons {
		all.Go(func() {
			l, err := ListenDefault([]string{dir}, "twin")
			if err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(func() { l.Close() })
		})
	}
	all.Wait()
	if entries, _ := os.ReadDir(dir); len(entries) != daemons {
		t.Errorf("got sockets %v", entries)
	}
	if _, err := Find([]string{dir}); err == nil || !strings.Contains(err.Error(), "8 daemons are running") {
		t.Errorf("Find: %v", err)
	}
}

func TestStaleSocketIsReplacedAndNeverFound(t *testing.T) {
	dir := t.TempDir()
	abandon(listen(t, dir, "a"))
	abandon(listen(t, dir, "b"))
	if _, err := Find([]string{dir}); !errors.Is(err, ErrNotRunning) {
		t.Errorf("Find among stale sockets: %v", err)
	}
	listen(t, dir, "a")
	if path, err := Find([]string{dir, dir}); path != filepath.Join(dir, "a.sock") {
		t.Errorf("Find: %q, %v", path, err)
	}
}

func TestNameCannotLeaveTheDirectory(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"../up", "..", "a\x00b", strings.Repeat("é", 200)} {
		if path := listen(t, dir, name).Addr().String(); filepath.Dir(path) != dir {
			t.Errorf("%q gave %s", name, path)
		}
	}
}

func TestSharedDirectoryIsPassedOver(t *testing.T) {
	shared, own := t.TempDir(), t.TempDir()
	if err := os.Chmod(shared, 0o777); err != nil {
		t.Fatal(err)
	}
	l, err := ListenDefault([]string{shared, own}, "a")
	if err != nil || filepath.Dir(l.Addr().String()) != own {
		t.Fatalf("got %v, %v", l, err)
	}
	l.Close()
}

func TestListenRefuses(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "config.yml")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]string{
		file:                                 "not a socket",
		listen(t, dir, "a").Addr().String():  "another daemon",
		dir + "/" + strings.Repeat("x", 100): "at most 107 bytes",
		"@laneway":                           "every user",
	} {
		if _, err := Listen(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", path, err, want)
		}
	}
}

func TestClientTellsFrozenFromAbsent(t *testing.T) {
	l := listen(t, t.TempDir(), "a") // accepts nothing, like a stopped process
	c := NewClient(l.Addr().String())
	c.Timeout = 20 * time.Millisecond
	if _, err := c.Status(t.Context()); !errors.Is(err, ErrFrozen) {
		t.Errorf("frozen: %v", err)
	}
	abandon(l)
	if _, err := c.Status(t.Context()); !errors.Is(err, ErrNotRunning) {
		t.Errorf("dead: %v", err)
	}
}

type slowReloader struct {
	Backend
	takes time.Duration
}

func (s slowReloader) Reload(context.Context) (*Reload, error) {
	time.Sleep(s.takes)
	return &Reload{}, nil
}

func TestASlowReloadIsNotTakenForAFrozenDaemon(t *testing.T) {
	l := listen(t, t.TempDir(), "a")
	c := NewClient(l.Addr().String())
	c.Timeout = 20 * time.Millisecond
	if _, err := c.Reload(t.Context()); !errors.Is(err, ErrFrozen) || !strings.Contains(err.Error(), "within 20ms") {
		t.Errorf("frozen: %v", err)
	}
	server := http.Server{Handler: Handler(slowReloader{takes: DefaultTimeout + time.Second/2}), ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go func() { _ = server.Serve(l) }() // until it is closed
	if _, err := NewClient(l.Addr().String()).Reload(t.Context()); err != nil {
		t.Errorf("slow: %v", err)
	}
}

// Anyone can make /tmp/laneway-0, and root would then show that user's status and "fixes".
func TestFindPassesOverADirectoryThatAnotherUserCouldHaveFilled(t *testing.T) {
	tmp := t.TempDir()
	dir := filepath.Join(tmp, "d")
	listen(t, dir, "a")
	if err := os.Chmod(tmp, 0o777); err != nil {
		t.Fatal(err)
	}
	if _, err := Find([]string{dir}); err != nil {
		t.Errorf("in a directory of our own: %v", err)
	}
	if err := os.Chmod(dir, 0o777); err != nil {
		t.Fatal(err)
	}
	if path, err := Find([]string{dir}); !errors.Is(err, ErrNotRunning) {
		t.Errorf("in one that is not: %q, %v", path, err)
	}
}

func TestADaemonThatStallsAsItBindsHoldsUpNoOther(t *testing.T) {
	dir, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_SH); err != nil {
		t.Fatal(err)
	}
	l, err := Listen(filepath.Join(dir.Name(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	_ = l.Close()
}
