package night

import (
	"time"

	"laneway/internal/lab/night/plan"
	"laneway/internal/sim"
)

// startSpan is how far apart jobs begin, that a farm's scheduler has started together.
const startSpan = 20 * time.Millisecond

// A render host's daemon gives TCP a larger first window toward a filer that is far. The reader's own leaves farWindow segments of it.
const far, farWindow = 5 * time.Millisecond, 46

// job is the progress of one of the plan's.
type job struct {
	plan.Job
	connections []*sim.Transfer
	// open counts those that have a file. Files has the ones that none has taken.
	open int
	// ended is when the last had come, in the world's time. stall is the longest that a connection has waited for a byte.
	ended, stall time.Duration
}

func (f *farm) begin(j *job) {
	from, to := f.host(j.Filer), f.host(j.Client)
	if j.Put {
		from, to = to, from
	}
	j.open = min(f.Connections, len(j.Files))
	for range j.open {
		c := f.Connect(from, to, sim.TransferOptions{Route: f.route()})
		if j.Put && !f.Bare && !from.Nebula && f.RoundTrip(j.Trunk()) >= far {
			c.Sender.StartWith(farWindow)
		}
		j.connections = append(j.connections, c)
		f.nextFile(j, c)
	}
}

// nextFile gives a connection the next file, or closes it. A request takes half a round trip, and is never lost.
func (f *farm) nextFile(j *job, c *sim.Transfer) {
	if len(j.Files) == 0 {
		c.Sender.Close()
		c.Write(1<<16, nil) // more than a segment, so that the one with the FIN leaves
		if j.open--; j.open == 0 {
			j.ended = f.Elapsed()
		}
		return
	}
	size := j.Files[0]
	j.Files = j.Files[1:]
	f.After(f.RoundTrip(j.Trunk())/2, func() {
		c.Write(size, func() {
			j.stall = max(j.stall, c.Stall())
			f.nextFile(j, c)
		})
	})
}

// call makes small calls for the rest of the night, one at a time, on a connection each way.
func (f *farm) call(j plan.Job) {
	client, filer := f.host(j.Client), f.host(j.Filer)
	options := sim.TransferOptions{Route: f.route(), Segment: plan.CallSize}
	requests, answers := f.Connect(client, filer, options), f.Connect(filer, client, options)
	var ask func()
	ask = func() {
		began := f.Elapsed()
		requests.Write(plan.CallSize, func() {
			answers.Write(plan.CallSize, func() {
				took := f.Elapsed() - began
				f.calls = append(f.calls, took-f.RoundTrip(j.Trunk()))
				f.After(plan.CallEvery-took%plan.CallEvery, ask)
			})
		})
	}
	f.soon(plan.CallEvery, ask)
}

// addRivals starts the plain transfers on a trunk.
func (f *farm) addRivals(t plan.Trunk) (rivals []*sim.Transfer) {
	from, to := f.AddHost("rival"), f.AddHost("rival's peer")
	from.Site, to.Site, from.Coalesce, to.Coalesce = f.sites[t.From], f.sites[t.To], coalesce, coalesce
	for range f.Rivals {
		rivals = append(rivals, f.Connect(from, to, sim.TransferOptions{Algorithm: f.RivalsUse, Route: sim.Route{Direct: true}}))
	}
	return rivals
}
