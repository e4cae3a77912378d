// Package doctor turns facts about a daemon and its machine into findings in
// plain words, each with its remedy.
package doctor

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"laneway/internal/api"
	"laneway/internal/units"
)

const (
	// expiryNotice is how long before a certificate's end the warning starts.
	// A short-lived one gets the last quarter of its life instead.
	expiryNotice = 14 * 24 * time.Hour
	// patience is how long a handshake may take before it is a problem, in seconds.
	patience = 2
	// heavyLoss is the share of a lane's packets from which loss is a problem.
	heavyLoss = 0.05
	// maxNamed bounds the peers that one finding names.
	maxNamed = 3
)

// Problems returns what is wrong now, worst first. It needs only the status,
// and its length does not grow with the number of peers.
func Problems(s *api.Status) []api.Finding {
	problems := slices.DeleteFunc(health(s), func(f api.Finding) bool { return f.Severity == api.OK })
	slices.SortStableFunc(problems, func(a, b api.Finding) int { return rank(b) - rank(a) })
	return problems
}

func rank(f api.Finding) int {
	return slices.Index([]api.Severity{api.OK, api.Warning, api.Failure}, f.Severity)
}

func health(s *api.Status) []api.Finding {
	return slices.Concat([]api.Finding{certificate(s.Host), configuration(s.Host), lighthouses(s), tables(s)}, trust(s.Host), fleet(s.Host), links(s.Host), overTCP(s), peers(s))
}

func tables(s *api.Status) api.Finding {
	const c check = "table_full"
	var full []string
	for _, o := range s.Overflows {
		if o.Full {
			full = append(full, fmt.Sprintf("The table %s is full, so %s.", o.Table, o.Effect))
		}
	}
	if len(full) == 0 {
		return c.ok("No table has been full in the last minute.")
	}
	return c.is(api.Warning, "look for a flood, a scan or a runaway peer with: laneway top", "%s", strings.Join(full, " "))
}

// check names a Finding, and makes one of each severity.
type check string

func (c check) ok(format string, args ...any) api.Finding { return c.is(api.OK, "", format, args...) }

func (c check) is(severity api.Severity, fix, format string, args ...any) api.Finding {
	return api.Finding{Check: string(c), Severity: severity, Message: fmt.Sprintf(format, args...), Fix: fix}
}

func certificate(h api.Host) api.Finding {
	const c check = "certificate"
	from, until := h.Certificate.NotBefore, h.Certificate.NotAfter
	notice := min(expiryNotice, until.Sub(from)/4)
	renew := "renew it with 'laneway cert renew' where the CA's key is, install it as pki.cert, then run: laneway reload"
	if h.AuthoritiesEnd.Sub(h.Time) < notice { // no certificate can outlast its CA
		renew = "its CA ends too, so make a new one with 'laneway cert ca' and add it to pki.ca on every host; then " + renew
	} else if !h.IssuerEnd.IsZero() && h.IssuerEnd.Sub(h.Time) < notice {
		renew = "its CA ends too, so make a new one with 'laneway cert ca', unless every host's pki.ca already has its successor; then " + renew
	}
	if h.Fleet != nil {
		renew = "run 'laneway fleet status' at the fleet's authority, to see why that does not renew it"
	}
	switch left := until.Sub(h.Time); {
	case left < 0:
		return c.is(api.Failure, renew, "This host's certificate expired %s ago, so peers refuse it.", units.Span(-left))
	case h.Time.Before(from):
		return c.is(api.Failure, fixClock, "This host's certificate starts in %s, so the clock here or on the CA's machine is wrong.",
			units.Span(from.Sub(h.Time)))
	case left < notice:
		return c.is(api.Warning, renew, "This host's certificate expires in %s.", units.Span(left))
	default:
		return c.ok("The certificate is valid for another %s.", units.Span(left))
	}
}

func trust(h api.Host) []api.Finding {
	if h.Distrusted == "" {
		return nil
	}
	return []api.Finding{check("distrusted").is(api.Warning, "install a current pki.cert and pki.ca, then run: laneway reload", "pki.cert: %s.", h.Distrusted)}
}

func configuration(h api.Host) api.Finding {
	const c check = "config"
	// One finding tells them all, since a check is one series of the metrics.
	var says, fixes []string
	if h.ReloadError != "" {
		says = append(says, "The last reload was refused, and a restart may fail too: "+oneLine(h.ReloadError))
		fixes = append(fixes, "correct it, then run: laneway reload")
	}
	if len(h.NotInForce) > 0 {
		says = append(says, "Part of the configuration is not in force: "+oneLine(strings.Join(h.NotInForce, "; ")))
		fixes = append(fixes, "remove the cause, then run: laneway reload")
	}
	if len(h.NeedRestart) > 0 {
		says = append(says, fmt.Sprintf("Changes to %s wait for a restart.", strings.Join(h.NeedRestart, ", ")))
		fixes = append(fixes, "systemctl restart laneway")
	}
	if len(says) == 0 {
		return c.ok("The configuration that was last read is in force.")
	}
	return c.is(api.Warning, strings.Join(fixes, "; then "), "%s", strings.Join(says, ". "))
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

func lighthouses(s *api.Status) api.Finding {
	const c check = "lighthouse"
	all := s.Host.Lighthouses
	var missing []netip.Addr
	connected := 0
	for _, l := range all {
		if l.Connected {
			connected++
		} else if !l.Uncalled {
			missing = append(missing, l.Addr)
		}
	}
	switch {
	case len(all) == 0 && s.Host.AmLighthouse:
		return c.ok("This host is a lighthouse.")
	case len(all) == 0:
		return c.ok("No lighthouse is configured, so this host can only call those in static_host_map.")
	case connected == len(all):
		return c.ok("Connected to %d of %s.", connected, units.Count(len(all), "lighthouse"))
	case len(missing) == 0:
		return c.ok("Connected to %d of %s. As lighthouse.interval is 0, one is called only to find a peer.", connected, units.Count(len(all), "lighthouse"))
	}
	var attempt api.Pending
	cause := ""
	if i := slices.IndexFunc(s.Pending, func(p api.Pending) bool { return p.Addr == missing[0] }); i >= 0 {
		attempt, cause = s.Pending[i], " "+sentence(Unanswered(s.Host.NAT, s.Pending[i]))
	}
	if s.Host.UptimeSeconds < patience && !attempt.Failed {
		return c.ok("Still connecting to the lighthouses.")
	}
	fix := fmt.Sprintf("check its static_host_map entry, its UDP port and its log, then run: laneway ping %s", missing[0])
	if attempt.Forbidden != "" {
		fix = fixForbidden(attempt.Remotes[0])
	}
	if f := s.Host.Fleet; f != nil && f.LighthousesOnly {
		cause += " A lighthouse that runs may refuse this host until its own policy is confirmed."
	}
	who := some(missing, netip.Addr.String)
	if len(missing) == len(all) {
		return c.is(api.Failure, fix, "No lighthouse answers (%s). Existing tunnels go on, but new peers cannot be found.%s", who, cause)
	}
	return c.is(api.Warning, fix, "Only %d of %d lighthouses answer. Missing: %s.%s", connected, len(all), who, cause)
}

// Unanswered says what has come of a handshake so far.
func Unanswered(own api.NAT, p api.Pending) string {
	switch {
	case p.Forbidden != "":
		return fmt.Sprintf("this host sends nothing to %s at %s, because %s", p.Addr, p.Remotes[0], p.Forbidden)
	case p.LastError != "":
		return fmt.Sprintf("the reply from %s was refused: %s", p.Addr, p.LastError)
	case len(p.Remotes) > 0:
		why, _ := whyUnanswered(own, p)
		return why
	case len(p.Relays) > 0:
		return fmt.Sprintf("%s does not answer through the relay %s", p.Addr, some(p.Relays, netip.Addr.String))
	}
	return fmt.Sprintf("neither static_host_map nor a lighthouse has an address for %s", p.Addr)
}

func sentence(clause string) string { return strings.ToUpper(clause[:1]) + clause[1:] + "." }

// aims says what handshakes are for. One with a peer is to replace a tunnel, which may well work.
func aims(pending []api.Pending, peers []api.Peer) string {
	connected := map[netip.Addr]bool{}
	for _, p := range peers {
		for _, addr := range p.Addrs {
			connected[addr] = true
		}
	}
	var first, renewals []netip.Addr
	for _, p := range pending {
		if connected[p.Addr] {
			renewals = append(renewals, p.Addr)
		} else {
			first = append(first, p.Addr)
		}
	}
	var clauses []string
	if len(first) > 0 {
		clauses = append(clauses, "make a tunnel to "+some(first, netip.Addr.String))
	}
	if len(renewals) > 0 {
		clauses = append(clauses, "renew the tunnel to "+some(renewals, netip.Addr.String))
	}
	return strings.Join(clauses, ", or ")
}

func peers(s *api.Status) []api.Finding {
	var found []api.Finding
	// A lighthouse has a finding of its own.
	stuck := slices.DeleteFunc(slices.Clone(s.Pending), func(p api.Pending) bool {
		return !p.Failed && p.AgeSeconds < patience || slices.ContainsFunc(s.Host.Lighthouses, func(l api.Lighthouse) bool { return l.Addr == p.Addr })
	})
	if len(stuck) > 0 {
		fix := "run 'laneway doctor' on that host and read its log, then try: laneway ping " + stuck[0].Addr.String()
		if stuck[0].Forbidden != "" {
			fix = fixForbidden(stuck[0].Remotes[0])
		} else if _, known := whyUnanswered(s.Host.NAT, stuck[0]); known != "" && stuck[0].LastError == "" {
			fix = known
		}
		found = append(found, check("handshake").is(api.Warning, fix, "Cannot %s. %s", aims(stuck, s.Peers), sentence(Unanswered(s.Host.NAT, stuck[0]))))
	}

	troubled := map[string][]api.Peer{}
	for _, p := range s.Peers {
		if trouble := Trouble(s.Host, p); trouble != "" {
			troubled[trouble] = append(troubled[trouble], p)
		}
	}
	for _, trouble := range troubles {
		if hit := troubled[string(trouble.check)]; len(hit) > 0 {
			// The address, because a name is not safe to paste into a shell.
			found = append(found, trouble.check.is(api.Warning, "look closer with: laneway status "+hit[0].Addrs[0].String(),
				trouble.format, some(hit, func(p api.Peer) string { return withReason(p, trouble.check) })))
		}
	}
	if len(found) == 0 {
		return []api.Finding{check("peers").ok("No trouble with %s.", units.Count(len(s.Peers), "peer"))}
	}
	return found
}

func withReason(p api.Peer, c check) string {
	switch c {
	case peerDropped:
		return fmt.Sprintf("%s (%s)", p.Name, p.Dropping)
	case peerDuplicate:
		remotes := some(p.Duplicate.Remotes, func(remote string) string { return remote })
		return fmt.Sprintf("%s (from %s, last %s ago)", p.Name, remotes, units.Seconds(p.Duplicate.AgoSeconds))
	case laneLoss:
		if age, light := lightLossAge(p); light {
			return fmt.Sprintf("%s (between %s and %s ago)", p.Name, units.Seconds(age.From), units.Seconds(age.To))
		}
	case peerForbidden:
		return fmt.Sprintf("%s at %s (%s)", p.Name, p.Base.Remote, p.Forbidden)
	}
	return p.Name
}

// lightLossAge says when heavy loss was measured, if the traffic is too light to tell whether it goes on.
func lightLossAge(p api.Peer) (_ api.Age, light bool) {
	if p.TxLossLight && p.TxLoss >= heavyLoss {
		return p.TxLossAge, true
	}
	return p.RxLossAge, p.RxLossLight && p.RxLoss >= heavyLoss
}

const (
	laneLoss      check = "lane_loss"
	peerDropped   check = "peer_dropped"
	peerDuplicate check = "peer_duplicate"

	duplicateFormat = "Several machines seem to use one overlay address, as clones of one image do. They take turns at the tunnel of %s."
)

// troubles are what can be wrong with a peer. It is listed under the first that applies, since that explains the rest.
var troubles = []struct {
	check  check
	format string
	has    func(api.Host, api.Peer) bool
}{
	{peerForbidden, "This host sends nothing to %s.", func(_ api.Host, p api.Peer) bool { return p.Forbidden != "" }},
	{peerDuplicate, duplicateFormat, func(_ api.Host, p api.Peer) bool { return p.Duplicate != nil }},
	{"peer_silent", "No answer lately from %s: the host is down, or every path to it is.", func(_ api.Host, p api.Peer) bool { return p.Silent }},
	{peerDropped, "This host drops all the data that comes from %s.", func(_ api.Host, p api.Peer) bool { return p.Dropping != "" }},
	{"lane_down", "Lanes are down to %s. Their flows use the others while new ports are tried.", func(_ api.Host, p api.Peer) bool {
		return slices.ContainsFunc(p.Lanes, func(l api.Lane) bool { return l.State == api.LaneDown })
	}},
	{laneLoss, "A path has lost 5%% or more of the packets to or from %s.", func(h api.Host, p api.Peer) bool {
		loses := func(l api.Lane) bool { return max(l.Loss, l.RxLoss) > 0 }
		if max(p.TxLoss, p.RxLoss) == 0 && !loses(p.Base) && !slices.ContainsFunc(p.Lanes, loses) { // as for most of a hub's thousands
			return false
		}
		out, in := sending(h, p), receiving(h, p)
		return max(out.pathLoss(), out.lastingLoss(), in.pathLoss(), in.lastingLoss()) >= heavyLoss
	}},
	{"path_mtu", "The path to %s is narrower than tun.mtu.", func(_ api.Host, p api.Peer) bool { return p.PathMTU > 0 }},
}

// Trouble returns the check under which Problems lists a peer, or "".
func Trouble(h api.Host, p api.Peer) string {
	for _, trouble := range troubles {
		if trouble.has(h, p) {
			return string(trouble.check)
		}
	}
	return ""
}

// some names the first few items and counts the rest.
func some[T any](items []T, name func(T) string) string {
	var names []string
	for _, item := range items[:min(len(items), maxNamed)] {
		names = append(names, name(item))
	}
	if more := len(items) - len(names); more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), more)
	}
	return strings.Join(names, ", ")
}
