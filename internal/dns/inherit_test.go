package dns

import (
	"log/slog"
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

func TestAQueryWaitsForTheSuccessor(t *testing.T) {
	old, next := start(t, serving()), NewServer(slog.New(slog.DiscardHandler))
	defer next.Close()
	client, err := dns.Dial("udp", old.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	next.InheritSocket(old.SaveSocket())
	old.Close()
	if err := client.WriteMsg(new(dns.Msg).SetQuestion("beacon.", dns.TypeA)); err != nil {
		t.Fatal(err)
	}
	if err := next.Reload(serving(), self); err != nil {
		t.Fatal(err)
	}
	_ = client.SetDeadline(time.Now().Add(10 * time.Second))
	if reply, err := client.ReadMsg(); err != nil || len(reply.Answer) != 1 {
		t.Errorf("got %v, %v", reply, err)
	}
}

func TestAnInheritedSocketMakesWayForANewAddress(t *testing.T) {
	old, next, moved := start(t, serving()), NewServer(slog.New(slog.DiscardHandler)), serving()
	defer next.Close()
	moved.Lighthouse.DNS.Port = old.Addr().Port()
	next.InheritSocket(old.SaveSocket())
	old.Close()
	if err := next.Reload(moved, self); err != nil {
		t.Fatal(err)
	}
	if got := ask(t, next, "beacon.", dns.TypeA); got != "10.0.0.1" {
		t.Errorf("got %s", got)
	}
}
