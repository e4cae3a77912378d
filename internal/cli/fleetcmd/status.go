package fleetcmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/units"
)

// maxExamples bounds the hosts whose problem of one kind is spelt out, unless --problems asks for all.
const maxExamples = 3

type statusOptions struct {
	hosts        hostFilter
	problemsOnly bool
}

func statusCommand() *cobra.Command {
	var o statusOptions
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show every host: whether it is up, its version, policy and settings, and what is wrong",
		Long: `Show what each host has told the authority. A host is online while it is connected to one.
Its problems are those of its own 'laneway status', and about 10 s old.`,
		Example: `  laneway fleet status --group render --name 'render-b*'
  laneway fleet status --problems >problems.txt || mail -s Laneway ops <problems.txt`,
		Args: cobra.NoArgs,
		RunE: onFleet(o.run),
	}
	o.hosts.addFlags(cmd)
	cmd.Flags().BoolVar(&o.problemsOnly, "problems", false, "only the hosts with a problem, and every problem in full; exit 1 if there is any")
	return cmd
}

func (o *statusOptions) run(f *fleet, _ []string) error {
	if err := o.hosts.check(); err != nil {
		return err
	}
	unread := f.importDirectory()
	if unread != nil {
		f.warn("%v", unread)
	}
	s, err := f.Status(f.ctx)
	if err != nil {
		return err
	}
	s.Problems = append(s.Problems, f.directoryProblems(unread)...)
	s.Hosts = slices.DeleteFunc(s.Hosts, func(h admin.HostStatus) bool { return !o.hosts.passes(h.Name, h.Address, h.Groups) })
	if len(s.Hosts) == 0 && o.hosts.isSet() { // or a misspelt group would pass for a sound one
		return errors.New("no host has such a name and group")
	}
	summary, examples := summarise(s), maxExamples
	if o.problemsOnly {
		s.Hosts = slices.DeleteFunc(s.Hosts, func(h admin.HostStatus) bool { return len(h.Problems) == 0 })
		examples = len(s.Hosts)
	}
	if f.form == asJSON {
		err = printJSON(f, s)
	} else {
		err = f.table(hostRows(s.Hosts))
		f.say("")
		f.say("%s", summary)
		f.listBoosts(s.Hosts)
		f.listSettings(s.Hosts, max(examples, maxNamed))
		f.listProblems(s, examples)
	}
	if found := countProblems(s); err == nil && o.problemsOnly && found > 0 {
		return fmt.Errorf("the fleet has %s", units.Count(found, "problem"))
	}
	return err
}

func countProblems(s *admin.Status) int {
	found := len(s.Problems)
	for _, h := range s.Hosts {
		found += len(h.Problems)
	}
	return found
}

func summarise(s *admin.Status) string {
	var live, online, current int
	for _, h := range s.Hosts {
		if !h.Revoked && !h.Ended {
			live++
		}
		if h.Online {
			online++
		}
		if h.Online && h.Serial == s.Serial {
			current++
		}
	}
	return fmt.Sprintf("%d of %s online, %d of them with the newest policy, %d. The CA expires on %s.",
		online, units.Count(live, "host"), current, s.Serial, s.CAExpires.Format(time.DateOnly))
}

func hostRows(hosts []admin.HostStatus) [][]string {
	rows := [][]string{{"NAME", "ADDRESS", "STATE", "POLICY", "VERSION", "EXPIRES IN", "GROUPS", "SETTINGS", "PROBLEMS"}}
	for _, h := range hosts {
		serial, left := "", "expired"
		if h.Serial > 0 {
			serial = fmt.Sprint(h.Serial)
		}
		if time.Now().Before(h.Expires) {
			left = units.Span(time.Until(h.Expires))
		}
		var checks []string
		for _, p := range h.Problems {
			checks = append(checks, p.Check)
		}
		rows = append(rows, []string{
			h.Name, h.Address.String(), strings.ReplaceAll(h.State(), "_", " "), serial, fmt.Sprintf("%.32s", h.Version), left, strings.Join(h.Groups, ","), settingsCell(h.Settings), strings.Join(checks, ","),
		})
	}
	if !slices.ContainsFunc(hosts, func(h admin.HostStatus) bool { return h.Settings != nil }) {
		column := slices.Index(rows[0], "SETTINGS")
		for i, row := range rows {
			rows[i] = slices.Delete(row, column, column+1)
		}
	}
	return rows
}

// listProblems comes last, where the table of a large fleet does not push it off the screen.
func (f *fleet) listProblems(s *admin.Status, examples int) {
	spellOut := func(who string, p protocol.Problem) {
		f.say("%s: %s", who, p.Message)
		if p.Fix != "" {
			f.say("  Fix: %s", p.Fix)
		}
	}
	for _, p := range s.Problems {
		spellOut("The fleet", p)
	}
	seen, omitted := map[string]int{}, 0
	for _, h := range s.Hosts {
		for _, p := range h.Problems {
			seen[p.Check]++
			if seen[p.Check] <= examples {
				spellOut(h.Name, p)
			} else {
				omitted++
			}
		}
	}
	if omitted > 0 {
		f.say("And %d more of those kinds: pass --problems.", omitted)
	} else if len(seen)+len(s.Problems) == 0 {
		f.say("No problems.")
	}
}
