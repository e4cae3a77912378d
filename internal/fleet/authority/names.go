package authority

import (
	"cmp"
	"maps"
	"net/http"
	"net/netip"
	"path"
	"slices"
	"strings"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// chooseName returns the name that a new host has asked for, or else the token's, or else its hostname.
// Machines made from one image share a hostname, so that takes a piece of the key if it must.
func chooseName(tx *store.Tx, rules *policy.Rules, token *store.Token, j *protocol.Join, hostID string) (string, error) {
	name := j.Name
	if pki.CheckName(token.Name) == nil { // so it is no pattern
		name = cmp.Or(name, token.Name)
	}
	if name != "" {
		return name, checkName(tx, rules, token, name, hostID)
	}
	err := checkName(tx, rules, token, j.Hostname, hostID)
	if unique := j.Hostname + "-" + hostID[len(hostID)-8:]; protocol.IsFinal(err) && checkName(tx, rules, token, unique, hostID) == nil {
		return unique, nil
	}
	return j.Hostname, err
}

// checkName refuses a name that is in use. Firewall rules can admit a host by its name, so one that
// the shared rules mention, or that a revoked host had, needs a token made for that very name. A pattern only limits a token.
func checkName(tx *store.Tx, rules *policy.Rules, token *store.Token, name, hostID string) error {
	if err := pki.CheckName(name); err != nil {
		return protocol.Refuse(http.StatusBadRequest, "%v", err)
	}
	if _, err := netip.ParseAddr(name); err == nil { // which commands would take for another host
		return protocol.Refuse(http.StatusBadRequest, "%q cannot be a host's name, as it is an address", name)
	}
	if err := checkFits(token, name); err != nil {
		return forbid("%v: pass --name", err)
	}
	holders, err := tx.HostsNamed(name)
	if err != nil {
		return err
	}
	holders = slices.DeleteFunc(holders, func(h *store.Host) bool { return h.ID == hostID || h.Left })
	if i := slices.IndexFunc(holders, func(h *store.Host) bool { return !h.ShutOut() || h.Ephemeral() }); i >= 0 {
		return protocol.Refuse(http.StatusConflict, "the name %s is taken, by the host at %s", name, holders[i].Current.Addrs[0])
	}
	if token.Name == name {
		return nil
	}
	if len(holders) > 0 || mentions(rules, name) || givesRole(rules, name) {
		return forbid("the name %s is in the shared rules, or was a revoked host's: it needs a token made with --name %[1]s", name)
	}
	return checkDistinctInDNS(tx, name)
}

// checkDistinctInDNS refuses a name that differs from a host's only by a suffix, as a lighthouse may answer for both with the one.
func checkDistinctInDNS(tx *store.Tx, name string) error {
	label, _, _ := strings.Cut(name, ".")
	others, err := tx.HostsNamedFrom(label)
	extends := func(long, short string) bool {
		return strings.HasPrefix(strings.ToLower(long), strings.ToLower(short)+".")
	}
	for _, h := range others {
		if other := h.Current.Name; extends(name, other) || extends(other, name) {
			return forbid("the name %s could pass for %q in DNS: it needs a token made with --name %[1]s", name, other)
		}
	}
	return err
}

// checkFits fails if a token is for other names.
func checkFits(token *store.Token, name string) error {
	fits, _ := path.Match(token.Name, name) // the pattern was checked as the token was made
	if token.Name != "" && !fits {
		return forbid("token %s is for hosts named %s, and not for %s", token.ID(), token.Name, name)
	}
	return nil
}

func mentions(rules *policy.Rules, name string) bool {
	return slices.ContainsFunc(rules.Firewall, func(g policy.GroupRules) bool {
		return slices.ContainsFunc(slices.Concat(g.Inbound, g.Outbound), func(r policy.Rule) bool { return strings.EqualFold(r.Host, name) })
	})
}

// givesRole reports whether the rules would make a lighthouse or a relay of a host with the name, once they are published again.
func givesRole(rules *policy.Rules, name string) bool {
	if !strings.Contains(strings.ToLower(rules.Text), strings.ToLower(name)) { // which spares most joins the parsing
		return false
	}
	written, err := config.ParseSharedRules("", []byte(rules.Text))
	return err != nil || slices.ContainsFunc(slices.AppendSeq(written.Relays, maps.Keys(written.Lighthouses)), func(other string) bool {
		return strings.EqualFold(other, name)
	})
}
