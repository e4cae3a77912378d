package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// flutterDelay is the one-way delay of a path that flaps quickly, which then always has packets on their way.
const flutterDelay = 25 * time.Millisecond

// flapTimes returns how long a flapping path stays down, and then up.
func (f Fault) flapTimes(rng *rand.Rand) (down, up time.Duration) {
	if f.Kind == Flap {
		return 700 * time.Millisecond, 300 * time.Millisecond
	}
	return time.Duration(30+rng.IntN(71)) * time.Millisecond, time.Duration(50+rng.IntN(151)) * time.Millisecond
}

// Inflict applies a fault at once, and undoes it after f.For or when ctx ends.
func (f Fault) Inflict(ctx context.Context, l *lab.Lab) error {
	if f.Kind != Upgrade { // which takes as long as it takes
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.For)
		defer cancel()
	}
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
	case Blackhole, Flap, Wave:
		bad.Blackhole = true
	case Flutter:
		bad.Blackhole, bad.Delay = true, flutterDelay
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
	case Reroute:
		err := l.Rehash()
		<-ctx.Done()
		return err
	default:
		return errors.New("no such fault of a path")
	}
	err := l.SetPath(f.Path, direction, bad)
	rng := rand.New(rand.NewPCG(l.Options.Seed, uint64(f.Path)))
	for (f.Kind == Flap || f.Kind == Flutter) && err == nil && ctx.Err() == nil {
		down, up := f.flapTimes(rng)
		traffic.Sleep(ctx, down)
		if err = l.Blackhole(f.Path, direction, false); err == nil && traffic.Sleep(ctx, up) {
			err = l.Blackhole(f.Path, direction, true)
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
	case SilentLink, NoCarrier, NoAddress:
		link := d.Host.Links[f.Link]
		err, undo = link.Fail(map[Kind]lab.Failure{SilentLink: lab.Silent, NoCarrier: lab.NoCarrier, NoAddress: lab.NoAddress}[f.Kind]), link.Restore
	case Upgrade:
		_, err = d.Upgrade(ctx)
		return err
	default:
		return errors.New("no such fault of a host")
	}
	if err != nil {
		return err
	}
	<-ctx.Done()
	return undo()
}
