package cli

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"laneway/internal/api"
	"laneway/internal/units"
)

const (
	barWidth = 10
	// notableLoss is the share from which loss is coloured.
	notableLoss = 0.01
)

// ecnFaults explains each api.Lane.ECNFault.
var ecnFaults = []struct{ name, text string }{
	{"marked", "the path marks every datagram as congested"},
	{"bleached", "the path clears the field, or the peer has listen.ecn: false"},
	{"remarked", "the path rewrites the field"},
	{"unconfirmed", "the path drops datagrams that use it or long ones"},
}

// drawPeers details each peer in s. Several can share a name.
func drawPeers(p *page, s *api.Status) {
	for i, peer := range s.Peers {
		if i > 0 {
			p.line()
		}
		drawPeer(p, peer, s.Host.Time)
		p.line()
		if len(peer.Verdict) > 0 {
			drawHealth(p, peer.Verdict)
			p.line()
		}
		drawLanes(p, peer)
		drawPairs(p, peer)
		drawMoves(p, peer.Moves, s.Host.Time)
	}
}

func drawPeer(p *page, peer api.Peer, now time.Time) {
	field := func(name string, value span) { p.prose(textf(dim, "  %-13s", name), value) }
	p.line(text(bold, peer.Name), textf(plain, "  %s  runs %s", list(peer.Addrs), runsVersion(peer)))

	route := fmt.Sprintf("direct to %s", peer.Base.Remote)
	if peer.Relay.IsValid() {
		route = fmt.Sprintf("through the relay %s", peer.Relay)
	} else if peer.TCP != "" {
		route = overTCP(peer)
	}
	health := plain
	if peer.Silent {
		health = bad
	}
	field("tunnel", textf(health, "%s, made %s ago, last heard %s ago", route, units.Seconds(peer.AgeSeconds), units.Seconds(peer.HeardAgo)))

	c := peer.Certificate
	validity := textf(plain, "v%d, expires in %s", c.Version, units.Span(c.NotAfter.Sub(now)))
	if c.NotAfter.Before(now) {
		validity = textf(bad, "v%d, expired %s ago", c.Version, units.Span(now.Sub(c.NotAfter)))
	}
	if len(c.Groups) > 0 {
		validity.text += text(plain, ", groups "+strings.Join(c.Groups, ", ")).text
	}
	field("certificate", validity)
	field("fingerprint", text(plain, c.Fingerprint))
	field("sent", textf(plain, "%s, now %s", units.Bytes(peer.TxBytes), units.Rate(peer.TxRate)))
	field("received", textf(plain, "%s, now %s", units.Bytes(peer.RxBytes), units.Rate(peer.RxRate)))
	if peer.PathMTU > 0 {
		field("path MTU", textf(iffy, "%d, less than the device's", peer.PathMTU))
	}
	for _, fault := range ecnFaults {
		var names []string
		for _, lane := range append([]api.Lane{peer.Base}, peer.Lanes...) {
			if lane.ECNFault == fault.name {
				names = append(names, laneName(lane.Number))
			}
		}
		if len(names) > 0 {
			field("ECN", textf(iffy, "off on lane %s: %s (found on this path or an earlier one)", strings.Join(names, ", "), fault.text))
		}
	}
	if peer.WhyNoLanes != "" {
		field("no lanes", text(plain, peer.WhyNoLanes))
	}
}

func drawLanes(p *page, peer api.Peer) {
	all := append([]api.Lane{peer.Base}, peer.Lanes...)
	busiest, windows := 1.0, false
	for _, lane := range all {
		busiest = max(busiest, lane.TxRate+lane.RxRate)
		windows = windows || lane.WindowBytes > 0 || lane.TxRepaired > 0
	}
	rows := make([][]span, len(all))
	for i, lane := range all {
		ports := text(dim, "-")
		if lane.Remote.IsValid() {
			ports = textf(plain, "%d > %d", lane.LocalPort, lane.Remote.Port())
			if lane.Remote.Addr() != peer.Base.Remote.Addr() {
				ports = textf(plain, "%d > %s", lane.LocalPort, lane.Remote)
			}
		}
		// Only a Laneway peer reports what it received.
		queue, loss, rxLoss, flows := text(dim, "-"), text(dim, "-"), text(dim, "-"), text(dim, "-")
		if peer.Software == api.Laneway {
			queue, loss, rxLoss, flows = millis(lane.QueueMillis), percent(lane.Loss), percent(lane.RxLoss), textf(plain, "%d", lane.Flows)
		}
		rows[i] = []span{
			text(bold, laneName(lane.Number)), laneState(lane.State), ports, rate(lane.TxRate), rate(lane.RxRate),
			millis(lane.RTTMillis), queue, loss, rxLoss, flows,
		}
		if windows {
			rows[i] = append(rows[i], laneWindow(lane), textf(plain, "%d", lane.TxRepaired))
		}
		rows[i] = append(rows[i], bar((lane.TxRate+lane.RxRate)/busiest))
	}
	heads := []string{"LANE", "STATE", "PORTS", ">SENDING", ">RECEIVING", ">RTT", ">QUEUE", ">LOSS OUT", ">IN", ">FLOWS"}
	if windows {
		heads = append(heads, ">WINDOW", ">REPAIRED")
	}
	p.table(append(heads, ""), rows)
}

func laneWindow(lane api.Lane) span {
	if lane.WindowBytes == 0 {
		return text(dim, "-")
	}
	return text(plain, units.Bytes(uint64(lane.WindowBytes)))
}

func drawMoves(p *page, moves []api.Move, now time.Time) {
	if len(moves) == 0 {
		return
	}
	var rows [][]span
	for i := len(moves) - 1; i >= 0; i-- { // newest first, since top cuts off the bottom
		m := moves[i]
		age := units.Span(now.Sub(m.Time))
		if now.Sub(m.Time) < 10*time.Second { // failover takes fractions of a second
			age = fmt.Sprintf("%.1f s", now.Sub(m.Time).Seconds())
		}
		rows = append(rows, []span{
			textf(plain, "%s ago", age), text(bold, laneName(m.Lane)),
			text(plain, m.From), text(plain, m.To), text(plain, m.Reason),
		})
	}
	p.line()
	p.table([]string{">MOVED", "LANE", "FROM", "TO", "WHY"}, rows)
}

func laneName(number int) string {
	if number == 0 {
		return "base"
	}
	return strconv.Itoa(number)
}

func laneState(state api.LaneState) span {
	switch state {
	case api.LaneUp:
		return text(good, string(state))
	case api.LaneIdle:
		return text(dim, string(state))
	case api.LaneDown:
		return text(bad, string(state))
	default:
		return text(iffy, string(state))
	}
}

func percent(share float64) span {
	if share >= notableLoss {
		return textf(iffy, "%.1f%%", 100*share)
	}
	return textf(plain, "%.1f%%", 100*share)
}

func bar(share float64) span {
	return text(good, strings.Repeat("■", int(math.Round(min(max(share, 0), 1)*barWidth))))
}
