package config

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
)

// What "fleet export" and "join" leave in a file that Nebula reads too.
const (
	// NeedsNebula19 is a value of local_range. Nebula reads that key only up to 1.8, and then quotes it as it refuses to start.
	NeedsNebula19 = "the rules that 'laneway fleet export' wrote for this gateway need Nebula 1.9 or later"
	// ReplacesKey is a map in pki. It makes the ca or cert beside it a stand-in for the host's own, while that has the CredentialDigest given.
	ReplacesKey = "x-replaces"
	// ForNebula takes the place of that digest for a value that Laneway never needs.
	ForNebula = "only for Nebula"
	// exportedRuleKey is in each exported rule, and so stays with it in whatever file a tool merges it into.
	exportedRuleKey = "x-from-export"
)

func localRange(v value) (netip.Prefix, error) {
	if v.text == NeedsNebula19 {
		return netip.Prefix{}, nil
	}
	return prefix(v)
}

// CredentialDigest identifies the text that a value of pki.ca or pki.cert stands for.
func CredentialDigest(value string) (_ string, err error) {
	text := []byte(value)
	if !IsInlinePEM(value) {
		if text, err = ReadFile(value); err != nil {
			return "", err
		}
	}
	return Digest(string(text)), nil
}

// Digest identifies some lines, such as a blocklist's entries.
func Digest(lines ...string) string {
	return fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(strings.Join(lines, "\n"))))
}

// dropNebulasBlocklist leaves to the policy the entries that a join has kept for Nebula, unless somebody has edited them.
func (b *treeBuilder) dropNebulasBlocklist(file *node) {
	pki := file.fields["pki"]
	if pki == nil {
		return
	}
	list, replaces := pki.fields["blocklist"], pki.fields[ReplacesKey]
	if list == nil || replaces == nil || replaces.fields["blocklist"] == nil {
		return
	}
	var entries []string
	for _, item := range list.items {
		entries = append(entries, item.text)
	}
	if Digest(entries...) == replaces.fields["blocklist"].text {
		list.items = nil
		slices.Sort(entries)
		b.restrictions = slices.DeleteFunc(b.restrictions, func(w restriction) bool {
			_, dropped := slices.BinarySearch(entries, w.word.text)
			return dropped && w.word.file == list.file
		})
	}
}

// dropExportedRules leaves the shared rules to the policy, if there is one. An export's would keep a port open that it has closed.
func (f *File) dropExportedRules() {
	if !f.Sets("fleet.policy") {
		return
	}
	for _, key := range []string{"firewall.inbound", "firewall.outbound"} {
		if list, ok := f.found[key]; ok {
			list.items = slices.DeleteFunc(list.items, func(rule *node) bool { return rule.fields[exportedRuleKey] != nil })
		}
	}
}

// noteCredentials is given each file in turn.
func (f *File) noteCredentials(file *node) {
	pki := file.fields["pki"]
	if name, err := filepath.Rel(f.path, file.file); err == nil && name != "." && pki != nil && (isGiven(pki.fields["ca"]) || isGiven(pki.fields["cert"])) {
		f.LastCredentials = name
	}
}

func isGiven(n *node) bool { return n != nil && !n.isNull() && !n.isZero() }

// ownCredentials has the last pki.ca and pki.cert that were no stand-ins, by name.
type ownCredentials map[string]*node

// overrule is given each file in turn. Where the host has installed another credential, that takes its stand-in's place.
func (own ownCredentials) overrule(r *report, file *node) {
	pki := file.fields["pki"]
	if pki == nil {
		return
	}
	for _, name := range []string{"ca", "cert"} {
		switch given, replaces := pki.fields[name], pki.fields[ReplacesKey]; {
		case !isGiven(given):
		case replaces == nil || replaces.fields[name] == nil:
			own[name] = given
		case own[name] != nil:
			digest, err := CredentialDigest(own[name].text)
			if replaced := replaces.fields[name].text; replaced == ForNebula || err == nil && digest != replaced {
				pki.set(name, own[name])
			} else if errors.Is(err, fs.ErrPermission) {
				r.warn(own[name].problem("pki."+name, fmt.Sprintf("%v, so the one in %s is used", err, given.file)))
			}
		}
	}
}
