package drill

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"laneway/internal/lab/chaos"
)

// revokes reports whether a site has an Outcast.
func (o Options) revokes(site string) bool {
	return slices.ContainsFunc(o.Faults, func(f Fault) bool { return f.Kind == Revoke && f.Target == site })
}

// outcast returns the index of a site's Outcast, or -1.
func (p *Plan) outcast(site string) int {
	return slices.IndexFunc(p.Hosts, func(h Host) bool { return h.Role == Outcast && h.Site == site })
}

// revoke blocklists a site's outcast on every other host. Once the fault's time is up, the outcast calls until the load ends.
func (r *run) revoke(ctx context.Context, f Fault) error {
	outcast := &r.plan.Hosts[r.plan.outcast(f.Target)]
	return r.eachHost(func(h *host) error {
		if h.Host != outcast {
			return r.block(h, outcast.Fingerprint)
		}
		if !r.until(ctx, r.plan.WarmUp+f.At+f.For) {
			return nil
		}
		return r.meet(ctx, h, WhenRevoked, r.plan.WarmUp+r.plan.Load)
	})
}

// block adds to a host's blocklist. A daemon that is down reads it as it starts.
func (r *run) block(h *host, fingerprint string) error {
	h.changing.Lock()
	defer h.changing.Unlock()
	h.blocklist = append(h.blocklist, fingerprint)
	if err := r.configure(h); err != nil || !h.process.Running() {
		return err
	}
	return h.process.Signal(syscall.SIGHUP)
}

// shutOut judges the Laneway hosts that an outcast called. Only one that had answered it before counts as tested.
func shutOut(plan *Plan, meetings []Meeting) chaos.Verdict {
	v := chaos.Verdict{Promise: "A revoked host gets no answer", Unit: "pairs"}
	for _, m := range meetings {
		if m.Stage != WhenRevoked || !slices.ContainsFunc(plan.Hosts, func(h Host) bool { return h.Name == m.To && h.Laneway }) {
			continue
		}
		if slices.ContainsFunc(meetings, func(first Meeting) bool { return first.Pair == m.Pair && first.Stage == AtStart && first.Took > 0 }) {
			v.Checked++
		}
		if m.Took > 0 {
			v.Violations = append(v.Violations, fmt.Sprintf("%v: answered after %v", m.Pair, m.Took))
		}
	}
	return v
}
