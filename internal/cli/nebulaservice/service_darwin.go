package nebulaservice

import (
	"context"
	"errors"
	"strconv"
	"strings"
)

// DefaultName is the label that "nebula -service install" gives it, and DefaultDir where its files usually are.
const DefaultName, DefaultDir = "Nebula", "/etc/nebula"

// Named returns a daemon of launchd.
func Named(label string) Service { return daemon("system/" + label) }

// ByPIDFile is for Linux.
func ByPIDFile(string) (Service, error) { return nil, errors.New("is for Linux: use --service") }

type daemon string

func (d daemon) Find(ctx context.Context) (Process, error) {
	out, err := run(ctx, "launchctl", "print", string(d))
	if strings.Contains(out, "Could not find service") { // as after "nebula -service stop", which unloads it
		return Process{}, nil
	}
	return parseLaunchctl(out), err
}

func (d daemon) Reload(ctx context.Context, _ Process) error {
	_, err := run(ctx, "launchctl", "kill", "HUP", string(d))
	return err
}

func (d daemon) Restart(ctx context.Context) error {
	_, err := run(ctx, "launchctl", "kickstart", "-k", string(d))
	return err
}

func parseLaunchctl(out string) (p Process) {
	var lines []string // of which each argument has one
	for line := range strings.Lines(out) {
		lines = append(lines, strings.TrimSpace(line))
		if pid, ok := strings.CutPrefix(lines[len(lines)-1], "pid = "); ok && p.ID == 0 {
			p.ID, _ = strconv.Atoi(pid) // or it is not running
		}
	}
	if p.ID != 0 {
		p.Config = configIn(lines)
	}
	return p
}
