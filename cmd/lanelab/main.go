// Command lanelab runs Laneway, and any Nebula-compatible binary, on a multipath
// network that it builds in network namespaces.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C ends the process, which is just as clean
	err := newRootCommand().ExecuteContext(ctx)
	if ctx.Err() != nil {
		fmt.Fprintln(os.Stderr, "lanelab: interrupted")
		os.Exit(130)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "lanelab:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "lanelab",
		Short: "Run Laneway and Nebula on a multipath network, on one machine",
		Long: `lanelab builds hosts and a multipath router in network namespaces, and runs real
daemons on them. It needs root, touches no real interface, and leaves nothing behind.`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newDemoCommand(), newBenchCommand(), newChaosCommand(), newStormCommand(), newCrowdCommand(), newDrillCommand(), newNightCommand())
	return root
}
