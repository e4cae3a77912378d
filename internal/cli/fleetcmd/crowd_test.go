package fleetcmd

import (
	"context"
	"fmt"
	"log"
	"strings"
	"sync"
	"testing"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
)

// event is what a generator says of a host, before its name.
type event string

const (
	joined    event = "joined"
	synced    event = "synced" // for the first time, or after a failure
	gotPolicy event = "policy"
	renewed   event = "renewed"
)

// milestone times a crowd until the last has passed it.
type milestone struct {
	began  time.Time
	passed map[string]bool
	last   chan time.Duration
}

// crowd follows the hosts of some generators.
type crowd struct {
	mu   sync.Mutex
	next map[event]*milestone
}

func (c *crowd) hear(line string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	what, name, _ := strings.Cut(line, " ")
	if m := c.next[event(what)]; m != nil && !m.passed[name] {
		if m.passed[name] = true; len(m.passed) == *benchHosts {
			m.last <- time.Since(m.began)
		}
	}
}

// timed reports how long it is until every host has had an event.
func (c *crowd) timed(b *testing.B, unit string, e event) (await func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := &milestone{began: time.Now(), passed: map[string]bool{}, last: make(chan time.Duration, 1)}
	c.next[e] = m
	return func() { b.ReportMetric((<-m.last).Seconds(), "s/"+unit) }
}

// playRequests plays a host that makes the agent's requests, and keeps nothing on disk.
func playRequests(ctx context.Context, token, name string) {
	a, err := newApplicant(ctx, token)
	for ; err != nil; a, err = newApplicant(ctx, token) {
		time.Sleep(protocol.Pause(err, time.Second))
	}
	update, err := a.join(ctx, name)
	for ; err != nil; update, err = a.join(ctx, name) {
		if protocol.IsFinal(err) {
			log.Fatal(err)
		}
		time.Sleep(protocol.Pause(err, time.Second))
	}
	fmt.Println(joined, name)
	s := protocol.Sync{Certificate: update.Certificate, Header: update.Policy[:policy.HeaderLen], Stored: true}
	for pause := time.Duration(0); ; {
		update, err := a.Sync(ctx, s)
		if err != nil {
			s.Wait, pause = false, min(max(2*pause, time.Second/2), 4*time.Second)
			time.Sleep(protocol.Pause(err, pause))
			continue
		}
		if update.Policy != nil {
			s.Header = update.Policy[:policy.HeaderLen]
			fmt.Println(gotPolicy, name)
		}
		if update.Certificate != "" {
			s.Certificate = update.Certificate
			fmt.Println(renewed, name)
		}
		if !s.Wait {
			fmt.Println(synced, name)
		}
		s.Wait, pause = true, 0
	}
}

// BenchmarkCrowd has -fleet.hosts join at one instant, renew at one instant while another is revoked, and return to a restarted authority.
// They share its cores.
func BenchmarkCrowd(b *testing.B) {
	benchEachDatabase(b, func(ctx context.Context, _ *testing.B, token string) {
		for i := range *benchHosts {
			go playRequests(ctx, token, generatedName(i))
		}
	}, func(b *testing.B, r *rig) {
		r.add("lost")
		token, c := r.token("--uses", fmt.Sprint(*benchHosts), "--lifetime", "100h"), &crowd{next: map[event]*milestone{}}
		joins, syncs := c.timed(b, "joins", joined), c.timed(b, "first-syncs", synced)
		generate(b, token, c.hear)
		joins()
		syncs()

		time.Sleep(protocol.PollTime / 2) // for the reports
		revocation, renewals := c.timed(b, "revocation", gotPolicy), c.timed(b, "renewals", renewed)
		r.ahead.Store(int64(60 * time.Hour))
		if said := r.run("revoke", "lost"); !strings.Contains(said, "is in force") {
			b.Error(said)
		}
		revocation()
		renewals()

		r.stop()
		time.Sleep(time.Second)
		returns := c.timed(b, "returns", synced)
		r.serve()
		returns()
	})
}
