package fleetcmd

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/units"
)

// settingsTime leaves a host that new settings cut off the time to undo them, and to say so.
const settingsTime = 40 * time.Second

func policyCommand() *cobra.Command {
	var file admin.RulesFile
	cmd := &cobra.Command{
		Use:   "policy [FILE]",
		Short: "Print the shared lighthouses, relays, firewall rules and settings, or publish new ones",
		Long: `With no FILE, print the rules that all hosts share. With one, or - for standard input, check it and
put it in their place. A file with a mistake, or one that would cut the hosts off, changes nothing.

Each host tries new settings, and undoes them if they cut it off. The command waits for that, and exits 1 if any has, or cannot apply one.`,
		Example: `  laneway fleet policy >rules.yml
  laneway fleet policy --test rules.yml
  laneway fleet policy rules.yml
  laneway fleet policy --revert`,
		Args: arguments(0, 1, "one file at most"),
		RunE: onFleet(func(f *fleet, args []string) (err error) {
			switch {
			case file.Revert && len(args) > 0:
				return errors.New("--revert takes no file")
			case file.Revert:
				file.Name = "the previous rules"
			case len(args) > 0:
				file.Name = args[0]
				if file.Text, err = readText(f.Cmd, file.Name, admin.MaxRules); err != nil {
					return err
				}
			case file.Test:
				return errors.New("--test takes a file, or --revert")
			default:
				return f.printRules()
			}
			return f.setRules(file)
		}),
	}
	cmd.Flags().BoolVar(&file.Test, "test", false, "check the file, show what it changes and on which hosts, and publish nothing")
	cmd.Flags().BoolVar(&file.Revert, "revert", false, "go back to the rules before the last change; a second time changes nothing more")
	cmd.Flags().BoolVar(&file.Force, "force", false, "even if no lighthouse keeps its address, the cipher changes, or the settings need more in each host's own files")
	return cmd
}

func (f *fleet) printRules() error {
	rules, err := admin.Present(f.ctx, f.Admin, (*store.Tx).Rules)
	if err != nil {
		return err
	}
	f.outcome.Rules = &rules.Text
	return f.print(rules.Text)
}

func (f *fleet) setRules(file admin.RulesFile) error {
	if err := f.importDirectory(); err != nil {
		return err
	}
	change, err := f.SetRules(f.ctx, file)
	if err != nil {
		return err
	}
	for _, w := range change.Warnings {
		f.warn("%s", w)
	}
	f.outcome.Change = change
	if f.form == asText && (file.Test || file.Revert) {
		f.sayDiff(change.Diff)
	}
	f.listEffects(change)
	if file.Test {
		f.say("The rules are valid, and have not been published.")
		return nil
	}
	if err := f.publish(change.Head); err != nil || len(change.Trying) == 0 {
		return err
	}
	hosts, err := f.AwaitSettings(f.ctx, change.Trying, settingsTime)
	if err != nil {
		return err
	}
	f.outcome.Tried = hosts
	return f.tellOfTrials(hosts)
}

func (f *fleet) sayDiff(diff string) {
	for line := range strings.Lines(diff) {
		f.say("%s", strings.TrimRight(line, "\r\n"))
	}
}

func (f *fleet) listEffects(c *admin.RulesChange) {
	for _, e := range c.Effects {
		what := "Other " + e.What
		if e.IsSetting() {
			what = fmt.Sprintf("%s from %.200s to %.200s", e.What, cmp.Or(e.From, "unset"), cmp.Or(e.To, "unset"))
		}
		if e.NeedsRestart {
			what += " after a restart"
		}
		if len(e.Hosts) > 0 {
			what += fmt.Sprintf(", on %s: %s", units.Count(len(e.Hosts), "host"), someOf(e.Hosts, maxNamed))
		}
		f.say("%s.", what)
	}
	f.say("The change touches %s.", units.Count(len(c.Touched), "host"))
}

// tellOfTrials fails if a host has not kept all of its new settings.
func (f *fleet) tellOfTrials(hosts []admin.HostStatus) error {
	var applied, failed, rejected int
	for _, h := range hosts {
		switch s := h.Settings; {
		case s != nil && len(s.Failed) > 0:
			failed++
		case s == nil, s.State == protocol.SettingsApplied:
			applied++
		case s.State == protocol.SettingsRefused, s.State == protocol.SettingsUndone:
			rejected++
		}
	}
	f.say("The new settings are in force on %d of the %s that they are for.", applied, units.Count(len(hosts), "online host"))
	f.listSettings(hosts, maxNamed)
	if rejected > 0 {
		return fmt.Errorf("%s kept the earlier settings: correct the file, or run 'laneway fleet policy --revert'", units.Count(rejected, "host"))
	}
	if failed > 0 {
		return fmt.Errorf("%s took only part of the settings: correct the file, or remove the cause there and run 'laneway reload'", units.Count(failed, "host"))
	}
	return nil
}
