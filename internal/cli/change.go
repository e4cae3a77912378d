package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"laneway/internal/api"
)

func newClose() *cobra.Command {
	var r remote
	return r.attach(&cobra.Command{
		Use:   "close PEER",
		Short: "Close the tunnel to a peer, with its lanes",
		Long: `Close the tunnel to a peer, with all its lanes, and tell the peer. The next
packet either way makes a new one, and connections inside it survive. To keep
a peer out, add its fingerprint to pki.blocklist and reload.`,
		Args:              oneArgument(aPeer),
		ValidArgsFunction: r.completePeer,
	}, func(cmd *cobra.Command, c *api.Client, args []string) error {
		closed, err := c.ClosePeer(cmd.Context(), args[0])
		if err != nil {
			return mayStillHappen(err)
		}
		return show(&r, cmd.OutOrStdout(), closed, func(p *page, closed *api.Closed) {
			p.line(textf(plain, "Closed the tunnel to %s (%s).", closed.Name, closed.Addr))
		})
	})
}

func newReload() *cobra.Command {
	var r remote
	return r.attach(&cobra.Command{
		Use:   "reload",
		Short: "Reload the configuration and certificates, and say what changed",
		Long: `Make the daemon read its configuration and certificates again, as SIGHUP does,
and list the keys that were applied and those that need a restart.

If anything in them is wrong, only new blocklist entries are applied, and the exit status is 1.`,
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, c *api.Client, _ []string) error {
		report, err := c.Reload(cmd.Context())
		if err != nil {
			return mayStillHappen(err)
		}
		return show(&r, cmd.OutOrStdout(), report, drawReload)
	})
}

// mayStillHappen warns that a request which timed out is still in the daemon's socket.
func mayStillHappen(err error) error {
	if errors.Is(err, api.ErrFrozen) {
		return fmt.Errorf("%w. It may still carry out the request", err)
	}
	return err
}

func drawReload(p *page, report *api.Reload) {
	if len(report.Applied) == 0 {
		p.line(text(plain, "Reloaded. There was nothing new to apply."))
	} else {
		p.prose(text(good, "Applied: "), text(plain, strings.Join(report.Applied, ", ")))
	}
	if len(report.NeedRestart) > 0 {
		p.prose(text(iffy, "Not applied until a restart: "), text(plain, strings.Join(report.NeedRestart, ", ")))
	}
	for _, warning := range report.Warnings {
		p.prose(text(iffy, "Warning: "), text(plain, warning))
	}
}
