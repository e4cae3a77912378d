package cli

import (
	"github.com/spf13/cobra"

	"laneway/internal/daemon"
)

func newGuard() *cobra.Command {
	var path string
	var lift bool
	cmd := &cobra.Command{
		Use:   "guard --config PATH | --lift",
		Short: "Keep overlay traffic off the default route while no daemon runs",
		Long: `Add an unreachable route for the overlay, below the device's own. It lasts until it is lifted, or the machine restarts.
Without it, a connection to an overlay address leaves by the default route, in clear, while the daemon is not running.

The package's units run this at boot and before each start.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if lift {
				return daemon.LiftGuard()
			}
			return daemon.Guard(path)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the daemon's configuration `PATH`")
	cmd.Flags().BoolVar(&lift, "lift", false, "remove the routes")
	cmd.MarkFlagsOneRequired("config", "lift")
	cmd.MarkFlagsMutuallyExclusive("config", "lift")
	return cmd
}
