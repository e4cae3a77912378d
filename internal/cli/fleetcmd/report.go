//go:build linux

package fleetcmd

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/report"
	"laneway/internal/fleet/report/page"
	"laneway/internal/fleet/store"
	"laneway/internal/units"
)

// The text has so many pairs, so many of them by time, and each of those in so many rows.
const reportedPairs, timedPairs, timeRows = 20, 6, 12

type reportOptions struct {
	since, until, html string
	by, with           []string
}

func reportCommand() *cobra.Command {
	var o reportOptions
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Say what limited the fleet's transfers, and why the last hosts were last",
		Long: `Show the traffic between each pair of sites, by time: bytes, loss, queue, dead and slow paths, and
what limited transfers. Then show when half, 90% and the last of the hosts went quiet, and why.

A site is the hosts of a group whose name begins with "site" or, if there is none, of one underlay
network. The authority keeps the hosts' summaries for a week.`,
		Example: `  laneway fleet report --since 12h
  laneway fleet report --since '2027-01-09 20:00' --until '2027-01-10 08:00' --html night.html
  laneway fleet report --since 7d --by 'site-*,render,filer' --json`,
		Args: cobra.NoArgs,
		RunE: onFleet(func(f *fleet, _ []string) error { return o.run(f) }),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.since, "since", "12h", "begin so long ago, such as 90m or 7d, or at a `TIME`, such as 20:00 or '2027-01-09 20:00'")
	flags.StringVar(&o.until, "until", "", "end at that `TIME`, and not now")
	flags.StringSliceVar(&o.by, "by", nil, "tell hosts apart by the groups that fit these `PATTERNS`, or by '"+report.ByNetwork+"'")
	flags.StringArrayVar(&o.with, "with", nil, "also read this `FOLDER`, a copy of another authority's "+archive.Folder+"; repeatable")
	flags.StringVar(&o.html, "html", "", "write a page with plots to this `FILE`")
	return cmd
}

func (o *reportOptions) run(f *fleet) (err error) {
	now := time.Now()
	asked := report.Options{Dirs: append([]string{f.File(archive.Folder)}, o.with...), Now: now, Until: now}
	for _, pattern := range o.by {
		asked.By = append(asked.By, strings.TrimSpace(pattern))
	}
	for _, dir := range o.with {
		if err := archive.Check(dir); err != nil {
			return fmt.Errorf("--with: %w", err)
		}
	}
	if o.until != "" {
		if asked.Until, err = parseMoment(o.until, now, now); err != nil {
			return fmt.Errorf("--until: %w", err)
		}
	}
	if asked.Since, err = parseMoment(o.since, now, asked.Until); err != nil {
		return fmt.Errorf("--since: %w", err)
	}
	if asked.Members, err = store.Read(f.ctx, f.Store, report.Members); err != nil {
		return err
	}
	r, err := report.Build(asked)
	if err == nil && o.html != "" {
		err = savePage(o.html, r)
	}
	switch {
	case err != nil:
		return err
	case f.form == asJSON:
		return printJSON(f, r)
	case o.html == "":
		return f.printReport(r)
	}
	return nil
}

func savePage(path string, r *report.Report) error {
	var html bytes.Buffer
	if err := page.Write(&html, r); err != nil {
		return err
	}
	return os.WriteFile(path, html.Bytes(), 0o644)
}

// parseMoment reads a span before now, or a local time that is not after now. A time of day is the last before end.
func parseMoment(text string, now, end time.Time) (time.Time, error) {
	const day = 24 * time.Hour
	text = strings.TrimSpace(text)
	ago, err := time.ParseDuration(text)
	if days, notDays := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); notDays == nil && strings.HasSuffix(text, "d") {
		ago, err = time.Duration(days)*day, nil
	}
	if err == nil && ago >= 0 {
		return now.Add(-ago), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if t, err := time.ParseInLocation(layout, text, now.Location()); err == nil && t.After(now) {
			return now, nil
		} else if err == nil {
			return t.In(now.Location()), nil
		}
	}
	for _, layout := range []string{time.TimeOnly, "15:04"} {
		if t, err := time.Parse(layout, text); err == nil {
			if t = time.Date(end.Year(), end.Month(), end.Day(), t.Hour(), t.Minute(), t.Second(), 0, end.Location()); t.After(end) {
				t = t.AddDate(0, 0, -1)
			}
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is neither a span such as 12h or 7d, nor a time such as 20:00 or '2027-01-09 20:00'", text)
}

func (f *fleet) printReport(r *report.Report) error {
	f.say("%s", r.Headline())
	f.say("")
	for _, found := range r.Findings {
		f.say("%s", found.Message)
		if found.Fix != "" {
			f.say("  Fix: %s", found.Fix)
		}
	}
	if len(r.Findings) == 0 {
		f.say("No faults were seen.")
	}
	var failed error
	table := func(title string, rows [][]string) {
		if len(rows) > 1 && failed == nil {
			f.say("")
			f.say("%s", title)
			failed = f.table(rows)
		}
	}
	pairs := r.Notable(reportedPairs)
	table(fmt.Sprintf("Between sites (%d of %s):", len(pairs), units.Count(len(r.Pairs), "pair")), r.PairTable(pairs))
	for _, p := range r.Notable(timedPairs) {
		table(p.Name()+", by time:", r.TimeTable(p, timeRows))
	}
	for _, b := range r.Bursts {
		table(r.BurstLine(b), r.StragglerTable(b))
	}
	return failed
}
