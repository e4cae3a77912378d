package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"laneway/internal/daemon"
)

func newDaemonCommand(version string) *cobra.Command {
	var (
		path                       string
		handover                   bool
		test, strict, printVersion bool
	)
	cmd := &cobra.Command{
		Use:   "laneway -config PATH",
		Short: "An encrypted overlay network whose tunnels use many paths at once",
		Long: `Laneway is an encrypted peer-to-peer overlay that carries each tunnel over
several lanes. It runs from Nebula's configuration and certificates, beside
Nebula hosts.

With -config it runs the daemon in the foreground and logs to standard output.
SIGHUP reloads; SIGTERM and SIGINT close every tunnel and exit.

Exit status: 0 on success, 1 on failure, 2 for misuse or a failure of the
running data path, and 3 if the daemon is not running or does not answer.`,
		Example: `  laneway -config /etc/laneway/config.yml
  laneway -config /etc/nebula -test
  laneway status`,
		DisableFlagsInUseLine: true,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if printVersion {
				_, err := fmt.Fprintln(cmd.OutOrStdout(), "Version:", version)
				return err
			}
			if path == "" {
				if path, err = configBesideProgram(); err != nil {
					return err
				}
			}
			if test || strict {
				return daemon.Test(path, strict, cmd.OutOrStdout())
			}
			return daemon.Run(cmd.Context(), daemon.Options{ConfigPath: path, Version: version, Log: cmd.OutOrStdout(), Handover: handover})
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the configuration's `PATH`: a file, or a directory of YAML files")
	cmd.Flags().BoolVar(&test, "test", false, "check the configuration and certificates, print them without secrets, and exit")
	cmd.Flags().BoolVar(&strict, "strict", false, "as -test, but fail on any warning")
	cmd.Flags().BoolVar(&printVersion, "version", false, "print the version and exit")
	cmd.Flags().BoolVar(&handover, daemon.HandoverFlag, false, "")
	cmd.Flags().Lookup(daemon.HandoverFlag).Hidden = true
	return cmd
}

// newRestoreDevice is run by a daemon on a persistent device, never by hand.
func newRestoreDevice() *cobra.Command {
	return &cobra.Command{
		Use: daemon.RestoreCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return daemon.RunRestorer() },
	}
}

// configBesideProgram looks where Nebula does when it is given no -config.
func configBesideProgram() (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, name := range []string{"config.yaml", "config.yml"} {
		path := filepath.Join(filepath.Dir(program), name)
		if _, err := os.Stat(path); err == nil {
			return path, nil
		}
	}
	return "", errors.New("pass -config PATH to run the daemon, or see 'laneway --help' for the commands")
}
