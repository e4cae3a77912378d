package nebulaapi

import (
	"bufio"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
)

func serveIn(t *testing.T, dir string) *Server {
	s := newServer(t, "")
	if err := s.Reload(config.LocalAPI{
		Control: config.LocalSocket{Enabled: true, Path: filepath.Join(dir, "ctl.sock")},
		Info:    config.LocalSocket{Enabled: true, Path: filepath.Join(dir, "info.sock")},
	}); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestIdleClientsKeepNobodyWaiting(t *testing.T) {
	dir := t.TempDir()
	serveIn(t, dir)
	for i := range maxClients + 1 {
		conn, err := net.Dial("unix", filepath.Join(dir, "info.sock"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(clientTimeout * 3 / 4))
		_, _ = io.WriteString(conn, "GET /v1/identity/10.0.0.2 HTTP/1.1\r\nHost: a\r\n\r\n")
		if line, err := bufio.NewReader(conn).ReadString('\n'); line != "HTTP/1.1 200 OK\r\n" {
			t.Fatalf("client %d got %q, %v", i, line, err)
		}
	}
}

func TestTheSocketsDirectoryOutlastsTheServer(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "made")
	serveIn(t, dir).Close()
	if entries, err := os.ReadDir(dir); err != nil || len(entries) > 0 {
		t.Errorf("got %v, %v", entries, err)
	}
}

func TestTheseSocketsDoNotPassForDaemons(t *testing.T) {
	dir := t.TempDir()
	serveIn(t, dir)
	frozen, err := api.Listen(filepath.Join(dir, "own.sock"))
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	if path, err := api.Find([]string{dir}); path != frozen.Addr().String() {
		t.Errorf("found %q, %v", path, err)
	}
}
