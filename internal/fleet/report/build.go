package report

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path"
	"slices"
	"time"

	"laneway/internal/fleet/archive"
	"laneway/internal/fleet/summary"
	"laneway/internal/units"
)

// longestAgo leaves room for an archive that was copied long ago.
const longestAgo = 366 * 24 * time.Hour

// Options says what to report on.
type Options struct {
	// Dirs are the archives of one authority or more.
	Dirs []string
	// The report's times are in the location of Until.
	Since, Until, Now time.Time
	// By has patterns of the groups that make a site, or ByNetwork. With none, the report chooses.
	By      []string
	Members []Member
}

// Check returns an error that names an option that cannot be.
func (o Options) Check() error {
	for _, pattern := range o.By {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("%q is not a pattern of groups, such as site-*", pattern)
		}
	}
	if o.Now.Sub(o.Since) > longestAgo {
		return errors.New("the report cannot begin over a year ago: summaries are kept for a week")
	}
	if !o.Since.Before(o.Until) {
		return errors.New("the report must begin before it ends, and before now")
	}
	return nil
}

// builder reads each summary once. It holds nothing but a row of steps for each host and for each pair.
type builder struct {
	Options
	axis  axis
	sites *sites
	hosts map[hostKey]*host
	// holders has the site of each overlay address, as of the file in hand.
	holders map[netip.Addr]site
	pairs   [maxSites + 2][maxSites + 2]*pair

	summary summary.Summary
	slices  []slice
}

// hostKey tells apart the ephemeral hosts that have had one address.
type hostKey struct {
	name string
	addr netip.Addr
}

// Build reads the archives.
func Build(o Options) (*Report, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	b := &builder{Options: o, axis: newAxis(o.beginning(), o.Until), sites: newSites(o.By, o.Members), hosts: map[hostKey]*host{}, holders: map[netip.Addr]site{}}
	for _, m := range o.Members {
		b.holders[m.Addr] = b.sites.of(&m.Host)
	}
	for file, err := range archive.Files(o.Dirs, o.Since, o.Until) {
		if err != nil {
			return nil, err
		}
		b.read(file)
	}
	return b.report(), nil
}

func (b *builder) read(file *archive.File) {
	hosts := make([]*host, len(file.Hosts))
	for i := range file.Hosts {
		h := &file.Hosts[i]
		key := hostKey{h.Name, h.Addr}
		if b.hosts[key] == nil {
			b.hosts[key] = &host{name: h.Name}
		}
		hosts[i] = b.hosts[key]
		hosts[i].site = b.sites.of(h)
		b.holders[h.Addr] = hosts[i].site
	}
	for e := range file.Entries {
		if e.End.After(b.Since) && b.summary.Parse(e.Body) == nil {
			b.slices = b.axis.cut(b.slices[:0], e.End, b.summary.Span)
			h := hosts[e.Host]
			h.ongoing = time.Time{}
			if b.summary.Ongoing {
				h.ongoing = e.End
			}
			b.add(h)
		}
	}
}

// beginning leaves out the time before the archives begin, so that a young fleet's report has short steps.
func (o Options) beginning() time.Time {
	var hour time.Time
	var s summary.Summary
	first := o.Until
	for file, err := range archive.Files(o.Dirs, o.Since, o.Until) {
		if err != nil { // which Build meets again
			break
		}
		hour = cmp.Or(hour, file.Hour)
		if file.Hour.After(hour) {
			break
		}
		for e := range file.Entries {
			if s.Parse(e.Body) == nil && e.End.Add(-s.Span).Before(first) {
				first = e.End.Add(-s.Span)
			}
		}
	}
	if first.Before(o.Since) || first.Equal(o.Until) {
		first = o.Since
	}
	return first.In(o.Until.Location())
}

// add counts the summary in hand.
func (b *builder) add(h *host) {
	if len(b.slices) == 0 {
		return
	}
	var (
		bytes float64
		main  lead
	)
	for i := range b.summary.Rows {
		row := &b.summary.Rows[i]
		p := b.pairOf(h, row)
		p.add(h, row, b.slices)
		bytes += float64(row.Bytes)
		for limit, held := range row.Limits {
			if seconds := float32(held.Seconds()); held > 0 && seconds > main.seconds {
				main = lead{cause{p.from, p.to, row.Outbound, summary.Limit(limit)}, seconds}
			}
		}
	}
	if b.summary.Busy > 0 {
		h.add(&b.summary, bytes, main, b.slices, b.axis.steps)
	}
}

func (b *builder) pairOf(h *host, row *summary.Row) *pair {
	from, to := h.site, b.holders[row.Peer]
	if !row.Outbound {
		from, to = to, from
	}
	if b.pairs[from][to] == nil {
		b.pairs[from][to] = &pair{from: from, to: to, steps: make([]flow, b.axis.steps)}
	}
	return b.pairs[from][to]
}

func (b *builder) report() *Report {
	a := &b.axis
	r := &Report{Since: a.start, Until: b.Until.Round(time.Second), StepSeconds: a.step, Pairs: []Pair{}, Reporting: len(b.hosts), NotReporting: []Silent{}}
	for _, row := range b.pairs {
		for _, p := range row {
			if p != nil {
				r.Pairs = append(r.Pairs, p.describe(a, b.sites))
			}
		}
	}
	slices.SortFunc(r.Pairs, func(a, b Pair) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), units.CompareNames(a.From, b.From), units.CompareNames(a.To, b.To))
	})
	var busy []*host
	for _, h := range b.hosts {
		if h.steps != nil {
			busy = append(busy, h)
		}
	}
	slices.SortFunc(busy, func(a, b *host) int { return units.CompareNames(a.name, b.name) })
	r.BusyHosts, r.Overloaded = countBusy(busy, a.steps), b.overloaded(busy)
	r.Bursts = b.bursts(busy, r.BusyHosts)
	for _, m := range b.Members {
		if b.hosts[hostKey{m.Name, m.Addr}] == nil {
			r.NotReporting = append(r.NotReporting, Silent{m.Name, m.State, m.Version})
		}
	}
	slices.SortFunc(r.NotReporting, func(a, b Silent) int { return units.CompareNames(a.Name, b.Name) })
	r.Findings = r.findings()
	return r
}
