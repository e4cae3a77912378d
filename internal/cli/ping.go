package cli

import (
	"fmt"
	"io"
	"maps"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/api"
	"laneway/internal/units"
)

func newPing() *cobra.Command {
	var (
		r        remote
		interval time.Duration
		count    uint
	)
	cmd := r.attach(&cobra.Command{
		Use:   "ping PEER",
		Short: "Probe the base tunnel and each lane to a peer",
		Long: `Send a probe on the base tunnel and on every open lane, and print each round
trip. The peer's daemon answers, so neither firewall is involved: if this works
and ping(8) does not, look at the firewall rules.

PEER is an overlay address, or a name that this host or a Laneway lighthouse
knows. A tunnel is made if there is none. A Nebula peer has only the base.

The exit status is 1 if nothing was answered. With --json, each round is one line.`,
		Example:           "  laneway ping 10.76.0.7\n  laneway ping render-17 -c 20 --interval 100ms",
		Args:              oneArgument(aPeer),
		ValidArgsFunction: r.completePeer,
	}, func(cmd *cobra.Command, c *api.Client, args []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		// A round may rightly take longer than the timeout, so this is what finds a frozen daemon in time.
		if _, err := c.Query(ctx, api.Query{NoPeers: true}); err != nil {
			return err
		}
		out, tally := cmd.OutOrStdout(), pingTally{}
		err := repeat(ctx, count, interval, func() error {
			round, err := c.Ping(ctx, args[0])
			if err != nil {
				return err
			}
			defer tally.add(round)
			if r.json {
				return printJSON(out, round, "")
			}
			p := newPage(out)
			drawRound(p, round, len(tally) == 0)
			_, err = io.WriteString(out, p.String())
			return err
		})
		if !r.json && len(tally) > 0 && count != 1 {
			p := newPage(out)
			tally.draw(p)
			fmt.Fprint(out, "\n", p)
		}
		if err == nil && !tally.answered() {
			return fmt.Errorf("%s answered no probe", args[0])
		}
		return err
	})
	durationFlag(cmd, &interval, "interval", 500*time.Millisecond, "the time between rounds")
	cmd.Flags().UintVarP(&count, "count", "c", 3, "the number of rounds, or 0 for no end")
	return cmd
}

const aPeer = "a peer's name or overlay address"

func drawRound(p *page, round *api.Ping, first bool) {
	if first {
		route := "direct"
		if round.Relay.IsValid() {
			route = fmt.Sprintf("through the relay %s", round.Relay)
		}
		p.line(text(bold, round.Name), textf(plain, "  %s  runs %s, %s", round.Addr, runs(round.Software), route))
	}
	var line []span
	for _, lane := range round.Lanes {
		result := textf(plain, "%-9s", units.Millis(lane.RTTMillis))
		if lane.Lost {
			result = textf(bad, "%-9s", "lost")
		}
		line = append(line, textf(dim, "%s: ", laneName(lane.Number)), result)
	}
	p.line(line...)
}

// pingTally sums up the rounds, by lane number.
type pingTally map[int]laneTally

type laneTally struct {
	sent, answered   int
	least, sum, most float64
}

func (t pingTally) add(round *api.Ping) {
	for _, probe := range round.Lanes {
		lane := t[probe.Number]
		lane.sent++
		if !probe.Lost {
			if lane.answered++; lane.answered == 1 {
				lane.least = probe.RTTMillis
			}
			lane.least, lane.most = min(lane.least, probe.RTTMillis), max(lane.most, probe.RTTMillis)
			lane.sum += probe.RTTMillis
		}
		t[probe.Number] = lane
	}
}

func (t pingTally) answered() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t)), func(l laneTally) bool { return l.answered > 0 })
}

func (t pingTally) draw(p *page) {
	var rows [][]span
	for _, number := range slices.Sorted(maps.Keys(t)) {
		lane := t[number]
		answered := textf(good, "%d/%d", lane.answered, lane.sent)
		if lane.answered < lane.sent {
			answered.style = bad
		}
		mean := lane.sum / float64(max(lane.answered, 1))
		rows = append(rows, []span{text(bold, laneName(number)), answered, millis(lane.least), millis(mean), millis(lane.most)})
	}
	p.table([]string{"LANE", ">ANSWERED", ">MIN", ">MEAN", ">MAX"}, rows)
}
