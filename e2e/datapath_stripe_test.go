package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

var oneTransfer = traffic.BulkOptions{Streams: 1, Congestion: "cubic", Grace: time.Minute}

func (n node) awaitStripe(lanes int) {
	n.t.Helper()
	eventually(n.t, 2*patience, func() error {
		flows := commandJSON[api.Sample](n, "flows").Flows
		if !slices.ContainsFunc(flows, func(f api.Flow) bool { return len(f.Lanes) >= lanes }) {
			return fmt.Errorf("no flow is striped: %+v", flows)
		}
		return nil
	})
}

// The transfer comes from behind the sender, and is under way before the reload.
func TestTuningOneJobOnManyLanes(t *testing.T) {
	t.Parallel()
	routes, steps := recipe(t, "tuning.md", "Containers behind Laneway"), recipe(t, "tuning.md", "One job on many lanes")
	gateway, client := software(t, ours), software(t, ours)
	gateway.Cert.UnsafeNetworks, gateway.Settings = []netip.Prefix{netip.MustParsePrefix("172.16.1.0/24")}, settingsOf(t, routes[1])
	client.Cert.Groups, client.Settings = []string{"render"}, settingsOf(t, routes[2])
	_, nodes := newFleet(t, lab.Options{Path: lab.Path{Rate: 40 * lab.Mbit, Queue: 20 * time.Millisecond}}, client, gateway)
	receiver, sender := nodes[0], nodes[1]
	server, err := sender.Host.AddLANHost()
	check(t, err)
	pull := oneTransfer
	pull.Reverse = true
	defer startLoad(t, receiver.v4(), server.At(server.Addr), pull, traffic.UDPOptions{}).finish()

	wantOutput(t, sender.awaitVerdict(receiver, "one_connection", "^Sending").Fix, `set lanes\.stripe: true on this host`)
	check(t, errors.Join(sender.Configure(settingsOf(t, steps[0])), sender.shell(steps[1])))
	sender.awaitStripe(4)
	receiver.awaitStripe(4)
}

func TestOneTransferIsStripedOverTwoLinks(t *testing.T) {
	t.Parallel()
	stripe := lab.Settings{"lanes.stripe": true}
	a, b := linked{a: onOwnSubnets(twoLinks), b: onOwnSubnets(twoLinks), settingsA: stripe, settingsB: stripe}.start(t)
	defer bothWays(a, b, oneTransfer).finish()
	a.awaitShare(0.35, 0.65)
}

func TestOneConnectionThatFillsASlowPathIsNamed(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{Path: lab.Path{Rate: 10 * lab.Mbit, Queue: 20 * time.Millisecond}}, ours, ours)
	a.reach(b, patience)
	defer startLoad(t, a.v4(), b.v4(), oneTransfer, traffic.UDPOptions{}).finish()
	time.Sleep(4 * time.Second) // so that slow start's long queue is forgotten
	wantOutput(t, a.awaitVerdict(b, "one_connection", "^Sending").Fix, `set lanes\.stripe`)
	b.awaitVerdict(a, "one_connection", "^Receiving")
}
