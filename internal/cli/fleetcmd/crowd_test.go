package fleetcmd

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
)

// milestone times a crowd until the last has passed it.
type milestone struct {
	began time.Time
	left  atomic.Int64
	last  chan time.Duration
}

func newMilestone(hosts int) *milestone {
	m := &milestone{began: time.Now(), last: make(chan time.Duration, 1)}
	m.left.Store(int64(hosts))
	return m
}

// crowd plays hosts that make the agent's requests, and keep nothing on disk.
type crowd struct {
	joined, synced, policy, renewed atomic.Pointer[milestone]
}

func (c *crowd) play(ctx context.Context, b *testing.B, token, name string) {
	passed := map[*milestone]bool{nil: true}
	pass := func(next *atomic.Pointer[milestone]) {
		m := next.Load()
		if !passed[m] && m.left.Add(-1) == 0 {
			m.last <- time.Since(m.began)
		}
		passed[m] = true
	}
	a, err := newApplicant(ctx, token)
	for ; err != nil && ctx.Err() == nil; a, err = newApplicant(ctx, token) {
		time.Sleep(protocol.Pause(err, time.Second))
	}
	defer a.Close()
	update, err := a.join(ctx, name)
	for ; err != nil; update, err = a.join(ctx, name) {
		if protocol.IsFinal(err) || ctx.Err() != nil {
			b.Error(err)
			return
		}
		time.Sleep(protocol.Pause(err, time.Second))
	}
	pass(&c.joined)
	s := protocol.Sync{Certificate: update.Certificate, Header: update.Policy[:policy.HeaderLen], Stored: true}
	for pause := time.Duration(0); ctx.Err() == nil; {
		update, err := a.Sync(ctx, s)
		if s.Wait = err == nil; err != nil {
			pause = min(max(2*pause, time.Second/2), 4*time.Second)
			time.Sleep(protocol.Pause(err, pause))
			continue
		}
		if update.Policy != nil {
			s.Header = update.Policy[:policy.HeaderLen]
			pass(&c.policy)
		}
		if update.Certificate != "" {
			s.Certificate = update.Certificate
			pass(&c.renewed)
		}
		pause = 0
		pass(&c.synced)
	}
}

// BenchmarkCrowd has -fleet.hosts join at one instant, renew at one instant while another is revoked, and return to a restarted authority.
// They share its cores.
func BenchmarkCrowd(b *testing.B) {
	for _, name := range []string{"SQLite", "PostgreSQL"} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b)
			if r.log = slog.New(slog.DiscardHandler); name == "PostgreSQL" {
				r.database = newDatabase(b)
			}
			r.serve().lighthouse()
			r.add("lost")
			token, c := r.token("--uses", fmt.Sprint(*benchHosts), "--lifetime", "100h"), new(crowd)
			timed := func(unit string, next *atomic.Pointer[milestone]) (await func()) {
				m := newMilestone(*benchHosts)
				next.Store(m)
				return func() { b.ReportMetric((<-m.last).Seconds(), "s/"+unit) }
			}

			joins, syncs := timed("joins", &c.joined), timed("first-syncs", &c.synced)
			background(b, func(ctx context.Context) {
				var all sync.WaitGroup
				for i := range *benchHosts {
					all.Go(func() { c.play(ctx, b, token, fmt.Sprint("render-", i)) })
				}
				all.Wait()
			})
			joins()
			syncs()

			time.Sleep(protocol.PollTime / 2) // for the reports
			revocation, renewals := timed("revocation", &c.policy), timed("renewals", &c.renewed)
			r.ahead.Store(int64(60 * time.Hour))
			if said := r.run("revoke", "lost"); !strings.Contains(said, "is in force") {
				b.Error(said)
			}
			revocation()
			renewals()

			r.stop()
			time.Sleep(time.Second)
			returns := timed("returns", &c.synced)
			r.serve()
			returns()
		})
	}
}
