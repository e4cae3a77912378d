//go:build !linux

package main

import (
	"github.com/spf13/cobra"

	"laneway/internal/cli/fleetcmd"
)

// run has only the agent, as the daemon and the authority need Linux.
func run(version string) int {
	root := &cobra.Command{Use: "laneway", Short: "Keep this machine's Nebula in a Laneway fleet", Version: version, SilenceUsage: true}
	root.AddCommand(fleetcmd.Agent(version))
	if root.Execute() != nil {
		return 1
	}
	return 0
}
