package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/units"
)

const (
	// caNotice is how long before its end a CA is a problem, unless that is over a quarter of its life.
	caNotice = 60 * 24 * time.Hour
	// expiryNotice is the same for a certificate that is not renewed by itself.
	expiryNotice = 14 * 24 * time.Hour
)

// The severities of "laneway status".
const (
	warning = "warning"
	failure = "failure"
)

type problems []protocol.Problem

func (p *problems) add(check, severity, fix, format string, args ...any) {
	*p = append(*p, protocol.Problem{Check: check, Severity: severity, Message: fmt.Sprintf(format, args...), Fix: fix})
}

func (c *census) anyAuthority(phase store.Phase) bool {
	return slices.ContainsFunc(c.authorities, func(a *store.Authority) bool { return a.Phase == phase })
}

func (c *census) fleetProblems(ca cert.Certificate) []protocol.Problem {
	found := problems{}
	switch {
	case c.anyAuthority(store.Signing):
		if len(c.absent) > 0 {
			found.add("ledger", failure, adviceOn(c.absent), "Joins, renewals and changes wait until a lighthouse can store them.")
		}
	case c.anyAuthority(store.CatchingUp):
		found.add("authority", failure, c.answers.Advice(),
			"The authority signs nothing until a lighthouse has confirmed that its database is the newest.")
	default:
		found.add("authority", failure, "start 'laneway fleet serve', or see its log",
			"No authority is running, or it cannot write to its database. Tunnels go on, but joins, renewals and changes wait, and no host can report.")
	}
	if left := ca.NotAfter().Sub(c.now); stageOf(c.trust) != Settled {
		found.add("ca", warning, "laneway fleet rotate-ca", "A change of CA has not been finished.")
	} else if c.trust.In(store.CASigning).KeyIsLost() {
		found.add("ca", failure, "laneway fleet rotate-ca", "The CA's key was lost in a restore, so no host can join or renew.")
	} else if left < min(caNotice, keyring.Lifetime(ca)/4) {
		found.add("ca", severityOf(left), "laneway fleet rotate-ca", "The CA %s, and no certificate outlasts it.", expiry(left))
	}
	if len(c.rules.Lighthouses) == 0 {
		found.add("lighthouse", warning, "add one with 'laneway fleet policy'", "The rules name no lighthouse, so no new host can join.")
	} else if len(c.keepers) == 0 {
		found.add("lighthouse", warning, "run 'laneway join' on each lighthouse",
			"No lighthouse follows the fleet. None can pass policy on, or bring a restored database up to date.")
	}
	return found
}

// hostProblems returns those that the host cannot report itself.
func (c *census) hostProblems(h HostStatus, row *store.Host) (found problems) {
	switch {
	case !h.Joined && h.Online:
		found.add("not_joined", warning, "run 'laneway join' there again", "It follows the fleet, but its join is not on record, so its certificate is not renewed.")
	case !h.Joined:
		found.add("not_covered", warning, "run 'laneway join' there, or give it the file from 'laneway fleet export'", "It has not joined, so no revocation or rule reaches it.")
	case h.Online, !c.anyAuthority(store.Signing):
	case row.MayNotFollow(c.reports[row.ID]):
		found.add("not_covered", warning, "start or reload Laneway there, or if it runs Nebula, give it the file from 'laneway fleet export'",
			"It is not connected, and may be running without the fleet, so that no revocation or rule reaches it.")
	case h.LastSeen.IsZero():
		found.add("offline", warning, "start its daemon, and check that it can reach the authority by TCP", "It has joined, but has not reported since.")
	case !h.Ephemeral:
		found.add("offline", warning, "start it, or check that it can reach the authority by TCP", "It was last heard from %s ago.", units.Span(time.Since(h.LastSeen)))
	}
	if !h.Joined && !h.Online && c.rules.IsCapped(h.Groups) {
		found.add("not_capped", warning, "run Laneway there and join it, or limit it at the router", "A cap in trunks is for its group, but a Nebula cannot obey one, and nor can a host that has not joined.")
	}
	if left := h.Expires.Sub(c.now); (!h.Joined && !h.Online || row.MayNotFollow(c.reports[row.ID])) && left < expiryNotice {
		found.add("certificate", severityOf(left), "laneway fleet export "+h.Address.String(), "Its certificate %s.", expiry(left))
	} else if h.Joined && !h.Online && !h.Ephemeral && !row.IsLast(h.Expires) && left < min(expiryNotice, row.Membership.Lifetime/4) {
		found.add("certificate", severityOf(left), "let it reach the authority, which then renews it", "Its certificate %s.", expiry(left))
	}
	holders := c.holders[h.Address]
	if i := slices.IndexFunc(holders, func(other *store.Host) bool { return other.Current.Name != h.Name }); i >= 0 && len(holders) > 1 {
		found.add("address", failure, "revoke one of them, and join that machine again", "%s has the same address.", holders[i].Current.Name)
	}
	return found
}

// skippedSections tells of a host whose program is older than part of the shared rules.
func (c *census) skippedSections(h *store.Host, r *store.Report) (found problems) {
	if r.Nebula { // which no upgrade would help
		return nil
	}
	for _, section := range c.rules.Skipped(h.Current.Groups, r.Sections) {
		found.add("not_applied", warning, "upgrade Laneway there", "Its version does not apply %q of the shared rules.", section)
	}
	if len(c.rules.Trunks) > 0 && slices.ContainsFunc(h.Current.Addrs, c.rules.IsLighthouse) && !slices.Contains(r.Sections, policy.SectionTrunks) {
		found.add("not_applied", warning, "upgrade Laneway there", "Its version cannot deal the caps in trunks. If no lighthouse can, each host keeps to an equal share.")
	}
	return found
}

// deniedGroup tells of a certificate that may be cutting a host off, as nothing sends it another.
func (c *census) deniedGroup(h *store.Host) (found problems) {
	for _, issued := range h.Issued {
		if i := slices.IndexFunc(issued.Groups, h.Denies); i >= 0 && h.Membership == nil && !issued.Blocked && c.now.Before(issued.NotAfter) {
			found.add("groups", warning, "set its groups with 'laneway fleet groups', and give it the file from 'laneway fleet export'",
				"One of its certificates has the group %q, which the fleet has not given it, and is blocked.", issued.Groups[i])
			break
		}
	}
	return found
}

// inferredRevocation tells of a host that is revoked though nobody has named it, or the certificate that it has.
func inferredRevocation(h *store.Host) (found problems) {
	listed := slices.DeleteFunc(slices.Clone(h.Issued), func(i store.Issued) bool { return !i.Listed })
	if h.Expelled.IsZero() && len(listed) > 0 && !slices.ContainsFunc(listed, func(i store.Issued) bool { return i.Fingerprint == h.Current.Fingerprint }) {
		found.add("revoked", warning, "confirm that with 'laneway fleet revoke', or sign it a new key with 'laneway cert sign'",
			"It is taken for revoked, since blocklist.yml has another certificate of its key that grants no more.")
	}
	return found
}

func severityOf(left time.Duration) string {
	if left < 0 {
		return failure
	}
	return warning
}

func expiry(left time.Duration) string {
	if left < 0 {
		return "expired " + units.Span(-left) + " ago"
	}
	return "expires in " + units.Span(left)
}
