package firewall

import (
	"testing"
	"time"
)

func TestInheritedFlowsAreJudgedByTheNewRules(t *testing.T) {
	old := newRig(t, plainHost, "outbound: ["+anyRule+"]")
	old.expect(Allow, Outbound, web, "udp 10.0.0.1:1000 10.0.0.2:53")
	saved := old.Save(old.now)
	// Every later release must find its flows under the keys that this one saves.
	if want := ([6]uint64{0, 0x100000affff0000, 0, 0x200000affff0000, 0x110000003503e8, 0x81dc0c62b7582d7d}); len(saved) != 1 || saved[0].Key != want {
		t.Fatalf("saved %#v", saved)
	}
	for _, c := range []struct {
		rules string
		after time.Duration
		want  Verdict
	}{
		{"outbound: [{proto: udp, port: 53, host: web}]", 0, Allow},
		{"outbound: [{proto: udp, port: 54, host: web}]", 0, NoRule},
		{"outbound: [" + anyRule + "]", saved[0].Left, NoRule},
	} {
		next := newRig(t, plainHost, c.rules)
		next.now = next.now.Add(-time.Hour) // each process has its own clock
		next.Inherit(saved, next.now)
		next.now = next.now.Add(c.after)
		next.expect(c.want, Inbound, web, "udp 10.0.0.2:53 10.0.0.1:1000")
	}
}

func TestASecondSaveHasOnlyWhatChanged(t *testing.T) {
	r := newRig(t, plainHost, "outbound: ["+anyRule+"]")
	r.expect(Allow, Outbound, web, "tcp 10.0.0.1:1 10.0.0.2:80")
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:2 10.0.0.2:53")
	r.Save(r.now)
	r.now = r.now.Add(2 * time.Second)
	r.expect(Allow, Inbound, web, "udp 10.0.0.2:53 10.0.0.1:2")
	r.expect(Allow, Outbound, web, "ping 10.0.0.1:3 10.0.0.2:0")
	if changed, all := r.SaveChanges(r.now), r.Save(r.now); len(all) != 3 || len(changed) != 2 {
		t.Errorf("%d flows, of which %d changed", len(all), len(changed))
	}
}
