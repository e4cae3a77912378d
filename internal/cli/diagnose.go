package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/api"
	"laneway/internal/daemon"
	"laneway/internal/doctor"
)

func newDoctor() *cobra.Command {
	var (
		r    remote
		path string
	)
	cmd := r.attach(&cobra.Command{
		Use:   "doctor",
		Short: "Check this host for what breaks or slows tunnels, and say how to fix it",
		Long: `Check the certificate's lifetime, the clock, the kernel, the lighthouses, the
peers, the routes, the MTU, offloads, socket buffers and how each network card
hashes UDP. The daemon makes most of the checks, so they see its namespace and
privileges. If none is running, only the machine is checked.

With --config it asks no daemon, and checks that one could start from that
configuration. It changes nothing, so Nebula can keep running meanwhile.

The exit status is 1 if a check fails. Warnings alone leave it 0.`,
		Example: "  laneway doctor\n  laneway doctor --config /etc/nebula/config.yml",
		Args:    cobra.NoArgs,
	}, nil)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		findings, err := examine(cmd.Context(), &r, path)
		if errors.Is(err, api.ErrNotRunning) {
			findings, err = doctor.Machine(), fmt.Errorf("%w. To check a configuration before it runs, pass --config PATH", err)
		} else if err != nil {
			return err
		}
		findings = append(findings, doctor.Clock())
		if err = errors.Join(err, show(&r, cmd.OutOrStdout(), findings, drawHealth)); err != nil {
			return err
		}
		if slices.ContainsFunc(findings, func(f api.Finding) bool { return f.Severity == api.Failure }) {
			return errShown
		}
		return nil
	}
	cmd.Flags().StringVar(&path, "config", "", "check the configuration at `PATH` against this machine, with no daemon")
	cmd.MarkFlagsMutuallyExclusive("config", "socket")
	return cmd
}

func examine(ctx context.Context, r *remote, path string) ([]api.Finding, error) {
	if path != "" {
		return daemon.Preflight(ctx, path)
	}
	c, err := r.client()
	if err != nil {
		return nil, err
	}
	return c.Doctor(ctx)
}

// savedProfile is what profile --json prints.
type savedProfile struct {
	Path  string `json:"path"`
	Bytes int    `json:"bytes"`
}

func newProfile() *cobra.Command {
	var (
		r        remote
		duration time.Duration
		output   string
	)
	cmd := r.attach(&cobra.Command{
		Use:       "profile " + strings.Join(api.ProfileKinds(), "|"),
		Short:     "Save a CPU or memory profile of the daemon",
		Long:      "Save a profile of the daemon for 'go tool pprof'. It holds function names and\ncounts, and no keys or packets.",
		Example:   "  laneway profile cpu --duration 10s -o cpu.pprof\n  go tool pprof -top cpu.pprof",
		ValidArgs: api.ProfileKinds(),
		Args:      cobra.MatchAll(oneArgument(strings.Join(api.ProfileKinds(), ", ")), cobra.OnlyValidArgs),
	}, func(cmd *cobra.Command, c *api.Client, args []string) error {
		data, err := c.Profile(cmd.Context(), args[0], duration)
		if err != nil {
			return err
		}
		if output == "-" {
			_, err := cmd.OutOrStdout().Write(data)
			return err
		}
		saved := savedProfile{Path: cmp.Or(output, "laneway-"+args[0]+".pprof"), Bytes: len(data)}
		if err := os.WriteFile(saved.Path, data, 0o644); err != nil {
			return err
		}
		return show(&r, cmd.OutOrStdout(), saved, func(p *page, saved savedProfile) {
			p.line(textf(plain, "Saved. Read it with: go tool pprof -top %s", saved.Path))
		})
	})
	durationFlag(cmd, &duration, "duration", 5*time.Second, "how long to sample the CPU")
	cmd.Flags().StringVarP(&output, "output", "o", "", "the `FILE` to write, or - for standard output (default laneway-KIND.pprof)")
	return cmd
}
