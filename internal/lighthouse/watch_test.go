package lighthouse

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"laneway/internal/mono"
)

// scriptedResolver gives each answer once, then repeats the last. Nil is a failure.
type scriptedResolver struct {
	answers [][]netip.Addr
	calls   int
}

func (r *scriptedResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	answer := r.answers[min(r.calls, len(r.answers)-1)]
	if r.calls++; answer == nil {
		return nil, errors.New("no such host")
	}
	return answer, nil
}

func TestWatchRetriesSoonAndPublishesOnlyChanges(t *testing.T) {
	cfg := parseConfig(t, "static_host_map: {10.0.0.1: ['beacon.example:1', 'beacon.example:2', '192.0.2.9:1']}\n"+
		"lighthouse: {local_allow_list: {interfaces: {'.*': false}}}")
	synctest.Test(t, func(t *testing.T) {
		a, b := ip("192.0.2.1"), ip("::ffff:192.0.2.2")
		resolver := &scriptedResolver{answers: [][]netip.Addr{nil, nil, {b, a}, {a, b}, nil, {a}}}
		var (
			log       bytes.Buffer
			published []string
		)
		ctx, cancel := context.WithTimeout(t.Context(), 89*time.Second)
		defer cancel()
		start := time.Now()
		Watch(ctx, cfg, resolver, nil, nil, slog.New(slog.NewTextHandler(&log, nil)), func(s Surroundings) {
			published = append(published, fmt.Sprint(time.Since(start), s))
		})
		expect(t, "published", strings.Join(published, "; "),
			"0s {[] map[]}; 10s {[] map[beacon.example:[192.0.2.1 192.0.2.2]]}; 1m15s {[] map[beacon.example:[192.0.2.1]]}")
		expect(t, "lookups", resolver.calls, "6")
		expect(t, "warnings, one for each outage", strings.Count(log.String(), "no such host"), "2")
	})
}

// slowResolver answers each name after its delay.
type slowResolver map[string]time.Duration

func (r slowResolver) LookupNetIP(ctx context.Context, _, name string) ([]netip.Addr, error) {
	select {
	case <-time.After(r[name]):
		return []netip.Addr{ip("192.0.2.1")}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestSlowAdvertisedNameResolvesAndHoldsUpNoOther(t *testing.T) {
	cfg := parseConfig(t, "static_host_map: {10.0.0.1: ['beacon.example:1', 'both.example:1']}\n"+
		"lighthouse: {advertise_addrs: ['home.example:1', 'both.example:1'], local_allow_list: {interfaces: {'.*': false}}}")
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var published []string
		start := time.Now()
		Watch(ctx, cfg, slowResolver{"beacon.example": 400 * time.Millisecond, "home.example": 6 * time.Second, "both.example": 6 * time.Second}, nil, nil, slog.New(slog.DiscardHandler), func(s Surroundings) {
			published = append(published, fmt.Sprint(time.Since(start), len(s.Names)))
		})
		expect(t, "names published", strings.Join(published, "; "), "0s 0; 400ms 1; 6s 1; 6s 1")
	})
}

func TestASoughtHostsNameIsLookedUpAgain(t *testing.T) {
	cfg := parseConfig(t, "static_host_map: {10.0.0.1: ['beacon.example:1', '192.0.2.9:1']}\n"+
		"lighthouse: {hosts: [10.0.0.1], local_allow_list: {interfaces: {'.*': false}}}")
	d := New(mono.Start, cfg, nil, 1, nil)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		resolver, wanted := &scriptedResolver{answers: [][]netip.Addr{{ip("192.0.2.1")}, {ip("192.0.2.2")}}}, make(chan string)
		time.AfterFunc(3*time.Second, func() {
			for range 100 {
				for _, name := range d.Query(ip("10.0.0.1")).Resolve {
					wanted <- name
				}
				time.Sleep(time.Millisecond)
			}
		})
		start, last := time.Now(), ""
		Watch(ctx, cfg, resolver, wanted, nil, slog.New(slog.DiscardHandler), func(s Surroundings) { last = fmt.Sprint(time.Since(start), s.Names) })
		expect(t, "published", last, "3s map[beacon.example:[192.0.2.2]]")
		expect(t, "lookups", resolver.calls, "4")
	})
}
