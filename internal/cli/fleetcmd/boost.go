package fleetcmd

import (
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/fleet/admin"
)

func boostCommand() *cobra.Command {
	span := time.Hour
	cmd := &cobra.Command{
		Use:   "boost HOST",
		Short: "Make a host's traffic urgent for a while",
		Long: `Give all that a host sends and receives the class urgent, which has 16 times the share of normal
traffic on a full trunk. Open connections gain at once. The boost ends by itself, even with no authority.

Another boost replaces it, so --for 0 ends it.`,
		Example: "  laneway fleet boost render-17 --for 2h\n  laneway fleet boost render-17 --for 0",
		Args:    arguments(1, 1, "a host's name or overlay address"),
		RunE: onFleet(func(f *fleet, args []string) error {
			h, until, head, err := f.Boost(f.ctx, args[0], span)
			if err != nil {
				return err
			}
			if span == 0 {
				f.say("%s has no boost.", h.Current.Name)
			} else {
				f.say("%s is urgent until %s.", h.Current.Name, localTime(until))
			}
			return f.publish(head)
		}),
	}
	cmd.Flags().DurationVar(&span, "for", span, "how long it lasts, up to 168h")
	return cmd
}

func localTime(t time.Time) string { return t.Local().Format(time.DateTime + " MST") }

func (f *fleet) listBoosts(hosts []admin.HostStatus) {
	for _, h := range hosts {
		if !h.BoostedUntil.IsZero() {
			f.say("%s is urgent until %s.", h.Name, localTime(h.BoostedUntil))
		}
	}
}
