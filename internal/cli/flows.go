package cli

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/api"
	"laneway/internal/units"
)

// defaultSample is how long a command watches the traffic.
const defaultSample = 500 * time.Millisecond

func newFlows() *cobra.Command {
	var (
		r     remote
		query api.Query
		count uint
	)
	cmd := r.attach(&cobra.Command{
		Use:   "flows [PEER]",
		Short: "Show the busiest flows with their lanes, and what the firewall has refused",
		Long: `Watch the tunnels for a moment, and list the busiest flows with the lane that
each is on. The two directions of a connection are separate flows.

Below them are the packets that this host's firewall refused in the last 10
minutes, and the TCP connections to peers that got no reply in the last minute.`,
		Example:           "  laneway flows\n  laneway flows render-17 --duration 3s -n 50",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: r.completePeer,
	}, func(cmd *cobra.Command, c *api.Client, args []string) error {
		if len(args) == 1 {
			query.Peer = args[0]
		}
		status, err := c.Query(cmd.Context(), query)
		if err != nil {
			return err
		}
		s := status.Sample
		if s == nil {
			return errOldDaemon
		}
		s.Flows, s.Refusals, s.Unanswered = first(s.Flows, count), first(s.Refusals, count), first(s.Unanswered, count)
		return show(&r, cmd.OutOrStdout(), s, drawSample)
	})
	durationFlag(cmd, &query.Sample, "duration", defaultSample, "how long to watch")
	cmd.Flags().UintVarP(&count, "count", "n", 20, "the most lines in each list")
	return cmd
}

func first[T any](list []T, n uint) []T { return list[:min(uint(len(list)), n)] }

func drawSample(p *page, s *api.Sample) {
	section := func(none string, rows [][]span, more ...string) {
		if len(p.lines) > 0 {
			p.line()
		}
		if len(rows) == 0 {
			p.line(text(dim, none))
			return
		}
		p.table(append([]string{more[0], "WAY", "PROTO", "FROM", "TO"}, more[1:]...), rows)
	}
	var flows, refusals, unanswered [][]span
	for _, f := range s.Flows {
		flows = append(flows, append(connectionRow(f.Connection), text(bold, flowLanes(f)), rate(f.Rate), textf(plain, "%.0f", f.PacketRate), text(plain, f.Class)))
	}
	for _, r := range s.Refusals {
		refusals = append(refusals, append(connectionRow(r.Connection),
			text(iffy, r.Reason), textf(plain, "%d", r.Packets), textf(plain, "%s ago", units.Seconds(r.AgoSeconds))))
	}
	for _, c := range s.Unanswered {
		unanswered = append(unanswered, connectionRow(c))
	}
	section("No traffic.", flows, "PEER", "LANE", ">RATE", ">PACKETS/S", classTitle(s.Flows))
	section("The firewall has refused nothing in the last 10 minutes.", refusals, "REFUSED", "REASON", ">PACKETS", ">LAST")
	if len(unanswered) > 0 {
		section("", unanswered, "UNANSWERED")
	}
}

// classTitle is empty unless a flow has a class.
func classTitle(flows []api.Flow) string {
	if slices.ContainsFunc(flows, func(f api.Flow) bool { return f.Class != "" }) {
		return "CLASS"
	}
	return ""
}

// flowLanes names a flow's lane, or all those of a striped one, as in 1-3,5.
func flowLanes(f api.Flow) string {
	var runs []string
	for lanes := f.Lanes; len(lanes) > 0; {
		n := 1
		for n < len(lanes) && lanes[0] != 0 && lanes[n] == lanes[0]+n {
			n++
		}
		run := laneName(lanes[0])
		if n > 1 {
			run += "-" + laneName(lanes[n-1])
		}
		runs, lanes = append(runs, run), lanes[n:]
	}
	return cmp.Or(strings.Join(runs, ","), laneName(f.Lane))
}

func connectionRow(c api.Connection) []span {
	way := "in"
	if c.Outbound {
		way = "out"
	}
	return []span{text(bold, c.Peer), text(plain, way), text(plain, c.Proto), endpoint(c.From), endpoint(c.To)}
}

func endpoint(a netip.AddrPort) span {
	if a.Port() == 0 {
		return text(plain, a.Addr().String())
	}
	return text(plain, a.String())
}
