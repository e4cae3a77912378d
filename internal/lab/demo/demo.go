// Package demo shows what lanes do: eight transfers with lanes off and on, one that is
// striped, and then eight with a path dying under them.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

const (
	paths     = 8
	transfers = 8
)

// Options describes a demo.
type Options struct {
	Binary   string        // Laneway
	Seed     uint64        // fresh if 0
	Rate     lab.Rate      // of each path; sized to the machine if 0
	Duration time.Duration // of each act
	Out      io.Writer
	Live     bool // Out is a terminal, where the view can be redrawn
}

// RateFor returns a path rate at which the network, not the CPU, is the limit.
func RateFor(cores int) lab.Rate { return min(lab.Rate(cores)*100*lab.Mbit, 2.5*lab.Gbit) }

type demo struct {
	Options
	net     *lab.Lab
	daemons []*lab.Daemon
}

// Run plays the four acts and prints how they compare.
func Run(ctx context.Context, o Options) (err error) {
	o.Rate = cmp.Or(o.Rate, RateFor(runtime.NumCPU()))
	d := &demo{Options: o}
	if d.net, err = lab.New(lab.Options{Hosts: 2, Paths: paths, Path: lab.Path{Rate: o.Rate}, Seed: o.Seed}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.net.Close()) }()
	fmt.Fprintf(d.Out, "Two hosts, joined by %d paths of %v. The router hashes each UDP flow onto one (seed %d).\n", paths, d.Rate, d.net.Options.Seed)
	fmt.Fprintf(d.Out, "%d TCP transfers run through Laneway, or in act 3 only one. Every byte is checked.\n", transfers)

	if err := d.start(lab.Settings{"lanes.count": 0}); err != nil {
		return err
	}
	off, err := d.act(ctx, "1/4  Lanes off: one tunnel, as in Nebula, takes one path", transfers, false)
	if err != nil {
		return err
	}
	if err := d.start(nil); err != nil {
		return err
	}
	on, err := d.act(ctx, "2/4  Lanes on: each transfer gets a lane, and each lane looks for a free path", transfers, false)
	if err != nil {
		return err
	}
	sender := d.daemons[0]
	if err := errors.Join(sender.Configure(lab.Settings{"lanes.stripe": true}), sender.Reload()); err != nil {
		return err
	}
	striped, err := d.act(ctx, "3/4  lanes.stripe, set by a reload: a single transfer takes every lane", 1, false)
	if err != nil {
		return err
	}
	broken, err := d.act(ctx, "4/4  The busiest path dies, without a word", transfers, true)
	if err != nil {
		return err
	}
	after := broken.GbitBetween(d.Duration*2/3, d.Duration)
	fmt.Fprintf(d.Out, "\nLanes off      %s\nLanes on       %s   %.1f× faster\nOne, striped   %s   where one path has %v\nOne path dead  %s   after a stall of %v at most\n",
		formatRate(off.Gbit*1e9), formatRate(on.Gbit*1e9), on.Gbit/off.Gbit, formatRate(striped.Gbit*1e9), d.Rate,
		formatRate(after*1e9), broken.LongestStall.Round(time.Millisecond))
	_, err = fmt.Fprintln(d.Out, "Every transfer finished byte-exact.")
	return err
}

// start replaces both hosts' daemons.
func (d *demo) start(settings lab.Settings) error {
	for _, old := range d.daemons {
		old.Kill()
	}
	d.daemons = nil
	for _, h := range d.net.Hosts {
		daemon, err := h.Start(lab.DaemonOptions{Binary: d.Binary, Settings: settings})
		if err != nil {
			return err
		}
		d.daemons = append(d.daemons, daemon)
	}
	return nil
}

// act runs some transfers under the view. With kill, a path dies a third of the
// way through, and stays dead.
func (d *demo) act(ctx context.Context, title string, transfers int, kill bool) (*traffic.BulkResult, error) {
	fmt.Fprintf(d.Out, "\n%s\n", title)
	v := newView(d)
	g, running := errgroup.WithContext(ctx)
	var result *traffic.BulkResult
	g.Go(func() (err error) {
		result, err = traffic.Bulk(running, d.net.Hosts[0].Tunnelled(), d.net.Hosts[1].Tunnelled(),
			traffic.BulkOptions{Streams: transfers, Duration: d.Duration, Congestion: d.net.Options.Congestion})
		return err
	})
	g.Go(func() error { return v.watch(running) })
	if kill {
		g.Go(func() error {
			time.Sleep(d.Duration / 6)
			path, err := d.net.BusiestPath(lab.Forward, d.Duration/6)
			v.dead[path].Store(true)
			return cmp.Or(err, d.net.Blackhole(path, lab.Both, true))
		})
	}
	if err := cmp.Or(g.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if err := result.Err(); err != nil {
		return nil, fmt.Errorf("a transfer failed: %w", err)
	}
	return result, nil
}
