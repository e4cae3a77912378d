package night

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"

	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// Each trunk from a filer has numbered datagrams to this many artists' hosts, at this rate a second.
// They go to a port for each filer's site, from numberedPort.
const numberedHosts, numberedRate, numberedPort = 2, 20, 5000

// slowCall is less than TCP's shortest timeout.
const slowCall = 180 * time.Millisecond

// sideTraffic lasts from the start to the night's end: small calls, numbered datagrams and plain transfers.
type sideTraffic struct {
	began  time.Time
	cancel context.CancelFunc
	all    sync.WaitGroup

	mu       sync.Mutex
	calls    []call
	failures []string
}

type call struct {
	At    time.Duration // from when the side traffic began, or in a record from when its burst did
	Extra time.Duration // over the round trip
	// Loopback calls never leave their host, so they show how late the traffic itself runs.
	Loopback      bool
	Client, Filer plan.Host
	// Asked and Answered count what the two ends' TCP has sent again since the connection's last slow call. Only a slow one has them.
	Asked, Answered uint32
}

func (f *farm) startSideTraffic(ctx context.Context) (_ *sideTraffic, err error) {
	s := &sideTraffic{began: time.Now()}
	ctx, s.cancel = context.WithCancel(ctx)
	for _, j := range f.Farm.Calls() {
		client, filer := f.nodes[j.Client.Index], f.nodes[j.Filer.Index]
		if client.local && err == nil {
			_, err = s.keepSession(ctx, f, client.end(), filer.files(), func(session *traffic.Session) error {
				return s.call(ctx, session, f.Farm.RoundTrip(j.Trunk()), call{Client: j.Client, Filer: j.Filer})
			})
		}
		if client.Rank < numberedHosts {
			s.startNumbered(ctx, filer, client)
		}
	}
	for _, n := range f.loopbackHosts() {
		if err == nil {
			_, err = s.keepSession(ctx, f, n.end(), netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), filePort), func(session *traffic.Session) error {
				return s.call(ctx, session, 0, call{Loopback: true, Client: n.Host, Filer: n.Host})
			})
		}
	}
	// The lighthouses stand in for other people's machines.
	server := netip.AddrPortFrom(f.first(0, plan.Lighthouse).machine.Underlay(), filePort)
	for i := range f.Plain * (f.Farm.Sites - 1) {
		if client := f.first(1+i/f.Plain, plan.Lighthouse); client.local && err == nil {
			var session *traffic.Session
			session, err = s.keepSession(ctx, f, client.machine.Bare(), server, func(session *traffic.Session) error {
				_, err := session.Get(f.Farm.Seed, math.MaxInt64)
				return err
			})
			f.plain = append(f.plain, session)
		}
	}
	if err != nil {
		s.stop()
	}
	return s, err
}

// loopbackHosts returns a few render hosts, which call themselves.
func (f *farm) loopbackHosts() []*node {
	hosts := f.here(plan.Render)
	return hosts[:min(len(hosts), 10)]
}

// keepSession has use run a session until ctx ends.
func (s *sideTraffic) keepSession(ctx context.Context, f *farm, client traffic.Endpoint, server netip.AddrPort, use func(*traffic.Session) error) (*traffic.Session, error) {
	sessions, err := client.Sessions(1, f.lab.Options.Congestion)
	if err != nil {
		return nil, err
	}
	session := sessions[0]
	s.all.Go(func() {
		defer session.Close()
		err := session.Connect(ctx, server)
		if err == nil {
			err = use(session)
		}
		if err != nil && (ctx.Err() == nil || errors.Is(err, traffic.ErrCorrupt)) {
			s.fail(fmt.Errorf("the lasting connection from %v to %v: %w", client.Addr, server, err))
		}
	})
	return session, nil
}

func (s *sideTraffic) call(ctx context.Context, session *traffic.Session, roundTrip time.Duration, kind call) error {
	var asked, answered traffic.Sending
	for seed := uint64(0); ; seed++ {
		at := time.Now()
		_, err := session.Get(seed, plan.CallSize)
		c := kind
		c.At, c.Extra = at.Sub(s.began), time.Since(at)-roundTrip
		if err == nil && c.Extra > slowCall {
			ours, ourErr := session.Sent()
			theirs, theirErr := session.Served()
			c.Asked, c.Answered = ours.Resent-asked.Resent, theirs.Resent-answered.Resent
			asked, answered, err = ours, theirs, errors.Join(ourErr, theirErr)
		}
		s.mu.Lock()
		s.calls = append(s.calls, c) // one that is never answered counts too
		s.mu.Unlock()
		if err != nil || !traffic.Sleep(ctx, plan.CallEvery-time.Since(at)) {
			return err
		}
	}
}

// startNumbered runs the ends of a flow of datagrams that are on this machine.
func (s *sideTraffic) startNumbered(ctx context.Context, from, to *node) {
	o := traffic.UDPOptions{Rate: numberedRate, Seed: uint64(from.Index<<16 | to.Index), Port: numberedPort + uint16(from.Site)}
	fail := func(err error) {
		if err != nil {
			s.fail(fmt.Errorf("the numbered datagrams from %v to %v: %w", from, to, err))
		}
	}
	if to.local {
		s.all.Go(func() { fail(checkNumbered(ctx, from, to, o)) })
	}
	if from.local {
		s.all.Go(func() {
			_, err := traffic.SendUDP(ctx, from.end(), []netip.AddrPort{netip.AddrPortFrom(to.end().Addr, o.Port)}, o)
			fail(err)
		})
	}
}

// checkNumbered requires that no datagram comes twice, damaged or from another host. Only Nebula may reorder them.
func checkNumbered(ctx context.Context, from, to *node, o traffic.UDPOptions) error {
	sink, err := traffic.ListenUDP(to.end(), from.end().Addr, o)
	if err != nil {
		return err
	}
	<-ctx.Done()
	r := sink.Finish(traffic.Offered{})
	if r.Received == 0 {
		return errors.New("none arrived")
	}
	if from.software == nebula || to.software == nebula {
		r.Reordered = 0
	}
	r.Sent = r.Received // which is all that this end knows
	return r.Err()
}

func (s *sideTraffic) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failures = append(s.failures, err.Error())
}

func (s *sideTraffic) stop() {
	s.cancel()
	s.all.Wait()
}

// callsSince returns the calls from a moment on. The traffic must have stopped.
func (s *sideTraffic) callsSince(moment time.Time) (calls []call) {
	for _, c := range s.calls {
		c.At -= moment.Sub(s.began)
		if c.At >= 0 {
			calls = append(calls, c)
		}
	}
	return calls
}
