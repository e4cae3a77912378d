// Package cli is the laneway command. With Nebula's flags it runs the daemon;
// its subcommands are thin clients of a running daemon's local API.
package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"laneway/internal/api"
	"laneway/internal/cli/certcmd"
	"laneway/internal/cli/fleetcmd"
	"laneway/internal/daemon"
	"laneway/internal/logging"
)

// The exit statuses. The daemon's are Nebula's.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitCrashed     = 2
	exitUnreachable = 3
	exitRestart     = 4
)

// errShown fails a command whose output has already said why.
var errShown = errors.New("failed")

var errOldDaemon = errors.New("the running daemon is an older version that cannot do this: upgrade or restart it")

// Main runs the command line and returns the exit status.
func Main(version string, args []string, stdout, stderr io.Writer) int {
	root := newRoot(version)
	root.SetArgs(longFlags(root, args))
	root.SetOut(stdout)
	root.SetErr(stderr)
	addCompletion(root)
	addHelp(root)
	// Cobra calls this only once the arguments have parsed, which tells misuse from failure.
	parsed := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		parsed = err == nil
		return err
	}

	cmd, err := root.ExecuteC()
	if err == nil {
		return 0
	}
	if !errors.Is(err, errShown) {
		fmt.Fprintln(stderr, "laneway:", escapeLines(strings.TrimSpace(err.Error())))
	}
	switch {
	case !parsed:
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitUsage
	case errors.Is(err, daemon.ErrDataPath):
		return exitCrashed
	case errors.Is(err, api.ErrNotRunning), errors.Is(err, api.ErrFrozen):
		return exitUnreachable
	case errors.Is(err, errNeedsRestart):
		return exitRestart
	}
	return exitFailed
}

// longFlags lets a long flag have one dash, as those of nebula and nebula-cert do.
func longFlags(root *cobra.Command, args []string) []string {
	long := append([]string{}, args...) // never nil, which Cobra would replace with os.Args
	cmd := root
	if len(args) > 0 && !strings.HasPrefix(args[0], "-") {
		cmd, _, _ = root.Find(args) // ExecuteC reports an unknown command
	}
	for i := 0; i < len(long) && long[i] != "--"; i++ {
		name, _, hasValue := strings.Cut(strings.TrimLeft(long[i], "-"), "=")
		flag := cmd.Flags().Lookup(name)
		if !strings.HasPrefix(long[i], "-") || len(name) < 2 || flag == nil && cmd.Flags().ShorthandLookup(name[:1]) != nil {
			continue // an argument, or a short flag such as -c5
		}
		long[i] = "--" + strings.TrimLeft(long[i], "-")
		if flag != nil && flag.NoOptDefVal == "" && !hasValue {
			i++ // the flag's value, whatever it looks like
		}
	}
	return long
}

// addCompletion adds Cobra's command, which on its own answers an unknown shell with help and
// status 0. It must follow SetOut, since Cobra binds the output here.
func addCompletion(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	completion.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
}

// addHelp adds Cobra's command, which on its own answers an unknown topic with status 0.
func addHelp(root *cobra.Command) {
	root.InitDefaultHelpCmd()
	help, _, _ := root.Find([]string{"help"})
	help.Args = func(_ *cobra.Command, args []string) error {
		if _, rest, err := root.Find(args); err != nil || len(rest) > 0 {
			return fmt.Errorf("there is no command %q", strings.Join(args, " "))
		}
		return nil
	}
}

func escapeLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\t", "  "), "\n")
	for i, line := range lines {
		lines[i] = logging.Escape(line)
	}
	return strings.Join(lines, "\n")
}

func newRoot(version string) *cobra.Command {
	root := newDaemonCommand(version)
	root.SilenceErrors, root.SilenceUsage = true, true
	group := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = id
			root.AddCommand(cmd)
		}
	}
	group("look", "Look at a running daemon:", newStatus(), newTop(), newFlows(), newPing(), newDoctor(), newProfile())
	group("change", "Change a running daemon:", newReload(), newUpgrade(), newClose(), newCtl())
	group("use", "Reach the overlay with no TUN device:", newNC())
	group("setup", "Set up a host:", certcmd.Init(fleetcmd.OpenToSign), fleetcmd.Join(), fleetcmd.Leave(), fleetcmd.Run(), fleetcmd.Agent(version), fleetcmd.Fleet(), certcmd.Cert(fleetcmd.OpenToSign), newGuard())
	root.AddCommand(newMan(version), newRestoreDevice())
	return root
}
