// Command alternatives compares per-lane sessions with the designs that Laneway
// did not take: one replay window shared by all paths, and spraying packets over
// the paths with a reorder buffer. Each runs through the lab with real sockets and
// AES-GCM, but with no TUN device, firewall or handshake. It needs root.
//
// The results are in journal/alternatives.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"text/tabwriter"
	"time"
)

// options is the network and the load, which are the same for every design.
type options struct {
	rate     float64 // datagrams a second
	skew     time.Duration
	loss     float64
	duration time.Duration
}

func main() {
	var o options
	flag.Float64Var(&o.rate, "rate", 2e6, "datagrams a second")
	flag.DurationVar(&o.skew, "skew", 40*time.Millisecond, "the slowest path's delay; the quickest has none")
	flag.Float64Var(&o.loss, "loss", 0, "the share of datagrams that each path loses")
	flag.DurationVar(&o.duration, "duration", 3*time.Second, "how long each design runs")
	flag.Parse()
	if err := compare(os.Stdout, o, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "alternatives:", err)
		os.Exit(1)
	}
}

// compare prints a row for each named design, or for all.
func compare(out io.Writer, o options, names []string) error {
	if o.rate <= 0 || o.duration <= 0 {
		return errors.New("-rate and -duration must be above zero")
	}
	var known []string
	for _, d := range designs {
		known = append(known, d.name)
	}
	if len(names) == 0 {
		names = known
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "design\tsent Mpps\tlost %\tfalse drops %\treordered %\tlate\tdelay p50 ms\theld p50 ms\theld p99 ms\t"+
		"memory KiB\tsend ns\treceive ns\tlocks contended %\tlock wait ns\t")
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return fmt.Errorf("no design named %q; there are %v", name, known)
		}
		r, err := run(designs[i], o)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		sent, arrived := float64(r.sent), float64(max(1, r.arrived))
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%.1f\t%.2f\t%.2f\t%.1f\t%.0f\t%.0f\t%.1f\t%.0f\t\n", name,
			sent/o.duration.Seconds()/1e6, 100*(sent-float64(r.arrived))/sent,
			100*float64(r.refused)/arrived, 100*float64(r.reordered)/arrived, r.late,
			r.delay.P50.Seconds()*1e3, r.held.P50.Seconds()*1e3, r.held.P99.Seconds()*1e3, float64(r.memory)/1024,
			float64(r.sendCPU)/sent, float64(r.receiveCPU)/arrived,
			100*float64(r.contended)/float64(max(1, r.locks)), float64(r.lockWait)/arrived)
	}
	return table.Flush()
}
