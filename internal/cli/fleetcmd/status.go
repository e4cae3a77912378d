package fleetcmd

import (
	"encoding/json"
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

func statusCommand() *cobra.Command {
	var asJSON, problemsOnly bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show every host: whether it is up, its version and policy, and what is wrong",
		Long: `Show what each host has told the authority. A host is online while it is connected to one.
Its problems are those of its own 'laneway status', and about 10 s old.`,
		Args: cobra.NoArgs,
		RunE: onFleet(func(f *fleet, _ []string) error {
			unread := f.importDirectory()
			if unread != nil {
				f.warn("%v", unread)
			}
			s, err := f.Status(f.ctx)
			if err != nil {
				return err
			}
			s.Problems = append(s.Problems, f.directoryProblems(unread)...)
			summary, examples := summarise(s), maxExamples
			if problemsOnly {
				s.Hosts = slices.DeleteFunc(s.Hosts, func(h admin.HostStatus) bool { return len(h.Problems) == 0 })
				examples = len(s.Hosts)
			}
			if asJSON {
				encoder := json.NewEncoder(f.Cmd.OutOrStdout())
				encoder.SetIndent("", "  ")
				return encoder.Encode(s)
			}
			if err := f.table(hostRows(s.Hosts)); err != nil {
				return err
			}
			f.say("")
			f.say("%s", summary)
			f.listSettings(s.Hosts, max(examples, maxNamed))
			f.listProblems(s, examples)
			return nil
		}),
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&problemsOnly, "problems", false, "only the hosts with a problem, and every problem in full")
	return cmd
}

func summarise(s *admin.Status) string {
	var live, online, current int
	for _, h := range s.Hosts {
		if !h.Revoked {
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
			h.Name, h.Address.String(), stateOf(h), serial, fmt.Sprintf("%.32s", h.Version), left, strings.Join(h.Groups, ","), settingsCell(h.Settings), strings.Join(checks, ","),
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

func stateOf(h admin.HostStatus) string {
	switch {
	case h.Revoked:
		return "revoked"
	case h.Online:
		return "online"
	case h.Joined:
		return "offline"
	}
	return "not joined"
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
