package lab

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"laneway/internal/api"
)

// How long a daemon may take to come up, and to leave when asked.
const (
	startTimeout = 60 * time.Second
	stopTimeout  = 10 * time.Second
)

// DaemonOptions describes a daemon. Only Binary is required.
type DaemonOptions struct {
	Binary   string // anything that takes Nebula's -config flag
	Cert     CertOptions
	Settings Settings

	// Peers and Lighthouses go in static_host_map. If both are nil, it holds every
	// host that is not behind a NAT.
	Peers []*Host
	// A host that is in one of these lists plays the role, and any other uses it.
	Lighthouses, Relays []*Host

	Limits Limits
	Env    []string // added to this process's environment
}

// Daemon is a host's config, certificate and log, and the process now using
// them. One goroutine at a time may reconfigure or start it.
type Daemon struct {
	Host     *Host
	Identity Identity

	options DaemonOptions
	dir     string
	process atomic.Pointer[Process]
}

// Start prepares a daemon and starts it.
func (h *Host) Start(o DaemonOptions) (*Daemon, error) {
	d, err := h.Prepare(o)
	if err != nil {
		return nil, err
	}
	return d, d.Start()
}

// Prepare writes a daemon's certificate and config, and does not start it.
func (h *Host) Prepare(o DaemonOptions) (*Daemon, error) {
	dir, err := os.MkdirTemp(h.lab.Dir, h.Name+"-")
	if err != nil {
		return nil, err
	}
	d := &Daemon{Host: h, options: o, dir: dir}
	if err := cmp.Or(d.Trust(h.lab.CA), d.Recertify(o.Cert), d.Configure(nil)); err != nil {
		return nil, fmt.Errorf("prepare the daemon of %s: %w", h.Name, err)
	}
	h.lab.mu.Lock()
	defer h.lab.mu.Unlock()
	h.lab.daemons = append(h.lab.daemons, d)
	return d, nil
}

// File returns a path in the daemon's own directory.
func (d *Daemon) File(name string) string { return filepath.Join(d.dir, name) }

// ConfigPath returns the path of the config file.
func (d *Daemon) ConfigPath() string { return d.File("config.yml") }

// Socket returns the path given as control.socket, which Nebula ignores.
func (d *Daemon) Socket() string { return d.File("control.sock") }

// Binary returns the program that the daemon runs.
func (d *Daemon) Binary() string { return d.options.Binary }

// Process returns the latest process, or nil before the first.
func (d *Daemon) Process() *Process { return d.process.Load() }

// Running reports whether the daemon has a live process.
func (d *Daemon) Running() bool { return d.Process() != nil && d.Process().Running() }

// Log returns all that the daemon's processes have printed.
func (d *Daemon) Log() string {
	text, _ := os.ReadFile(d.File("log")) // absent until the first start
	return string(text)
}

// Start launches the daemon and waits until it is ready.
func (d *Daemon) Start() error {
	for deadline := time.Now().Add(startTimeout); ; {
		if err := d.Launch(); err != nil {
			return err
		}
		if err := d.WaitReady(); err == nil || !d.gaveUpOnIPv6() || time.Now().After(deadline) {
			return err
		}
	}
}

// Launch starts the daemon's process and returns at once.
func (d *Daemon) Launch() error {
	if d.Running() {
		return fmt.Errorf("the daemon of %s is already running", d.Host.Name)
	}
	log, err := os.OpenFile(d.File("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(d.options.Binary, "-config", d.ConfigPath())
	cmd.Stdout, cmd.Stderr = log, log
	// A daemon's state outlasts its restarts, as under systemd, and goes with the lab.
	cmd.Env = append(append(os.Environ(), "STATE_DIRECTORY="+d.File("")), d.options.Env...)
	p, err := d.Host.spawn(cmd, d.options.Limits)
	if err != nil {
		return fmt.Errorf("start the daemon of %s: %w", d.Host.Name, err)
	}
	d.process.Store(p)
	return nil
}

// WaitReady waits until the daemon has a route through its TUN device or, with
// tun.disabled, a UDP socket. If it exits first, the error has the end of its log.
func (d *Daemon) WaitReady() error {
	pause := time.Millisecond
	for deadline := time.Now().Add(startTimeout); !d.ready(); pause = min(pause+pause/4, 100*time.Millisecond) {
		if !d.Running() {
			return fmt.Errorf("the daemon of %s exited as it started:\n%s", d.Host.Name, lastLines(d.Log(), 10))
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the daemon of %s was not ready in %v:\n%s", d.Host.Name, startTimeout, lastLines(d.Log(), 10))
		}
		time.Sleep(pause)
	}
	return nil
}

func (d *Daemon) ready() bool {
	if !d.Running() {
		return false
	}
	table := func(name string) []byte {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", d.Process().Pid(), name)) // absent if it just exited
		return text
	}
	if disabled, _ := d.options.Settings["tun.disabled"].(bool); disabled {
		return bytes.Count(append(table("udp"), table("udp6")...), []byte("\n")) > 2
	}
	name, _ := d.options.Settings["tun.dev"].(string)
	device := []byte(cmp.Or(name, TUN))
	routes := "route"
	if networks := d.options.Cert.Networks; len(networks) > 0 && len(only4(networks)) == 0 {
		routes = "ipv6_route"
	}
	routed := func() bool { return bytes.Contains(table(routes), device) }
	// A device that comes or goes between two reads would seem to have a route, and no address to wait for.
	return routed() && !awaitsIPv6(string(device), table) && routed()
}

// Stop sends SIGTERM and waits. It is an error if the daemon fails or lingers.
// The error has what it printed meanwhile, which for one that lingers includes its stacks.
func (d *Daemon) Stop() error {
	before := d.Log()
	if err := d.signal(syscall.SIGTERM); err != nil {
		return err
	}
	p := d.Process()
	quit := time.AfterFunc(stopTimeout, func() {
		_ = p.Signal(syscall.SIGQUIT) // fails only if it has gone already
		time.AfterFunc(time.Second, p.Kill)
	})
	err := p.Wait()
	if !quit.Stop() {
		err = cmp.Or(err, os.ErrDeadlineExceeded)
	}
	if err != nil {
		return fmt.Errorf("the daemon of %s did not stop cleanly within %v: %w\n%s", d.Host.Name, stopTimeout, err, strings.TrimPrefix(d.Log(), before))
	}
	return nil
}

// Kill ends the daemon with SIGKILL, if it is running, and waits.
func (d *Daemon) Kill() {
	if p := d.Process(); p != nil {
		p.Kill()
	}
}

// Restart kills the daemon and starts it again. Call Stop first for a clean exit.
func (d *Daemon) Restart() error { return d.Swap(d.options.Binary) }

// Swap is Restart with another binary, on the same files.
func (d *Daemon) Swap(binary string) error {
	d.Kill()
	d.options.Binary = binary
	return d.Start()
}

// Pause freezes the daemon.
func (d *Daemon) Pause() error { return d.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (d *Daemon) Resume() error { return d.signal(syscall.SIGCONT) }

// Reload sends SIGHUP.
func (d *Daemon) Reload() error { return d.signal(syscall.SIGHUP) }

func (d *Daemon) signal(s syscall.Signal) error {
	if !d.Running() {
		return errors.New("the daemon of " + d.Host.Name + " is not running")
	}
	return d.Process().Signal(s)
}

// API returns a client of a Laneway daemon's control socket.
func (d *Daemon) API() *api.Client { return api.NewClient(d.Socket()) }

func lastLines(text string, n int) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.Join(lines[max(0, len(lines)-n):], "\n")
}
