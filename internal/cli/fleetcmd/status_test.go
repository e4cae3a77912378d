package fleetcmd

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
)

func TestStatusWarnsOfEachCertificateThatIsNotBeingRenewed(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.add("cut-off", "--lifetime", "100h")
	r.sign("--name", "nebula", "--networks", "10.42.0.9/16", "--duration", "100h", "--out-crt", r.file("nebula.crt"), "--out-key", r.file("nebula.key"))
	if out := r.run("status"); strings.Contains(out, "cut-off: Its certificate") {
		t.Errorf("a new certificate is a problem:\n%s", out)
	}
	for hour, want := range map[time.Duration]string{99: "Its certificate expires in", 101: "Its certificate expired"} {
		r.ahead.Store(int64(hour * time.Hour))
		wantText(t, fmt.Sprint(r.row("nebula").Problems), want)
		wantText(t, fmt.Sprint(r.row("cut-off").Problems), want)
	}
}

func TestAHostsTextStaysTextInTheDatabaseAndTheTerminal(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		const text = "'); DROP TABLE hosts; --\x00\x1b[2J\u009b\u202e\nforged"
		a := r.applicant(r.token())
		joined, err := a.join(t.Context(), "a")
		check(t, err)
		_, err = a.Sync(t.Context(), protocol.Sync{
			Certificate: joined.Certificate, Header: joined.Policy[:policy.HeaderLen], Version: text,
			Problems: []protocol.Problem{{Check: text, Severity: text, Message: text, Fix: text}},
		})
		check(t, err)
		eventually(t, func() error { // the authority stores reports in batches
			if !strings.Contains(r.run("status"), "DROP TABLE") {
				return errors.New("the report is not stored")
			}
			return nil
		})
		r.policy()
		r.refuses("no host has the name", "revoke", text)
		if out := r.run("status"); !strings.Contains(out, "DROP TABLE") || strings.ContainsAny(out, "\x00\x1b\u009b\u202e") || strings.Contains(out, "\nforged") {
			t.Errorf("the status is %q", out)
		}
	})
}
