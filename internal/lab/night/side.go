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
const numberedHosts, numberedRate = 2, 20

// sideTraffic lasts from the start to the night's end: small calls, numbered datagrams and plain transfers.
type sideTraffic struct {
	cancel context.CancelFunc
	all    sync.WaitGroup

	mu       sync.Mutex
	calls    []call
	failures []string
}

type call struct {
	at    time.Time
	extra time.Duration // over the round trip
}

func (f *farm) startSideTraffic(ctx context.Context) (*sideTraffic, error) {
	s := new(sideTraffic)
	ctx, s.cancel = context.WithCancel(ctx)
	for _, j := range f.Farm.Calls() {
		client, filer := f.nodes[j.Client.Index], f.nodes[j.Filer.Index]
		_, err := s.keepSession(ctx, f, client.end(), filer.files(), func(session *traffic.Session) error {
			return s.call(ctx, session, f.Farm.RoundTrip(j.Trunk()))
		})
		if err != nil {
			s.stop()
			return nil, err
		}
		if j.Client.Rank < numberedHosts {
			s.all.Go(func() { s.fail(sendNumbered(ctx, filer, client)) })
		}
	}
	// The lighthouses stand in for other people's machines.
	server := netip.AddrPortFrom(f.first(0, plan.Lighthouse).machine.Underlay(), filePort)
	for i := range f.Plain * (f.Farm.Sites - 1) {
		session, err := s.keepSession(ctx, f, f.first(1+i/f.Plain, plan.Lighthouse).machine.Bare(), server, func(session *traffic.Session) error {
			_, err := session.Get(f.Farm.Seed, math.MaxInt64)
			return err
		})
		if err != nil {
			s.stop()
			return nil, err
		}
		f.plain = append(f.plain, session)
	}
	return s, nil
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

func (s *sideTraffic) call(ctx context.Context, session *traffic.Session, roundTrip time.Duration) error {
	for seed := uint64(0); ; seed++ {
		at := time.Now()
		_, err := session.Get(seed, plan.CallSize)
		s.mu.Lock()
		s.calls = append(s.calls, call{at, time.Since(at) - roundTrip}) // one that is never answered counts too
		s.mu.Unlock()
		if err != nil || !traffic.Sleep(ctx, plan.CallEvery-time.Since(at)) {
			return err
		}
	}
}

// sendNumbered checks that no datagram comes twice, damaged or from another host. Only Nebula may reorder them.
func sendNumbered(ctx context.Context, from, to *node) error {
	r, err := traffic.UDP(ctx, from.end(), to.end(), traffic.UDPOptions{Rate: numberedRate, Seed: uint64(from.Index<<16 | to.Index)})
	if err == nil {
		if from.runsNebula() || to.runsNebula() {
			r.Reordered = 0
		}
		err = r.Err()
	}
	if err == nil && r.Received == 0 {
		err = errors.New("none arrived")
	}
	if err != nil {
		return fmt.Errorf("the numbered datagrams from %v to %v: %w", from, to, err)
	}
	return nil
}

func (s *sideTraffic) fail(err error) {
	if err == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failures = append(s.failures, err.Error())
}

func (s *sideTraffic) stop() {
	s.cancel()
	s.all.Wait()
}

// between summarises the calls that were made in a span of time. The traffic must have stopped.
func (s *sideTraffic) between(from time.Time, length time.Duration) traffic.Percentiles {
	var extra []time.Duration
	for _, c := range s.calls {
		if at := c.at.Sub(from); at >= 0 && at <= length {
			extra = append(extra, c.extra)
		}
	}
	return traffic.Summarise(extra)
}
