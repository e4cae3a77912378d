package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

const (
	flapDown = 700 * time.Millisecond
	flapUp   = 300 * time.Millisecond
)

// Inflict applies a fault at once, and undoes it after f.For or when ctx ends.
func (f Fault) Inflict(ctx context.Context, l *lab.Lab) error {
	ctx, cancel := context.WithTimeout(ctx, f.For)
	defer cancel()
	inflict := f.onPath
	if f.Host != "" {
		inflict = f.onHost
	}
	if err := inflict(ctx, l); err != nil {
		return fmt.Errorf("%v: %w", f, err)
	}
	return nil
}

func (f Fault) onPath(ctx context.Context, l *lab.Lab) error {
	healthy, direction := l.Options.Path, lab.Both
	bad := healthy
	switch f.Kind {
	case Blackhole, Flap:
		bad.Blackhole = true
	case OneWay:
		bad.Blackhole, direction = true, lab.Forward
	case OtherWay:
		bad.Blackhole, direction = true, lab.Reverse
	case Lossy:
		bad.Loss = 0.3
	case SmallOnly:
		bad.MaxSize = 600
	case Scramble:
		bad.Reorder, bad.Duplicate = 0.05, 0.05
	case Slow:
		bad.Delay += 40 * time.Millisecond
	default:
		return errors.New("no such fault of a path")
	}
	err := l.SetPath(f.Path, direction, bad)
	for f.Kind == Flap && err == nil && traffic.Sleep(ctx, flapDown) {
		if err = l.SetPath(f.Path, direction, healthy); err == nil && traffic.Sleep(ctx, flapUp) {
			err = l.SetPath(f.Path, direction, bad)
		}
	}
	if err != nil {
		return err
	}
	<-ctx.Done()
	return l.SetPath(f.Path, direction, healthy)
}

func (f Fault) onHost(ctx context.Context, l *lab.Lab) error {
	daemons := l.Daemons()
	i := slices.IndexFunc(daemons, func(d *lab.Daemon) bool { return d.Host.Name == f.Host })
	if i < 0 {
		return errors.New("no daemon runs on that host")
	}
	d := daemons[i]
	var err error
	var undo func() error
	switch f.Kind {
	case Kill:
		if !d.Running() {
			return errors.New("the daemon had already exited")
		}
		d.Kill()
		undo = d.Start
	case Pause:
		err, undo = d.Pause(), d.Resume
	case Partition:
		others := slices.DeleteFunc(slices.Clone(l.Hosts), func(h *lab.Host) bool { return h == d.Host })
		err, undo = l.Partition([]*lab.Host{d.Host}, others), l.Heal
	default:
		return errors.New("no such fault of a host")
	}
	if err != nil {
		return err
	}
	<-ctx.Done()
	return undo()
}
