package sim

import (
	"time"

	"laneway/internal/mono"
)

const callSize = 100

// Calls is a steady stream of small requests, each of which is answered.
type Calls struct {
	Requests, Answers *Flow
	// Times are the round trips of those that were answered, in order.
	Times []time.Duration
}

// AddCalls sends a request at once, and then every gap.
func (w *World) AddCalls(client, server *Host, gap time.Duration, route Route) *Calls {
	c := &Calls{Requests: w.AddFlow(client, server, gap, callSize), Answers: w.AddFlow(server, client, gap, callSize)}
	c.Requests.Route, c.Answers.Route = route, route.reverse()
	c.Answers.Stop()
	began := w.now
	// asked is when the request of each answer was sent.
	var asked []mono.Time
	c.Requests.arrived = func() {
		asked = append(asked, began.Add(time.Duration(c.Requests.last-1)*gap))
		w.After(0, c.Answers.Send) // not at once, since the daemon is in the middle of a delivery
	}
	c.Answers.arrived = func() { c.Times = append(c.Times, w.now.Sub(asked[c.Answers.last-1])) }
	return c
}
