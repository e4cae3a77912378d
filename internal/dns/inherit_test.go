package dns

import (
	"testing"
	"time"

	"github.com/miekg/dns"

	"laneway/internal/mono"
)

func TestInheritedNamesKeepTheirTimeLeft(t *testing.T) {
	old, next := start(t, serving()), start(t, serving())
	stays, left := newPeer("stays", "10.0.0.2/24"), newPeer("left", "10.0.0.3/24")
	old.PeerUp(stays)
	old.PeerUp(left)
	old.PeerDown(left)
	now := mono.Now()
	next.Inherit(old.Save(now.Add(nameLifetime-time.Hour)), now)
	next.PeerUp(stays)
	for _, step := range []struct {
		after time.Duration
		left  string
	}{{time.Minute, "10.0.0.3"}, {2 * time.Hour, "NXDOMAIN"}, {2 * nameLifetime, "NXDOMAIN"}} {
		next.Sweep(now.Add(step.after))
		if a, b := ask(t, next, "stays.", dns.TypeA), ask(t, next, "left.", dns.TypeA); a != "10.0.0.2" || b != step.left {
			t.Errorf("after %v: got %s and %s", step.after, a, b)
		}
	}
}
