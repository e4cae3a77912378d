package storm

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/api"
	"laneway/internal/lab/traffic"
)

// crowd is the peers, each with a socket open, waiting to ping the target.
type crowd struct {
	start    time.Time // set before gate closes
	gate     chan struct{}
	disperse context.CancelFunc
	group    errgroup.Group
	silent   int
	answered []time.Duration // by peer; 0 is never
}

func (f *fleet) gather(ctx context.Context, target node) *crowd {
	c := &crowd{silent: f.Silent, gate: make(chan struct{}), answered: make([]time.Duration, len(f.peers))}
	ctx, c.disperse = context.WithCancel(ctx)
	var ready sync.WaitGroup
	for i, p := range f.peers {
		ready.Add(1)
		c.group.Go(func() (err error) {
			c.answered[i], err = c.ping(ctx, p, target, ready.Done)
			return err
		})
	}
	ready.Wait()
	return c
}

// ping returns when the first reply came, or 0.
func (c *crowd) ping(ctx context.Context, p, target node, ready func()) (time.Duration, error) {
	var late time.Duration
	from := p.Host.Tunnelled()
	from.Enter = func(open func() error) error {
		socket, err := p.Host.ListenUDP(0)
		if err != nil {
			ready()
			return err
		}
		defer socket.Close()
		err = p.Host.Do(open)
		ready()
		select {
		case <-c.gate:
			for i := range c.silent {
				_, _ = socket.WriteToUDPAddrPort(nil, netip.AddrPortFrom(silentAddr(i), 9)) // no answer is expected
			}
			late = time.Since(c.start)
		case <-ctx.Done():
		}
		return err
	}
	r, err := traffic.Ping(ctx, from, target.Host.Overlay, traffic.PingOptions{UntilReply: true, Interval: poll, Count: int(patience / poll)})
	if err != nil || r.Received == 0 {
		return 0, err
	}
	return late + r.FirstReply, nil
}

func (c *crowd) release() time.Time {
	c.start = time.Now()
	close(c.gate)
	return c.start
}

func (c *crowd) wait() (traffic.Percentiles, error) {
	err := c.group.Wait()
	return traffic.Summarise(slices.DeleteFunc(c.answered, func(d time.Duration) bool { return d == 0 })), err
}

// laneCounter times the peers' lanes from the target's totals. Asking every peer
// instead would take more processor time than the storm does.
type laneCounter struct {
	target node
	wanted int
	// others counts the target's lane handshakes that opened no lane of the peers as they run now.
	others int
}

// countLanes also notes how many peers the target has reached by itself, as it
// does when it tests a tunnel to one that has restarted.
func (f *fleet) countLanes(ctx context.Context, target node, s *Storm) (*laneCounter, error) {
	status, err := target.query(ctx, api.Query{})
	if err != nil {
		return nil, err
	}
	c := &laneCounter{target: target, others: int(status.Counters["lane_handshakes"])}
	for _, p := range f.peers {
		c.wanted += f.lanesBetween(p, target)
		if view := viewIn(status, p.Host.Name); view != nil && f.born.live(status, *view) {
			c.others -= len(view.Lanes)
			s.Early++
		}
	}
	s.LanesWanted = c.wanted
	return c, nil
}

// wait returns the times at which the lanes came up.
func (c *laneCounter) wait(ctx context.Context, start time.Time) (traffic.Percentiles, error) {
	var times []time.Duration
	for len(times) < c.wanted && time.Since(start) < patience && traffic.Sleep(ctx, poll/2) {
		status, err := c.target.totals(ctx)
		if err != nil {
			return traffic.Percentiles{}, err
		}
		// Every index is a tunnel's or a lane's, and a lane is up once it has proved a port pair.
		unproved := max(0, status.Tables["indexes"]-status.Tables["tunnels"]-status.Tables["lanes_up"])
		for up := int(status.Counters["lane_handshakes"]) - c.others - unproved; len(times) < min(up, c.wanted); {
			times = append(times, time.Since(start))
		}
	}
	return traffic.Summarise(times), nil
}
