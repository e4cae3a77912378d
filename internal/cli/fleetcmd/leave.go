package fleetcmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/protocol"
	"laneway/internal/statedir"
)

// Leave returns the leave command.
func Leave() *cobra.Command {
	var o joinOptions
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Take this ephemeral host out of its fleet, for good",
		Long: `Have the authority block this host's certificates, and free its name and address.
` + configFile + `, which has the key, is then renamed, so that the machine can join again as a new host.

Any other host is taken out by 'laneway fleet revoke' at the authority.`,
		Example: "  laneway leave && systemctl disable --now laneway",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.leave(cmd) },
	}
	cmd.Flags().StringVar(&o.dir, "dir", "", "where the configuration is (default the daemon's or its unit's, or else "+defaultHostDir+")")
	cmd.Flags().DurationVar(&o.timeout, "timeout", 30*time.Second, "how long to keep trying while no authority answers")
	return cmd
}

func (o *joinOptions) leave(cmd *cobra.Command) error {
	dir, err := o.openDir()
	if err != nil {
		return err
	}
	defer dir.close()
	if !dir.adopted() || dir.cfg.Fleet.Policy == "" {
		return fmt.Errorf("%s has no host that is in a fleet", dir.path)
	}
	state, err := agent.NewState(dir.cfg.Fleet, dir.own.Certs)
	if err != nil {
		return err
	}
	others := append(statedir.Defaults(), statedir.Dir(dir.file(config.StateFolder)))
	state, _ = state.Recall(agent.NewestOf(statedir.Dir(dir.cfg.State.Dir), others, dir.own.Certs, state.SameFleet)) // which only knows of more authorities
	client := state.NewClient(dir.cfg)
	defer client.Close()
	if _, err := o.persist(cmd, func(ctx context.Context) (*protocol.Update, error) {
		if err := client.Identify(ctx, dir.own.Curve, dir.own.Key); err != nil {
			return nil, err
		}
		return client.Leave(ctx)
	}); err != nil {
		return err
	}
	say(cmd.OutOrStdout(), "%s has left the fleet. Stop its daemon.", dir.own.Certs[0].Name())
	if err := os.Rename(dir.file(configFile), dir.file(configFile+".old")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
