// Package nebulaservice finds and reloads a Nebula that the system runs: by systemd, launchd or Windows' service manager.
package nebulaservice

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

// commandTime bounds each program that is run, as a restart may wait for Nebula to end.
const commandTime = 30 * time.Second

// Service is one Nebula.
type Service interface {
	// Find returns the zero Process if it is not running.
	Find(ctx context.Context) (Process, error)
	// Reload has a running one read its files again, and keeps its tunnels where the system allows.
	Reload(ctx context.Context, p Process) error
	// Restart returns errors.ErrUnsupported if nothing would start it again.
	Restart(ctx context.Context) error
}

// Process is a Nebula that runs.
type Process struct {
	ID int
	// Config is its -config, or empty if it was given none.
	Config string
}

// configIn reads a command line as Go's flag package does.
func configIn(args []string) (path string) {
	for i, arg := range args {
		name, value, joined := strings.Cut(arg, "=")
		switch {
		case name != "-config" && name != "--config":
		case joined:
			path = value
		case i+1 < len(args):
			path = args[i+1]
		}
	}
	return path
}

// run returns what a program prints. Its error has the last line of that.
func run(ctx context.Context, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTime)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	if out = bytes.TrimSpace(out); err != nil {
		err = fmt.Errorf("%s %s: %w: %.300s", program, strings.Join(args, " "), err, out[bytes.LastIndexByte(out, '\n')+1:])
	}
	return string(out), err
}
