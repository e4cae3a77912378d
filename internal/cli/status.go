package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"laneway/internal/api"
	"laneway/internal/units"
)

// longList is the number of peers from which the top of the status may have scrolled away.
const longList = 20

func newStatus() *cobra.Command {
	var (
		r      remote
		filter peerFilter
	)
	cmd := r.attach(&cobra.Command{
		Use:   "status [PEER]",
		Short: "Show problems and peers, or say what limits one peer's traffic",
		Long: `Show this host, any problems, and a line for each peer, those with problems first.

RUNS is nebula, or laneway with its version. PATH is the peer's underlay address,
or its relay. LANES counts the lanes that are up beside the base tunnel; "idle"
means that they will open when the pair gets busy. HEARD is the time since the
peer's last packet.

A TRUNK is the paths to a group of peers, and is listed while many of them are
busy. HOSTS share its BUDGET by class, and QUEUE is their mean wait on the way.
With traffic.classes, each CLASS has a line, and a peer's ends with its own.

With PEER, a name or an overlay address, watch its traffic for half a second and
say what limits it, with the fix. Then show each lane and the latest moves.
QUEUE is the delay above the least seen on that path. LOSS OUT is of what this
host sent, and IN of what the peer sent.`,
		Example: `  laneway status
  laneway status render-17
  laneway status --group render --runs nebula
  laneway status --problems --json | jq -r '.peers[].name'`,
		Args: func(cmd *cobra.Command, args []string) error {
			return errors.Join(cobra.MaximumNArgs(1)(cmd, args), filter.check())
		},
		ValidArgsFunction: r.completePeer,
	}, func(cmd *cobra.Command, c *api.Client, args []string) error {
		var query api.Query
		if len(args) == 1 {
			query = api.Query{Peer: args[0], Sample: defaultSample}
		}
		status, err := c.Query(cmd.Context(), query)
		if err != nil {
			return err
		}
		whole := *status
		status.Peers = slices.DeleteFunc(slices.Clone(status.Peers), filter.drops)
		if len(args) == 1 {
			return show(&r, cmd.OutOrStdout(), status, drawPeers)
		}
		return show(&r, cmd.OutOrStdout(), status, func(p *page, s *api.Status) { drawStatus(p, &whole, s.Peers) })
	})
	filter.attach(cmd)
	return cmd
}

// drawStatus describes the whole host, but lists only the given peers.
func drawStatus(p *page, s *api.Status, peers []api.Peer) {
	drawHost(p, s)
	p.line()
	drawLinks(p, s.Host.Links)
	drawTrunks(p, s.Trunks)
	drawSiteCaps(p, s.SiteCaps)
	drawClasses(p, s.Classes)
	drawHealth(p, s.Health)
	p.line()
	var troubled, others [][]span
	for _, peer := range peers {
		if peer.Problem != "" {
			troubled = append(troubled, peerRow(peer))
		} else {
			others = append(others, peerRow(peer))
		}
	}
	switch {
	case len(s.Peers) == 0:
		p.line(text(dim, "No tunnels yet. One forms with the first packet for a peer, or with 'laneway ping ADDRESS'."))
	case len(peers) == 0:
		p.line(text(dim, "No peer passes the filter."))
	default:
		p.table(peerTitles(), append(troubled, others...))
	}
	drawDrops(p, s.Drops)
	if len(peers) >= longList && len(s.Health) > 0 {
		p.line(textf(iffy, "%s above. To leave out the healthy peers: laneway status --problems", units.Count(len(s.Health), "problem")))
	}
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
	} else if h.Userspace {
		device = fmt.Sprintf("user space, MTU %d", h.MTU)
	}
	p.line(text(bold, h.Name), textf(plain, "  %s (%s)  UDP %s%s  laneway %s, up %s",
		list(h.Networks), device, h.Listen, roles, h.Version, units.Seconds(h.UptimeSeconds)))

	var lanes int
	var tx, rx float64
	for _, peer := range s.Peers {
		lanes += peer.LanesUp()
		if !peer.Relay.IsValid() { // its relay's rates include it
			tx, rx = tx+peer.TxRate, rx+peer.RxRate
		}
	}
	p.line(textf(plain, "%s, %s up, sending %s, receiving %s",
		units.Count(len(s.Peers), "peer"), units.Count(lanes, "lane"), units.Rate(tx), units.Rate(rx)))
}

func peerTitles() []string {
	return []string{"PEER", "ADDRESS", "RUNS", "PATH", ">LANES", ">SENDING", ">RECEIVING", ">RTT", ">HEARD", ""}
}

func overTCP(peer api.Peer) string {
	if peer.TCP == api.TCPDialled {
		return "over TCP"
	}
	return "over TCP from " + peer.Base.Remote.Addr().String()
}

func peerRow(peer api.Peer) []span {
	path := text(plain, peer.Base.Remote.String())
	if peer.Relay.IsValid() {
		path = textf(iffy, "relay %s", peer.Relay)
	} else if peer.TCP != "" {
		path = text(iffy, overTCP(peer))
	}
	note := text(dim, peer.Class)
	switch {
	case peer.Silent && peer.Forbidden == "":
		note = text(bad, "silent")
	case peer.Problem != "":
		note = text(iffy, strings.ReplaceAll(peer.Problem, "_", " "))
	case peer.Lighthouse:
		note = text(dim, "lighthouse")
	}
	return []span{
		text(bold, peer.Name), text(plain, peer.Addrs[0].String()), text(plain, runsVersion(peer)), path,
		laneCount(peer), rate(peer.TxRate), rate(peer.RxRate), millis(peer.RTTMillis), text(plain, units.Seconds(peer.HeardAgo)), note,
	}
}

func laneCount(peer api.Peer) span {
	up, wanted := peer.LanesUp(), max(peer.LanesWanted, len(peer.Lanes))
	switch {
	case peer.Software == api.Nebula || peer.Relay.IsValid() && up == 0:
		return text(dim, "-")
	case wanted == 0:
		return text(dim, "off")
	case !slices.ContainsFunc(peer.Lanes, func(l api.Lane) bool { return l.State != api.LaneIdle }):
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
		p.line()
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
	if s == api.Nebula {
		return "nebula"
	}
	return string(s)
}

func runsVersion(p api.Peer) string { return strings.TrimSpace(runs(p.Software) + " " + p.Version) }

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
