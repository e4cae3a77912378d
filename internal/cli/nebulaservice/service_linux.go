package nebulaservice

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// DefaultName is that of Nebula's sample unit, and DefaultDir where its files usually are.
const DefaultName, DefaultDir = "nebula", "/etc/nebula"

// Named returns a unit of systemd.
func Named(name string) Service { return unit{name: name} }

// ByPIDFile returns the Nebula whose process ID is in a file, for a machine with no systemd. It cannot be restarted.
func ByPIDFile(path string) (Service, error) { return pidFile{path: path}, nil }

type hangsUp struct{}

func (hangsUp) Reload(_ context.Context, p Process) error {
	return os.NewSyscallError("kill -HUP", syscall.Kill(p.ID, syscall.SIGHUP))
}

type unit struct {
	hangsUp
	name string
}

func (u unit) Find(ctx context.Context) (Process, error) {
	out, err := run(ctx, "systemctl", "show", "--property", "LoadState,MainPID", "--", u.name)
	if err != nil {
		return Process{}, err
	}
	if !strings.Contains(out, "LoadState=loaded") {
		return Process{}, fmt.Errorf("systemd has no unit %s: name Nebula's with --service", u.name)
	}
	_, rest, _ := strings.Cut(out, "MainPID=")
	pid, _, _ := strings.Cut(rest, "\n")
	return process(pid)
}

func (u unit) Restart(ctx context.Context) error {
	_, err := run(ctx, "systemctl", "try-restart", "--", u.name)
	return err
}

type pidFile struct {
	hangsUp
	path string
}

func (f pidFile) Find(context.Context) (Process, error) {
	text, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return Process{}, nil
	} else if err != nil {
		return Process{}, err
	}
	p, err := process(strings.TrimSpace(string(text)))
	if err != nil {
		err = fmt.Errorf("%s: %w", f.path, err)
	}
	return p, err
}

func (pidFile) Restart(context.Context) error { return errors.ErrUnsupported }

func process(pid string) (Process, error) {
	id, err := strconv.ParseUint(pid, 10, 31)
	if err != nil {
		return Process{}, fmt.Errorf("%.20q is not a process ID", pid)
	}
	proc := fmt.Sprintf("/proc/%d/", id)
	args, err := os.ReadFile(proc + "cmdline")
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) || err == nil && len(args) == 0 { // it has ended
		return Process{}, nil
	}
	p := Process{ID: int(id), Config: configIn(strings.Split(string(args), "\x00"))}
	if p.Config != "" && !filepath.IsAbs(p.Config) {
		var base string
		base, err = os.Readlink(proc + "cwd")
		p.Config = filepath.Join(base, p.Config)
	}
	return p, err
}
