package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"laneway/internal/api"
	"laneway/internal/units"
)

func newStatus() *cobra.Command {
	var r remote
	return r.attach(&cobra.Command{
		Use:   "status [PEER]",
		Short: "Show peers, or one peer's lanes, and anything that is wrong",
		Long: `Show this host, a line for each peer, and any health problems.

RUNS is laneway or nebula. PATH is the peer's underlay address, or its relay.
LANES counts the lanes that are up beside the base tunnel, of those agreed;
"idle" means that they will open when the pair gets busy.

With PEER, a name or an overlay address, show each lane, the latest moves with
their reasons, and why a peer has no lanes. QUEUE is the delay above the least
seen on that path, and LOSS is of what this host sent.`,
		Example: `  laneway status
  laneway status render-17
  laneway status --json | jq -r '.peers[] | select(.software == "stock").name'`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: r.completePeer,
	}, func(cmd *cobra.Command, c *api.Client, args []string) error {
		query, draw := api.Query{}, drawStatus
		if len(args) == 1 {
			query.Peer, draw = args[0], drawPeers
		}
		status, err := c.Query(cmd.Context(), query)
		if err != nil {
			return err
		}
		return show(&r, cmd.OutOrStdout(), status, draw)
	})
}

// drawStatus puts the problems last, where a long list of peers cannot scroll them away.
func drawStatus(p *page, s *api.Status) {
	drawHost(p, s)
	p.line()
	if len(s.Peers) == 0 {
		p.line(text(dim, "No tunnels yet. One forms with the first packet for a peer, or with 'laneway ping ADDRESS'."))
	} else {
		rows := make([][]span, len(s.Peers))
		for i, peer := range s.Peers {
			rows[i] = peerRow(peer)
		}
		p.table(peerTitles(), rows)
	}
	p.line()
	drawDrops(p, s.Drops)
	drawHealth(p, s.Health)
}

func drawHost(p *page, s *api.Status) {
	h := s.Host
	roles := ""
	if h.AmLighthouse {
		roles += ", lighthouse"
	}
	if h.AmRelay {
		roles += ", relay"
	}
	device := "no device"
	if h.Device != "" {
		device = fmt.Sprintf("%s, MTU %d", h.Device, h.MTU)
	}
	p.line(text(bold, h.Name), textf(plain, "  %s (%s)  UDP %s%s  up %s",
		list(h.Networks), device, h.Listen, roles, units.Seconds(h.UptimeSeconds)))

	var lanes int
	var tx, rx float64
	for _, peer := range s.Peers {
		lanes, tx, rx = lanes+peer.LanesUp(), tx+peer.TxRate, rx+peer.RxRate
	}
	p.line(textf(plain, "%s, %s up, sending %s, receiving %s",
		units.Count(len(s.Peers), "peer"), units.Count(lanes, "lane"), units.Rate(tx), units.Rate(rx)))
}

func peerTitles() []string {
	return []string{"PEER", "ADDRESS", "RUNS", "PATH", ">LANES", ">SENDING", ">RECEIVING", ">RTT", ""}
}

func peerRow(peer api.Peer) []span {
	path := text(plain, peer.Base.Remote.String())
	if peer.Relay.IsValid() {
		path = textf(iffy, "relay %s", peer.Relay)
	}
	note := text(dim, "")
	switch {
	case peer.Silent:
		note = textf(bad, "silent for %s", units.Seconds(peer.HeardAgo))
	case peer.Lighthouse:
		note = text(dim, "lighthouse")
	}
	return []span{
		text(bold, peer.Name), text(plain, peer.Addrs[0].String()), text(plain, runs(peer.Software)), path,
		laneCount(peer), rate(peer.TxRate), rate(peer.RxRate), millis(peer.RTTMillis), note,
	}
}

func laneCount(peer api.Peer) span {
	up, wanted := peer.LanesUp(), max(peer.LanesWanted, len(peer.Lanes))
	switch {
	case peer.Software == api.Stock || peer.Relay.IsValid() && up == 0:
		return text(dim, "-")
	case wanted == 0:
		return text(dim, "off")
	case len(peer.Lanes) == 0:
		return text(dim, "idle")
	case up < wanted:
		return textf(iffy, "%d/%d", up, wanted)
	}
	return textf(good, "%d/%d", up, wanted)
}

func drawDrops(p *page, drops map[string]uint64) {
	var parts []string
	byCount := func(a, b string) int { return cmp.Or(cmp.Compare(drops[b], drops[a]), cmp.Compare(a, b)) }
	for _, reason := range slices.SortedFunc(maps.Keys(drops), byCount) {
		if drops[reason] > 0 {
			parts = append(parts, fmt.Sprintf("%s=%d", reason, drops[reason]))
		}
	}
	if len(parts) > 0 {
		p.prose(text(dim, "Dropped since the start: "), text(dim, strings.Join(parts, " ")))
	}
}

func drawHealth(p *page, problems []api.Finding) {
	if len(problems) == 0 {
		p.line(text(good, "No problems."))
	}
	for _, f := range problems {
		drawFinding(p, f)
	}
}

func drawFinding(p *page, f api.Finding) {
	label := text(good, "ok    ")
	switch f.Severity {
	case api.Warning:
		label = text(iffy, "warn  ")
	case api.Failure:
		label = text(bad, "FAIL  ")
	case api.OK:
	}
	p.prose(label, text(plain, f.Message))
	if f.Fix != "" {
		p.line(text(dim, "      fix: "), text(plain, f.Fix)) // unwrapped, so that it can be pasted
	}
}

func runs(s api.Software) string {
	if s == api.Stock {
		return "nebula"
	}
	return string(s)
}

func rate(bits float64) span {
	if bits < 1 {
		return text(dim, "-")
	}
	return text(plain, units.Rate(bits))
}

func millis(ms float64) span {
	if ms == 0 {
		return text(dim, "-")
	}
	return text(plain, units.Millis(ms))
}

func list[T fmt.Stringer](items []T) string {
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = item.String()
	}
	return strings.Join(words, ", ")
}
