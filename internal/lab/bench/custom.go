package bench

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"time"

	"laneway/internal/lab"
)

// customPrefix begins the name of a case that its name describes.
const customPrefix = "net/"

// custom is the terms of such a case.
type custom struct {
	path                 lab.Path
	mbit, cross          float64
	roundTrip            time.Duration
	paths, out, in       int
	rivals               int
	clients              busyClients
	congestion, rivalTCP string
}

func (c *custom) terms() *flag.FlagSet {
	f := flag.NewFlagSet("", flag.ContinueOnError)
	f.IntVar(&c.paths, "paths", 8, "equal paths")
	f.Float64Var(&c.mbit, "mbit", 100, "the rate of each")
	f.DurationVar(&c.roundTrip, "rtt", 10*ms, "its round trip")
	f.DurationVar(&c.path.Queue, "queue", 20*ms, "its queue, or its policer's bucket")
	f.BoolVar(&c.path.Policer, "policer", false, "whether it drops with no queue")
	f.Float64Var(&c.path.Loss, "loss", 0, "the share that it loses each way")
	f.Float64Var(&c.path.LossRun, "run", 1, "how many of those are in a row, on average")
	f.DurationVar(&c.path.Jitter, "jitter", 0, "the most delay that it adds at random")
	f.DurationVar(&c.path.Mark, "mark", 0, "the queue above which it sets CE")
	f.Float64Var(&c.cross, "cross", 0, "the share that other hosts' bursts take")
	f.IntVar(&c.out, "out", 8, "transfers")
	f.IntVar(&c.in, "in", 0, "transfers the other way")
	f.StringVar(&c.congestion, "tcp", "cubic", "their congestion control")
	f.IntVar(&c.rivals, "rivals", 0, "another host's transfers, with no tunnel")
	f.StringVar(&c.rivalTCP, "rival-tcp", "cubic", "their congestion control")
	f.IntVar(&c.clients.count, "clients", 0, "hosts that pull files from a server on two cores, in place of those transfers")
	f.BoolVar(&c.clients.push, "push", false, "whether they push them")
	return f
}

// CustomTerms lists what the name of a custom case may set, with the defaults.
func CustomTerms() string {
	var lines []string
	new(custom).terms().VisitAll(func(f *flag.Flag) {
		lines = append(lines, fmt.Sprintf("  %-18s %s", f.Name+"="+f.DefValue, f.Usage))
	})
	return strings.Join(lines, "\n")
}

func customCase(text string) (Case, error) {
	c := custom{clients: busyClients{largest: 8 << 20}}
	terms := c.terms()
	for term := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		name, value, _ := strings.Cut(term, "=")
		if terms.Lookup(name) == nil {
			return Case{}, fmt.Errorf("there is no term %q; --help lists them", name)
		}
		if terms.Set(name, value) != nil {
			return Case{}, fmt.Errorf("%s needs a value like %s, not %q", name, terms.Lookup(name).DefValue, value)
		}
	}
	switch {
	case c.paths < 1 || c.out < 1 || !(c.mbit > 0) || min(c.in, c.rivals, c.clients.count) < 0:
		return Case{}, errors.New("paths, out and mbit must be above 0, and in, rivals and clients at least 0")
	case c.in > 0 && c.rivals > 0:
		return Case{}, errors.New("in and rivals cannot both be set")
	case c.clients.count > 0 && c.in+c.rivals > 0:
		return Case{}, errors.New("clients cannot be set with in or rivals")
	case c.clients.push && c.clients.count == 0:
		return Case{}, errors.New("push needs clients")
	}
	p := c.path
	p.Rate, p.Cross, p.Delay = lab.Rate(c.mbit)*lab.Mbit, lab.Rate(c.cross*c.mbit)*lab.Mbit, c.roundTrip/2
	made := steady(customPrefix+text, "as named", lab.Options{Plain: true, Paths: c.paths, Path: p, Congestion: c.congestion}, transfers{out: c.out, in: c.in}.run)
	// The default send buffer holds a connection to about 3 MB a round trip.
	made.lab.LargeBuffers = float64(p.Rate)/8*(c.roundTrip+p.Queue).Seconds() > 3e6
	if c.rivals > 0 {
		made.lab.Hosts, made.duration, made.warmUp, made.noIdeal = 3, 24*time.Second, 8*time.Second, true
		made.workload = contest{others: c.rivals, ours: c.out, congestion: c.rivalTCP}.run
	}
	if c.clients.count > 0 {
		made = c.clients.apply(made)
	}
	return made, nil
}
