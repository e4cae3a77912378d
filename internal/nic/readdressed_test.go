package nic

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"laneway/internal/config"
	"laneway/internal/lighthouse"
	"laneway/internal/nstest"
)

// It is here, and not in package lighthouse, because it needs root.
func TestAddressesAreListedForAdvertisingOnlyAfterAPrompt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nstest.Enter(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var published []string
		start, readdressed := time.Now(), make(chan struct{}, 1)
		lighthouse.Watch(ctx, new(config.Config), nil, nil, readdressed, slog.New(slog.DiscardHandler), func(s lighthouse.Surroundings) {
			published = append(published, fmt.Sprint(time.Since(start), s.Local))
			nstest.Run(t, fmt.Sprintf("ip address add 192.0.2.%d/32 dev lo", len(published)))
			if len(published) == 1 {
				readdressed <- struct{}{}
			}
		})
		if want := []string{"0s []", "2s [192.0.2.1]"}; !slices.Equal(published, want) {
			t.Errorf("published %q, want %q", published, want)
		}
	})
}
