package night

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab/night/plan"
)

// A trace says when and where a burst lost its time, where the table has only sums.

const (
	// followEvery is how often the lanes between filers are noted.
	followEvery = 500 * time.Millisecond
	// tracedJobs of the slowest are listed, and as many of those that stalled longest.
	tracedJobs = 40
)

// followFilers saves what each filer knows of its counterparts, until a burst with caches has finished.
func (f *farm) followFilers(ctx context.Context, r *record, finished <-chan struct{}) error {
	if f.Keep == "" || !slices.Contains(r.burst, plan.Caches) {
		return nil
	}
	type note struct {
		Seconds float64  `json:"seconds"`
		Filer   string   `json:"filer"`
		Peer    api.Peer `json:"peer"`
	}
	var text bytes.Buffer
	tick := time.NewTicker(followEvery)
	defer tick.Stop()
	for {
		select {
		case <-finished:
			return f.keep(fmt.Sprintf("%s-lanes.jsonl", r.burst), text.Bytes())
		case <-tick.C:
		}
		for _, j := range f.Farm.Jobs(plan.Caches) {
			filer := f.nodes[j.Filer.Index]
			if !filer.hasAPI() {
				continue
			}
			status, err := filer.daemon.API().Query(ctx, api.Query{Peer: j.Client.String()})
			if err != nil || len(status.Peers) == 0 { // it may have been killed, or have no tunnel yet
				continue
			}
			if err := json.NewEncoder(&text).Encode(note{time.Since(r.began).Seconds(), filer.String(), status.Peers[0]}); err != nil {
				return err
			}
		}
	}
}

// byStall returns the jobs, from the one that stalled longest.
func (r *record) byStall() []*job {
	return slices.SortedFunc(slices.Values(r.jobs()), func(a, b *job) int { return cmp.Compare(b.stall(), a.stall()) })
}

// keepTrace saves this machine's part of a burst, as lines that begin with their kind.
func (f *farm) keepTrace(r *record) error {
	if f.Keep == "" {
		return nil
	}
	var text bytes.Buffer
	f.traceLoad(&text, r.Samples[0])
	jobs := r.byStall()
	for _, j := range jobs[:min(len(jobs), tracedJobs)] {
		j.trace(&text, "stall")
	}
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Compare(b.done(), a.done()) })
	for _, j := range jobs[:min(len(jobs), tracedJobs)] {
		j.trace(&text, "last")
	}
	_, end := r.Samples[0].whole()
	for _, c := range r.Calls {
		if c.Extra > slowCall/2 && c.At <= end.At {
			fmt.Fprintf(&text, "call %v %v: at %.2f s, %d ms late, resent %d and %d\n", c.Client, c.Filer, c.At.Seconds(), c.Extra.Milliseconds(), c.Asked, c.Answered)
		}
	}
	return f.keep(fmt.Sprintf("%s-trace.txt", r.burst), text.Bytes())
}

// traceLoad writes how busy each trunk and each group of cores was in each tick, in percent.
func (f *farm) traceLoad(out io.Writer, s samples) {
	row := func(name string, share func(from, to sample) float64) {
		fmt.Fprintf(out, "%s:", name)
		for i, to := range s[1:] {
			fmt.Fprintf(out, " %.0f", 100*share(s[i], to))
		}
		fmt.Fprintln(out)
	}
	for _, t := range f.trunksHere() {
		row(fmt.Sprint("carried ", t), func(from, to sample) float64 {
			return ratio(8*float64(to.Trunks[t].Delivered-from.Trunks[t].Delivered)/framing, f.Farm.Capacity(t)*(to.At-from.At).Seconds())
		})
		row(fmt.Sprint("dropped ", t), func(from, to sample) float64 {
			return ratio(to.Trunks[t].Dropped-from.Trunks[t].Dropped, to.Trunks[t].Packets-from.Trunks[t].Packets)
		})
	}
	for g, name := range [groups]string{"filer", "others", "lab", "render"} {
		row("cores "+name, func(from, to sample) float64 { return group(g).load(from, to).Busy })
	}
}

func (j *job) trace(out io.Writer, kind string) {
	c := slices.MaxFunc(j.Connections, func(a, b *connection) int { return cmp.Compare(a.Stall.Length, b.Stall.Length) })
	fmt.Fprintf(out, "%s %v %v: %.1f MB by %.2f s, waited %.2f s from %.2f s at byte %d, resent %d\n",
		kind, j.Client, j.Filer, float64(j.Bytes())/1e6, j.done().Seconds(), c.Stall.Length.Seconds(), c.Stall.Began.Seconds(), c.Stall.Received, c.Sending.Resent)
}
