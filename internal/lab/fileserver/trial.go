// Package fileserver copies a file from a real file server to real clients
// across the lab's network, and checks every byte.
package fileserver

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// Trial is one server, and clients that all read the same file at once.
type Trial struct {
	Service
	Clients    int
	Size       int               // of the file
	Daemon     lab.DaemonOptions // of every host; no tunnel if it has no Binary
	Congestion string            // TCP's algorithm on every host
	Path       lab.Path          // each of 8 plain paths, which all hosts share
	Deaths     int               // how many of those die during the copy, one after another
}

// Result is what a trial measured.
type Result struct {
	Mbit  float64 // all the copies, over the time until the last was done
	Paths float64 // how many carried data at once, averaged over the bytes
}

func (r Result) String() string { return fmt.Sprintf("%.1f Mbit/s on %.1f paths", r.Mbit, r.Paths) }

// Run builds a lab that ends with the test, and copies the file once to each client.
func (r Trial) Run(ctx context.Context, t lab.TB) (Result, error) {
	l := lab.ForTest(t, lab.Options{Hosts: r.Clients + 1, Plain: true, Path: r.Path})
	clients, server := l.Hosts[:r.Clients], l.Hosts[r.Clients]
	addr, err := r.connect(ctx, clients, server)
	if err != nil {
		return Result{}, err
	}
	share, err := r.Serve(ctx, server, addr, l.Dir, r.Size, lab.Limits{})
	if err != nil {
		return Result{}, err
	}
	dirs := make([]string, len(clients))
	for i, h := range clients {
		dirs[i] = filepath.Join(l.Dir, h.Name)
		if err := os.Mkdir(dirs[i], 0o700); err != nil {
			return Result{}, err
		}
		if r.mount != nil {
			unmount, err := r.mount.attach(ctx, h, addr, dirs[i])
			if err != nil {
				return Result{}, err
			}
			defer unmount()
		}
	}

	var copies errgroup.Group
	start, done := time.Now(), make(chan error, 1)
	for i, h := range clients {
		copies.Go(func() error { return share.Fetch(ctx, h, dirs[i]) })
	}
	go func() { done <- copies.Wait() }()
	paths, err := r.watchPaths(l, done)
	if err != nil {
		return Result{}, err
	}
	result := Result{Mbit: float64(8*r.Size*r.Clients) / 1e6 / time.Since(start).Seconds(), Paths: paths}
	for _, dir := range dirs {
		if err := share.Check(dir); err != nil {
			return result, err
		}
	}
	return result, nil
}

// connect brings up the tunnels, if any, and returns the server's address.
func (r Trial) connect(ctx context.Context, clients []*lab.Host, server *lab.Host) (netip.Addr, error) {
	end := (*lab.Host).Bare
	if r.Daemon.Binary != "" {
		end = (*lab.Host).Tunnelled
	}
	addr := end(server).Addr
	for _, h := range append([]*lab.Host{server}, clients...) {
		if r.Daemon.Binary != "" {
			if _, err := h.Start(r.Daemon); err != nil {
				return addr, err
			}
		}
		if h != server {
			p, err := traffic.Ping(ctx, end(h), addr, traffic.PingOptions{UntilReply: true, Interval: 100 * time.Millisecond, Count: 600})
			if err != nil || p.Received == 0 {
				return addr, errors.Join(fmt.Errorf("the server does not answer %s", h.Name), err)
			}
		}
		if err := SetCongestion(h, r.Congestion); err != nil {
			return addr, fmt.Errorf("choose %s on %s: %w", r.Congestion, h.Name, err)
		}
	}
	return addr, nil
}

// watchPaths counts, until done, the paths that each carry a sixteenth or more of the data to the clients.
// After each count it kills one, up to Deaths.
func (r Trial) watchPaths(l *lab.Lab, done <-chan error) (mean float64, err error) {
	before, err := l.Counters(lab.Reverse)
	var weighted, all uint64
	for tick, running := time.Tick(500*time.Millisecond), true; running && err == nil; {
		select {
		case err = <-done:
			running = false
		case <-tick:
		}
		after, countErr := l.Counters(lab.Reverse)
		err = errors.Join(err, countErr)
		var sum uint64
		for i := range after {
			sum += after[i].Delivered - before[i].Delivered
		}
		for i := range after {
			if after[i].Delivered-before[i].Delivered >= sum/16 {
				weighted += sum
			}
		}
		before, all = after, all+sum
		if r.Deaths > 0 && all > uint64(r.Size/16) {
			r.Deaths--
			err = errors.Join(err, l.Blackhole(r.Deaths, lab.Both, true))
		}
	}
	return float64(weighted) / float64(all), err
}
