package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"laneway/internal/api"
)

// errNeedsRestart has an exit status of its own, so that a script can fall back to a restart.
var errNeedsRestart = errors.New("the old daemon carries on")

func newUpgrade() *cobra.Command {
	var r remote
	return r.attach(&cobra.Command{
		Use:   "upgrade",
		Short: "Hand over to a new binary, keeping every tunnel",
		Long: `Make the daemon start the binary that is now at its path, and hand it the device,
the sockets, the tunnels and the firewall's state. The new process reads the
configuration afresh. It has another process ID: systemd is told of that, but
any other supervisor will see the daemon exit. Packets wait during a short pause,
and a few can be lost if a queue overflows.

The exit status is 0 once the new process carries the traffic. Otherwise the old
one carries on: the status is 1 if the new binary or its configuration failed,
and 4 if the change needs a restart.`,
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, c *api.Client, _ []string) error {
		done, err := c.Upgrade(cmd.Context())
		if err != nil {
			return mayStillHappen(err)
		} else if done.NeedsRestart != "" {
			return fmt.Errorf("%w: %s", errNeedsRestart, done.NeedsRestart)
		}
		return show(&r, cmd.OutOrStdout(), done, func(p *page, done *api.Upgrade) {
			p.line(textf(plain, "Version %s has taken over, as process %d. Peers handed over: %d.", done.Version, done.PID, done.Peers))
		})
	})
}
