package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
)

func TestCLIFindsTheDaemonOfItsNamespace(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	dir := filepath.Join(l.Dir, "run")
	o := software(t, ours)
	o.Settings, o.Cert.Name, o.Env = lab.Settings{"control.socket": nil}, "twin", []string{"RUNTIME_DIRECTORY=" + dir}
	for _, h := range l.Hosts {
		startNode(t, h, o)
	}
	for _, h := range l.Hosts {
		out, err := h.Run(t.Context(), "env", o.Env[0], o.Binary, "status")
		check(t, err)
		wantOutput(t, out, "^twin +"+h.Overlay.String())
	}
	for _, name := range []string{"twin.sock", "twin-2.sock"} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
}

func TestDaemonRunsWithNoPlaceForItsSocket(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	b := s.add("b", ours, lab.DaemonOptions{})
	a := s.add("a", ours, lab.DaemonOptions{
		Binary: s.withMounts(b.Host, "mount -t tmpfs -o ro none /run && mount --rbind /tmp /tmp && mount -o remount,bind,ro /tmp"),
		Env:    []string{"RUNTIME_DIRECTORY=", "XDG_RUNTIME_DIR="},
		Settings: lab.Settings{
			"control.socket":  nil,
			"static_host_map": map[string]string{b.Host.Overlay.String(): b.Host.Underlay().String() + ":4242"},
		},
	})
	converse(t, a.v4(), b.v4())
	check(t, a.Reload())
	check(t, a.Stop())
	wantOutput(t, a.Log(), "Running with no control socket")
}

func TestCLIDaemonTellsSystemdAndItsPeers(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	address := &net.UnixAddr{Net: "unixgram", Name: filepath.Join(l.Dir, "notify")}
	systemd, err := net.ListenUnixgram(address.Net, address)
	check(t, err)
	defer systemd.Close()
	expect := func(want string) {
		t.Helper()
		check(t, systemd.SetDeadline(time.Now().Add(patience)))
		buf := make([]byte, 100)
		n, err := systemd.Read(buf)
		for err == nil && strings.HasPrefix(string(buf[:n]), "FDSTORE") { // which has a test of its own
			n, err = systemd.Read(buf)
		}
		if err != nil || string(buf[:n]) != want {
			t.Fatalf("systemd got %q, %v; want %s", buf[:n], err, want)
		}
	}

	o := software(t, ours)
	o.Env = []string{"NOTIFY_SOCKET=" + address.Name}
	a, b := startNode(t, l.Hosts[0], o), startNode(t, l.Hosts[1], software(t, ours))
	expect("READY=1")
	a.reach(b, patience)
	check(t, a.Stop())
	expect("STOPPING=1")
	eventually(t, patience, func() error {
		if s := b.status(); s.Counters["rx_close"] == 0 || len(s.Peers) > 0 {
			return fmt.Errorf("the peer got %d closes, and has %d peers", s.Counters["rx_close"], len(s.Peers))
		}
		return nil
	})
	if _, err := os.Stat(a.Socket()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the control socket remains: %v", err)
	}
}

func TestCLIDaemonExitsAsNebulaDoes(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{}, software(t, ours))
	a := nodes[0]
	exitsWith := func(err error, status int, says string) {
		t.Helper()
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != status || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want exit status %d and %q", err, status, says)
		}
	}

	check(t, a.Configure(lab.Settings{"pki.key": string(a.Identity.KeyPEM), "lisen.port": 1}))
	out, err := a.Host.Run(t.Context(), a.Binary(), "-test", "-config", a.ConfigPath())
	check(t, err)
	wantOutput(t, out, "configuration is valid", "Warning: .*lisen")
	if secret := strings.Split(string(a.Identity.KeyPEM), "\n")[1]; strings.Contains(out, secret) {
		t.Error("-test printed the private key")
	}

	_, err = a.Host.Run(t.Context(), a.Binary(), "-config", a.ConfigPath())
	exitsWith(err, 1, "another daemon")
	check(t, a.Configure(lab.Settings{"control.socket": a.File("second.sock")}))
	_, err = a.Host.Run(t.Context(), a.Binary(), "-config", a.ConfigPath())
	exitsWith(err, 1, "listen.port")
	a.command(0, "status") // neither disturbed the first daemon

	check(t, a.Configure(lab.Settings{"cipher": "rot13"}))
	_, err = a.Host.Run(t.Context(), a.Binary(), "-config", a.ConfigPath(), "-test")
	exitsWith(err, 1, "cipher")

	_, err = a.Host.Run(t.Context(), "ip", "link", "delete", lab.TUN)
	check(t, err)
	eventually(t, patience, func() error {
		if a.Running() {
			return errors.New("the daemon outlives its device")
		}
		return nil
	})
	exitsWith(a.Process().Wait(), 2, "")
}
