package fleetcmd

import (
	"cmp"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/store"
)

type logOptions struct {
	hosts   hostFilter
	since   time.Duration
	actions []string
	diffs   bool
}

func logCommand() *cobra.Command {
	var o logOptions
	cmd := &cobra.Command{
		Use:   "log",
		Short: "Show who made each token, join, revocation, and change of groups, rules or CAs",
		Long: `Show the fleet's changes, oldest first, with times in UTC. Each was written with the change, and is kept for 400 days.
BY is the user and machine that ran the command, or the address from which a host joined.
It is empty for what the records show of the changes that an older version has made.`,
		Example: `  laneway fleet log --since 24h
  laneway fleet log --name 'render-1*' --action join,revoke
  laneway fleet log --action rules --diff`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := cmp.Or(o.hosts.check(), o.check()); err != nil {
				return err
			}
			return onFleet(o.run)(cmd, args)
		},
	}
	o.hosts.addFlags(cmd)
	cmd.Flags().DurationVar(&o.since, "since", 0, "only the changes of this last while, such as 24h")
	cmd.Flags().StringSliceVar(&o.actions, "action", nil, "only these: "+actionNames())
	cmd.Flags().BoolVar(&o.diffs, "diff", false, "then show each change to the rules in full")
	return cmd
}

func actionNames() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(store.Actions), "[]"), " ", ", ")
}

func (o *logOptions) check() error {
	for _, action := range o.actions {
		if !slices.Contains(store.Actions, store.Action(action)) {
			return fmt.Errorf("--action: %q is not one of %s", action, actionNames())
		}
	}
	if o.since < 0 {
		return fmt.Errorf("--since: %v is negative", o.since)
	}
	return nil
}

func (o *logOptions) leavesOut(e store.Entry) bool {
	tooOld := o.since > 0 && time.Since(e.At) > o.since
	otherAction := len(o.actions) > 0 && !slices.Contains(o.actions, string(e.Action))
	return tooOld || otherAction || !o.hosts.passes(e.Host, e.Address, e.Groups)
}

func (o *logOptions) run(f *fleet, _ []string) error {
	if err := f.Store.View(f.ctx, admin.CheckCaughtUp); err != nil {
		f.warn("the latest changes may be missing, as %v", err)
	}
	entries, err := f.Log(f.ctx)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, o.leavesOut)
	if f.form == asJSON {
		return printJSON(f, struct {
			Entries []store.Entry `json:"entries"`
		}{append([]store.Entry{}, entries...)})
	}
	rows := [][]string{{"TIME", "BY", "ACTION", "WHAT"}}
	for _, e := range entries {
		rows = append(rows, []string{e.At.Format(time.RFC3339), e.By, string(e.Action), describeEntry(e)})
	}
	err = f.table(rows)
	for _, e := range entries {
		if o.diffs && e.Diff != "" {
			f.say("")
			f.say("%s, by %s:", e.At.Format(time.RFC3339), e.By)
			f.sayDiff(e.Diff)
		}
	}
	return err
}

func describeEntry(e store.Entry) string {
	var parts []string
	add := func(given bool, format string, args ...any) {
		if given {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(e.Address.IsValid(), "%s at %s", e.Host, e.Address)
	add(e.Token != "", "token %s", e.Token)
	add(e.Host != "" && !e.Address.IsValid(), "for %s", e.Host)
	add(len(e.Groups) > 0 || e.Action == store.ActionGroups, "groups %s", cmp.Or(strings.Join(e.Groups, ","), "none"))
	add(e.Ephemeral, "ephemeral")
	add(e.CA != "", "%.16s", e.CA)
	add(e.Detail != "", "%s", e.Detail)
	return strings.Join(parts, ", ")
}

// operator names whoever runs this command. It is that one's own word, as anybody who can run it can write to the database.
func operator() string {
	name := fmt.Sprint("uid ", os.Getuid())
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	machine, _ := os.Hostname() // which leaves it empty
	if caller := os.Getenv("SUDO_USER"); caller != "" && caller != name {
		return fmt.Sprintf("%.64s@%s as %s", caller, machine, name)
	}
	return name + "@" + machine
}
