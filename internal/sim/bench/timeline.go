package bench

import (
	"fmt"
	"io"
	"time"

	"laneway/internal/sim"
)

const timelineStep = 250 * ms

// timeline prints what is true of the flows and paths, which the daemons can only guess at.
type timeline struct {
	*trial
	out io.Writer
	// arrived and usage are as at the last step: by flow, and by site and path.
	arrived map[int]int64
	usage   map[*sim.Site][]sim.Usage
}

func newTimeline(t *trial, out io.Writer) *timeline {
	v := &timeline{trial: t, out: out, arrived: map[int]int64{}, usage: map[*sim.Site][]sim.Usage{}}
	for _, site := range []*sim.Site{t.near, t.far} {
		for i := range t.Paths {
			v.usage[site] = append(v.usage[site], site.Usage(i))
		}
	}
	return v
}

func (v *timeline) show(at time.Duration, flows []heavyFlow) {
	if v.out == nil || at%timelineStep != 0 {
		return
	}
	fmt.Fprintf(v.out, "%6.2fs flows (path:Mbit/s)", at.Seconds())
	for i, f := range flows {
		fmt.Fprintf(v.out, " %2d:%-4.0f", f.link, 8*float64(f.arrived-v.arrived[i])/timelineStep.Seconds()/mbit)
		v.arrived[i] = f.arrived
	}
	for _, p := range v.pulls {
		if link, _ := p.Links(); !p.Receiver.Done() {
			fmt.Fprintf(v.out, " %s>%s@%d", p.From.Name, p.To.Name, link)
		}
	}
	for _, c := range v.calls {
		fmt.Fprintf(v.out, " call:%d/%d", c.Requests.Link, c.Answers.Link)
	}
	v.showPaths("paths", v.near)
	if v.Reverse > 0 {
		v.showPaths("back ", v.far)
	}
	if v.subject == Laneway && v.Farm == nil {
		v.showLanes()
	}
	fmt.Fprintln(v.out)
}

// showPaths marks a path that dropped something with a star.
func (v *timeline) showPaths(name string, site *sim.Site) {
	fmt.Fprintf(v.out, "\n        %s (use/queue ms)", name)
	for i, p := range v.Paths {
		now, before, mark := site.Usage(i), v.usage[site][i], ' '
		if now.Dropped > before.Dropped {
			mark = '*'
		}
		use := 8 * float64(now.Carried-before.Carried) / timelineStep.Seconds() / p.Rate
		fmt.Fprintf(v.out, " %3.0f%%/%-2.0f%c", 100*use, millis(site.Backlog(i, v.Now())), mark)
		v.usage[site][i] = now
	}
}

// showLanes shows the first sender's lanes to the first receiver.
func (v *timeline) showLanes() {
	a, b := v.pair(0)
	status := a.Peer(b).Lanes
	if status == nil {
		return
	}
	fmt.Fprint(v.out, "\n        lanes (lane@path*flows)")
	for _, l := range append(status.Lanes, status.Base) {
		if l.Remote.IsValid() {
			fmt.Fprintf(v.out, " %d@%d*%d", l.Number, v.Net.LinkOf(a.Port(l.LocalPort), l.Remote), l.Flows)
		}
	}
}
