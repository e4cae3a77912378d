package drill

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

// Result is the judgement of a whole drill.
type Result struct {
	Verdicts []chaos.Verdict `json:"verdicts"`
	Summary  Summary         `json:"summary"`
}

// Check judges the records of all a plan's machines against the five promises.
func Check(plan *Plan, records []*Record) (*Result, error) {
	all, err := merge(plan, records)
	if err != nil {
		return nil, err
	}
	summary := summarise(plan, all)
	summary.Unaided = setAsideUnaided(plan, all.Transfers)
	site := map[string]string{}
	for _, h := range plan.Hosts {
		site[h.Name] = h.Site
	}
	// A cut excuses only the pairs that it parts, so the others are judged without it.
	within, across := all.Record, chaos.Record{Hosts: all.Hosts, Faults: slices.Clone(all.Faults)}
	crosses := func(p chaos.Pair) bool { return site[p.From] != site[p.To] }
	within.Datagrams, across.Datagrams = split(all.Datagrams, func(d chaos.Datagrams) bool { return crosses(d.Pair) })
	within.Transfers, across.Transfers = split(all.Transfers, func(t chaos.Transfer) bool { return crosses(t.Pair) })
	within.Wire, across.Wire = split(all.Wire, func(w chaos.Wire) bool { return crosses(w.Pair) })
	for _, f := range plan.Faults {
		for _, h := range plan.Hosts {
			if f.Kind == Cut && h.Site == f.Target {
				across.Faults = append(across.Faults, chaos.Fault{Kind: chaos.Partition, Host: h.Name, At: plan.WarmUp + f.At, For: f.For})
			}
		}
	}
	verdicts := chaos.Check(&within)
	for i, v := range chaos.Check(&across) {
		verdicts[i].Checked += v.Checked
		verdicts[i].Violations = append(verdicts[i].Violations, v.Violations...)
	}
	for i := range verdicts {
		verdicts[i].Notes = nil // they would cover only the pairs within a site
	}
	if plan.count(Outcast) > 0 {
		verdicts = append(verdicts, shutOut(plan, all.Meetings))
	}
	return &Result{Verdicts: verdicts, Summary: summary}, nil
}

// setAsideUnaided takes out, and returns, the waits of Nebula clients for a first
// byte during a blackhole. Nebula sends on one path only. If that is dead and the
// tunnel was idle, nothing reaches the server, which has no flow to move.
func setAsideUnaided(plan *Plan, transfers []chaos.Transfer) traffic.Percentiles {
	nebula := map[string]bool{}
	for _, h := range plan.Hosts {
		nebula[h.Name] = !h.Laneway
	}
	var waits []time.Duration
	for i := range transfers {
		t := &transfers[i]
		if !nebula[t.To] || nebula[t.From] || len(t.Long) == 0 || t.Long[0].At != 0 {
			continue
		}
		if slices.ContainsFunc(plan.Faults, func(f Fault) bool {
			into := t.At - plan.WarmUp - f.At
			return f.Kind == Blackhole && into >= 0 && into < f.For
		}) {
			waits, t.Long = append(waits, t.Long[0].Length), t.Long[1:]
		}
	}
	return traffic.Summarise(waits)
}

func split[T any](all []T, second func(T) bool) (a, b []T) {
	for _, v := range all {
		if second(v) {
			b = append(b, v)
		} else {
			a = append(a, v)
		}
	}
	return a, b
}

// merge joins one record from each machine, all of the same run.
func merge(plan *Plan, records []*Record) (*Record, error) {
	missing := map[netip.Addr]bool{}
	for _, m := range plan.Machines {
		missing[m.Addr] = true
	}
	all := &Record{}
	for _, r := range records {
		if r.Seed != plan.Seed || !r.Start.Equal(records[0].Start) || !missing[r.Machine] {
			return nil, fmt.Errorf("the record of %v is given twice, or is of another plan or run", r.Machine)
		}
		delete(missing, r.Machine)
		all.Datagrams = append(all.Datagrams, r.Datagrams...)
		all.Transfers = append(all.Transfers, r.Transfers...)
		all.Ledger.Add(r.Ledger)
		all.Wire = append(all.Wire, r.Wire...)
		all.Remainders = append(all.Remainders, r.Remainders...)
		all.Meetings = append(all.Meetings, r.Meetings...)
		all.Costs = append(all.Costs, r.Costs...)
		for _, o := range r.Outages {
			all.Faults = append(all.Faults, chaos.Fault{Kind: chaos.Kill, Host: o.Host, At: o.At, For: o.For})
		}
	}
	for _, m := range plan.Machines {
		if missing[m.Addr] {
			return nil, fmt.Errorf("%d machines have no record, such as %v", len(missing), m.Addr)
		}
	}
	for _, h := range plan.Hosts {
		all.Hosts = append(all.Hosts, chaos.Host{Name: h.Name, Laneway: h.Laneway})
	}
	for _, m := range all.Meetings {
		if m.Stage == AtEnd && m.Took == 0 {
			all.Unreachable = append(all.Unreachable, m.Pair)
		}
	}
	return all, nil
}
