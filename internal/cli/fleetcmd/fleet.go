//go:build linux

package fleetcmd

import "github.com/spf13/cobra"

// Fleet returns the fleet command.
func Fleet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Run the authority that hosts join, renew at, and take revocations and rules from",
		Long: `A fleet is a network with an authority. That leases addresses to the hosts that join, renews their
certificates, and signs the policy that they share. Tunnels do not depend on it.

These commands work in the directory that 'laneway init' wrote. That is --dir, or else the
present directory if it has a ca.key, or else ` + systemDir + `.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.PersistentFlags().String("dir", "", "the network's directory")
	cmd.PersistentFlags().Bool("json", false, "print JSON")
	cmd.AddCommand(serveCommand(), tokenCommand(), statusCommand(), revokeCommand(), policyCommand(), groupsCommand(), boostCommand(),
		logCommand(), reportCommand(), rotateCommand(), trustCommand(), backupCommand(), exportCommand())
	return cmd
}
