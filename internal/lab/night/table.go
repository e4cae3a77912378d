package night

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	// Above these, the lab has not kept up, the hosts' shared cores have held them back, or a VM's neighbours have.
	mostBehind, mostBusy, mostStolen = 0.02, 0.85, 0.1
	// If a call on loopback takes longer, the process that makes the traffic has waited for a core.
	slowestLoopback = 100 * time.Millisecond
	listedFailures  = 10
)

// row is a line of the table. Only some apply to the start.
type row struct {
	name  string
	start bool
	cell  func(Phase) string
}

func rows() []row {
	f := fmt.Sprintf
	percent := func(shares ...float64) string {
		cells := make([]string, len(shares))
		for i, share := range shares {
			cells[i] = f("%.0f", 100*share)
		}
		return strings.Join(cells, "/")
	}
	ms := func(d time.Duration) float64 { return 1e3 * d.Seconds() }
	return []row{
		{"GB; the limit, s", false, func(p Phase) string { return f("%.2f; %.1f", float64(p.Bytes)/1e9, p.Limit) }},
		{"Done: half/90%/last, s", true, func(p Phase) string { return f("%.1f/%.1f/%.1f", p.Half, p.Most, p.Last) }},
		{"Times the limit", false, func(p Phase) string { return f("%.2f", p.Last/p.Limit) }},
		{"Computing/awaiting a core, %", true, func(p Phase) string { return percent(p.Time.Computing, p.Time.Core) }},
		{"Awaiting trunk/window/peer, %", true, func(p Phase) string { return percent(p.Time.Trunk, p.Time.Window, p.Time.Peer) }},
		{"Last: stall/core/more/file/turn", false, func(p Phase) string {
			return f("%d/%d/%d/%d/%d", p.Tail.Stalled, p.Tail.NoCore, p.Tail.More, p.Tail.OneFile, p.Tail.Others)
		}},
		{"Trunk: idle/tail/extra, s", false, func(p Phase) string {
			return f("%.1f/%.1f/%.1f", p.Busiest.IdleBefore, p.Busiest.IdleAfter, p.Busiest.Extra)
		}},
		{"Dropped/TCP resent, %", false, func(p Phase) string { return f("%.1f/%.1f", 100*p.Busiest.Dropped, 100*p.Resent) }},
		{"Datagrams a segment", false, func(p Phase) string { return f("%.2f", p.Datagrams) }},
		{"Calls: median/p99, +ms", false, func(p Phase) string { return f("%.0f/%.0f", ms(p.Calls.P50), ms(p.Calls.P99)) }},
		{"On loopback", false, func(p Phase) string { return f("%.0f/%.0f", ms(p.LoopbackCalls.P50), ms(p.LoopbackCalls.P99)) }},
		{"Stalled jobs; longest, s", false, func(p Phase) string { return f("%d/%d; %.1f", p.Stalls, p.Jobs, p.LongestStall) }},
		{"CPU-s a Gbit: filer/render", false, func(p Phase) string { return f("%.2f/%.2f", p.FilerCPU, p.RenderCPU) }},
		{"Cores: filer/others/render/lab, %", true, func(p Phase) string {
			return percent(p.FilerLoad.Busy, p.OthersLoad.Busy, p.RenderLoad.Busy, p.LabLoad.Busy)
		}},
		{"Of which stolen", true, func(p Phase) string {
			return percent(p.FilerLoad.Stolen, p.OthersLoad.Stolen, p.RenderLoad.Stolen, p.LabLoad.Stolen)
		}},
		{"Lab: 1/5 ms late, %; lost", true, func(p Phase) string { return f("%.1f/%.1f; %d", 100*p.Overdue, 100*p.Behind, p.BacklogDrops) }},
		{"The machine's limit", true, Phase.machineLimit},
	}
}

// machineLimit names what held the phase back that a real farm would not have.
func (p Phase) machineLimit() string {
	var limits []string
	if p.Behind > mostBehind || p.BacklogDrops > 0 {
		limits = append(limits, "lab")
	}
	if p.LoopbackCalls.P99 > slowestLoopback {
		limits = append(limits, "traffic")
	}
	if p.RenderLoad.Busy > mostBusy {
		limits = append(limits, "render")
	}
	if max(p.FilerLoad.Busy, p.OthersLoad.Busy) > mostBusy {
		limits = append(limits, "filers")
	}
	if max(p.FilerLoad.Stolen, p.OthersLoad.Stolen, p.RenderLoad.Stolen, p.LabLoad.Stolen) > mostStolen {
		limits = append(limits, "steal")
	}
	if limits == nil {
		return "no"
	}
	return strings.Join(limits, "+")
}

// WriteTable prints the report.
func (r *Report) WriteTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	machines := ""
	if r.Machines > 1 {
		machines = fmt.Sprintf(" of %d machines", r.Machines)
	}
	fmt.Fprintf(table, "%s, seed %d, %d hosts on %d cores%s\n", r.Subject, r.Farm.Seed, r.Farm.Hosts, r.Cores, machines)
	all := append([]row{{"", true, func(p Phase) string { return p.Name }}}, rows()...)
	if r.Phases[1].PlainMbit > 0 {
		all = append(all, row{"Plain traffic, Mbit/s", false, func(p Phase) string { return fmt.Sprintf("%.0f", p.PlainMbit) }})
	}
	if r.Phases[1].Guests != nil {
		all = append(all, guestRows()...)
	}
	if r.Phases[1].Cap != nil {
		all = append(all, capRow())
	}
	for _, row := range all {
		cells := []string{row.name}
		for _, p := range r.Phases {
			cell := ""
			if row.start || !p.isStart() {
				cell = row.cell(p)
			}
			cells = append(cells, cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	for _, c := range r.Phases[1].Copies {
		fmt.Fprintf(table, "%s on %s took %.1f s\n", c.Client, c.Host, c.Seconds)
	}
	for _, text := range r.Failures[:min(len(r.Failures), listedFailures)] {
		fmt.Fprintln(table, "FAILED", text)
	}
	fmt.Fprintf(table, "The night took %.1f s, %.2f times its limit of %.1f, with %d failures.\n", r.Seconds, r.Seconds/r.Limit, r.Limit, len(r.Failures))
	return table.Flush()
}
