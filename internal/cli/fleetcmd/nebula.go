package fleetcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"laneway/internal/cli/nebulaservice"
	"laneway/internal/safefile"
)

const (
	// agentFile sorts after the host's own, so that its certificate and CAs win.
	agentFile = "zz-laneway.yml"
	// nebulaStart is how long a Nebula that is starting has to come up. A SIGHUP before that would end it.
	nebulaStart, startPoll = 10 * time.Second, 50 * time.Millisecond
)

// nebula is the Nebula that an agent keeps in the fleet. One goroutine at a time may use it.
type nebula struct {
	dir     string
	program nebulaservice.Program
	version string
	service nebulaservice.Service
	log     *slog.Logger

	// written is the body of agentFile as Nebula's test last passed it.
	written []byte
	// stale is the process that was running as that was written, and has yet to read it. Its ID is 0 if there is none.
	stale nebulaservice.Process
	// mustRestart says that a reload would not do for that one.
	mustRestart bool
	// unrestarted is the ID of a process that needs a restart which the agent cannot make, or 0.
	unrestarted int
}

func (n *nebula) file() string { return filepath.Join(n.dir, agentFile) }

// find fails for a Nebula that would never read agentFile.
func (n *nebula) find(ctx context.Context) (nebulaservice.Process, error) {
	p, err := n.service.Find(ctx)
	if err == nil && p.ID != 0 && !samePlace(p.Config, n.dir) {
		err = fmt.Errorf("process %d runs from %s, and would not read %s: start Nebula with '-config %s', or pass --dir",
			p.ID, cmp.Or(p.Config, "no -config"), n.file(), n.dir)
	}
	return p, err
}

// serialOnDisk returns that of the policy in agentFile, or 0.
func (n *nebula) serialOnDisk() (serial uint64) {
	text, _ := os.ReadFile(n.file())                         // there may be none
	_, _ = fmt.Sscanf(string(text), "# Policy %d ", &serial) // and a join takes that line away
	return serial
}

// bodyOf leaves out the first line of an export, whose serial is no reason for a reload.
func bodyOf(text []byte) []byte {
	_, body, _ := bytes.Cut(text, []byte("\n"))
	return body
}

// write puts a file in place. It fails if Nebula would refuse its directory, and leaves the file there.
func (n *nebula) write(ctx context.Context, text []byte) error {
	before, err := os.ReadFile(n.file())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !bytes.Equal(before, text) {
		if err := safefile.PutInPlace(n.file(), text, func(temp string) error {
			return cmp.Or(os.Chmod(temp, 0o644), os.Rename(temp, n.file())) // Nebula may run as anyone
		}); err != nil {
			return err
		}
	}
	if body := bodyOf(text); bytes.Equal(body, n.written) && bytes.Equal(body, bodyOf(before)) {
		return nil
	}
	const role = "am_lighthouse: true"
	n.written, n.mustRestart = nil, n.mustRestart || bytes.Contains(before, []byte(role)) != bytes.Contains(text, []byte(role))
	if err := n.program.Test(ctx, n.dir); err != nil {
		return err
	}
	if n.stale, err = n.find(ctx); err == nil {
		n.written = bodyOf(text)
	}
	return err
}

// catchUp has a running Nebula read the file, unless it has. own is its overlay address, or zero if it has no device.
func (n *nebula) catchUp(ctx context.Context, own netip.Addr) (running bool, err error) {
	p, err := n.find(ctx)
	if err != nil {
		return false, err
	}
	if p.ID != n.unrestarted {
		n.unrestarted = 0
	}
	if p.ID != 0 && p == n.stale {
		if err := n.reload(ctx, p, own); err != nil {
			return true, err
		}
	}
	n.stale, n.mustRestart = nebulaservice.Process{}, false
	return p.ID != 0, nil
}

// reloadsTooLittle is true of a release that keeps a revoked host's tunnel through a reload.
func (n *nebula) reloadsTooLittle() bool { return strings.HasPrefix(n.version, "1.6.") }

func (n *nebula) reload(ctx context.Context, p nebulaservice.Process, own netip.Addr) error {
	if n.mustRestart || n.reloadsTooLittle() {
		n.log.Info("Nebula needs a restart")
		if err := n.service.Restart(ctx); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		n.unrestarted = p.ID
	}
	for deadline := time.Now().Add(nebulaStart); own.IsValid() && !hasAddress(own); time.Sleep(startPoll) {
		if time.Now().After(deadline) || ctx.Err() != nil {
			return fmt.Errorf("no interface has %s, so process %d has not come up: see Nebula's log", own, p.ID)
		}
	}
	n.log.Info("Reloading Nebula")
	return n.service.Reload(ctx, p)
}

func hasAddress(own netip.Addr) bool {
	all, _ := net.InterfaceAddrs() // it is asked again
	return slices.ContainsFunc(all, func(a net.Addr) bool {
		network, err := netip.ParsePrefix(a.String())
		return err == nil && network.Addr() == own
	})
}
