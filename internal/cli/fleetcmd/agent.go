package fleetcmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/cli/nebulaservice"
	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/logging"
)

type agentOptions struct {
	joinOptions
	service, pidFile, program string
	version                   string // this program's
}

// Agent returns the agent command.
func Agent(version string) *cobra.Command {
	o := agentOptions{version: version}
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Keep this machine's Nebula in a fleet",
		Long: `Follow the fleet for a Nebula, in the foreground. It renews the certificate, writes that with the blocklist, the CAs, the
lighthouses and the shared firewall rules to ` + agentFile + ` in Nebula's directory, reloads Nebula, and reports to the authority.

Nebula's -config must be that directory, and not a file in it. Run 'laneway agent join' first.
Nebula is restarted where a reload would not do: on Windows, if it is 1.6, and as it becomes a lighthouse or ceases to be one.`,
		Example: `  laneway agent join lwjoin1_... && systemctl enable --now laneway-agent
  laneway agent --dir /opt/nebula/etc --nebula /opt/nebula/nebula --pid-file /run/nebula.pid`,
		Args: cobra.NoArgs,
		RunE: o.follow,
	}
	shared := cmd.PersistentFlags()
	shared.StringVar(&o.dir, "dir", nebulaservice.DefaultDir, "the directory that Nebula's -config names")
	shared.StringVar(&o.program, "nebula", "nebula", "the `PATH` of Nebula's program, which checks each change")
	shared.StringVar(&o.service, "service", nebulaservice.DefaultName, "the `NAME` of the service that runs it")
	shared.StringVar(&o.pidFile, "pid-file", "", "find it by the process ID in this `PATH`, on a Linux with no systemd")
	cmd.MarkFlagsMutuallyExclusive("service", "pid-file")

	join := &cobra.Command{
		Use:   "join [TOKEN]",
		Short: "Join this machine's Nebula to a fleet",
		Long: `Join as 'laneway join' does, and give Nebula the fleet's policy once. A host that has a certificate keeps its key, name, address
and groups. In an empty directory this makes a key and a configuration.`,
		Args: arguments(0, 1, "one token"),
		RunE: o.joinOnce,
	}
	o.addFlags(join)
	cmd.AddCommand(join)
	return cmd
}

// findNebula makes the checks that need no configuration, so that no token is spent on a Nebula which could not be reloaded.
func (o *agentOptions) findNebula(ctx context.Context, log *slog.Logger) (_ *nebula, err error) {
	n := &nebula{program: nebulaservice.Program(o.program), service: nebulaservice.Named(o.service), log: log}
	if n.dir, err = filepath.Abs(o.dir); err != nil {
		return nil, err
	}
	if o.pidFile != "" {
		if n.service, err = nebulaservice.ByPIDFile(o.pidFile); err != nil {
			return nil, fmt.Errorf("--pid-file: %w", err)
		}
	}
	if n.version, err = n.program.Version(ctx); err != nil {
		return nil, fmt.Errorf("%w\nName Nebula's program with --nebula", err)
	}
	if o.pidFile != "" && n.reloadsTooLittle() {
		return nil, fmt.Errorf("--pid-file: Nebula %s must be restarted for each revocation: upgrade it, or run it as a service", n.version)
	}
	_, err = n.find(ctx)
	return n, err
}

func (o *agentOptions) joinOnce(cmd *cobra.Command, args []string) error {
	n, err := o.findNebula(cmd.Context(), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	if err := o.join(cmd, args, func(*hostDir) {}); err != nil {
		return err
	}
	if _, err := openNebulaHost(cmd.Context(), n, o.agentOptions(n)); err != nil {
		return err
	}
	say(cmd.OutOrStdout(), "Nebula has the fleet's policy in %s. To keep that up to date, run 'laneway agent' as a service, with the same flags.", n.file())
	return nil
}

func (o *agentOptions) agentOptions(n *nebula) agent.Options {
	return agent.Options{ForNebula: true, Gate: new(agent.Gate), Version: fmt.Sprintf("nebula %s, agent %s", n.version, o.version), Log: n.log, Now: time.Now}
}

func (o *agentOptions) follow(cmd *cobra.Command, _ []string) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // it reads the host's files again by itself, and outlives its log's reader
	lines := logging.NewQueue(cmd.OutOrStdout())
	defer lines.Flush()
	n, err := o.findNebula(ctx, logging.New(lines, config.Default().Logging).Logger)
	if err != nil {
		return err
	}
	h, err := openNebulaHost(ctx, n, o.agentOptions(n))
	if err != nil {
		return err
	}
	n.log.Info("The agent is running", "version", h.agent.Version, "name", h.current.Load().id.Name(), "file", n.file())
	ctx, h.halt = context.WithCancelCause(ctx)
	if h.agent.Run(ctx); errors.Is(context.Cause(ctx), errOtherHost) {
		return errOtherHost
	}
	return nil
}
