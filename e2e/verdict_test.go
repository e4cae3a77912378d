package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"laneway/internal/api"
	"laneway/internal/lab"
)

// awaitVerdict waits until `status PEER` gives the cause with a fix, and no other. It may add
// that a daemon is short of CPU, which is true whenever the test machine is busy.
func (n node) awaitVerdict(other node, cause, says string) (found api.Finding) {
	n.t.Helper()
	eventually(n.t, 2*patience, func() error {
		verdict := commandJSON[api.Status](n, "status", other.Host.Name).Peers[0].Verdict
		verdict = slices.DeleteFunc(verdict, func(f api.Finding) bool { return f.Check == "cpu" && !regexp.MustCompile(says).MatchString(f.Message) })
		if cause == "cpu" { // a starved daemon is slow in other ways too
			verdict = slices.DeleteFunc(verdict, func(f api.Finding) bool { return f.Check != "cpu" && f.Check != "path_loss" })
		}
		if len(verdict) != 1 || verdict[0].Check != cause || verdict[0].Fix == "" || !regexp.MustCompile(says).MatchString(verdict[0].Message) {
			return fmt.Errorf("%s says %+v, want %s and %q", n.Host.Name, verdict, cause, says)
		}
		found = verdict[0]
		return nil
	})
	n.t.Logf("%s: %s", n.Host.Name, found.Message)
	return found
}

func TestARefusedPortIsExplainedAtBothEndsAndLogged(t *testing.T) {
	t.Parallel()
	strict := software(t, ours)
	strict.Settings = lab.Settings{"firewall.inbound": []map[string]string{{"proto": "icmp", "host": "any"}}}
	_, nodes := newFleet(t, lab.Options{}, strict, software(t, ours))
	server, client := nodes[0], nodes[1]
	client.reach(server, patience)
	listener, err := server.Host.Listen(2049)
	check(t, err)
	defer listener.Close()
	connected := make(chan error, 1)
	go func() {
		conn, err := client.Host.Dial(t.Context(), netip.AddrPortFrom(server.Host.Overlay, 2049))
		if err == nil {
			err = conn.Close()
		}
		connected <- err
	}()

	fix := server.awaitVerdict(client, "firewall", "refuses tcp port 2049 from host1: no rule allows it").Fix
	client.awaitVerdict(server, "unanswered", "host0 answers the tunnel but not connections to tcp port 2049")
	wantOutput(t, server.command(0, "flows"), `^host1 +in +tcp +100.64.0.2:\d+ +100.64.0.1:2049 +no_rule`)
	wantOutput(t, client.command(0, "flows"), "^UNANSWERED", `^host0 +out +tcp .*:2049$`)
	if strings.Contains(server.Log(), "refused") {
		t.Error("a refusal was logged at the level info")
	}
	check(t, server.Configure(lab.Settings{"logging.level": "debug"}))
	server.command(0, "reload")
	eventually(t, patience, func() error {
		if !regexp.MustCompile(`refused a packet" peer=host1 .* direction=inbound proto=tcp .* to=100.64.0.1:2049 reason=no_rule`).MatchString(server.Log()) {
			return errors.New("the log has no refusal")
		}
		return nil
	})

	check(t, server.Configure(settingsOf(t, "firewall: {inbound: ["+regexp.MustCompile(`\{.*\}`).FindString(fix)+"]}")))
	server.command(0, "reload")
	check(t, <-connected)
}
