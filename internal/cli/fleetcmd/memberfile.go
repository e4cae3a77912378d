package fleetcmd

import (
	"bytes"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"laneway/internal/config"
)

const policyComment = `# Written by 'laneway join'. This is the policy that the host joined under, and it pins the fleet's key.
# The daemon keeps later ones, and its renewed certificates, in its state directory.`

const replacesComment = "# Laneway goes back to the host's own certificate or CA as soon as that differs from this.\n" +
	"# It reads the blocklist above only once that does."

// exportHeader matches the comment that begins a file from "fleet export". A join puts keptHeader in its place.
var exportHeader = regexp.MustCompile(`# Policy \d+ of the fleet, from 'laneway fleet export'\..*`)

const keptHeader = "# The credentials from a 'laneway fleet export', which 'laneway join' has kept."

const (
	// exportMark has the digest of an export as it was written. Tools that rewrite YAML lose the header, and keep this.
	exportMark = "x-fleet-export"
	mergeKey   = "<<"
)

// isWholeExport is false for an export that has been edited, or merged with other settings: that file is the operator's.
func isWholeExport(text []byte) bool {
	letters := bytes.ReplaceAll(text, []byte{0}, nil) // UTF-16 has a zero in each
	var doc yaml.Node
	if !exportHeader.Match(letters) && !bytes.Contains(letters, []byte(exportMark)) || yaml.Unmarshal(text, &doc) != nil || len(doc.Content) == 0 {
		return false
	}
	top := section{doc.Content[0]}
	if mark := top.find(exportMark); top.Kind == yaml.MappingNode && !mark.IsZero() {
		return mark.Value == top.exportDigest()
	}
	return exportHeader.Match(letters) && top.find("pki").find("key").IsZero() // from 0.2.0
}

// exportDigest leaves out the section fleet, in which the operator may set keys.
func (s section) exportDigest() string {
	written := section{&yaml.Node{Kind: s.Kind, Content: s.Content}}
	written.remove(exportMark, "fleet")
	return config.Digest(canonical(written.Node))
}

func (s section) markAsExport() {
	s.set(exportMark, "", &yaml.Node{Kind: yaml.ScalarNode, Value: s.exportDigest()})
}

// canonical returns a text that is the same whatever a tool does to style, comments, merge keys and the order of keys.
func canonical(n *yaml.Node) string {
	var parts []string
	if n.Kind == yaml.MappingNode {
		for pair := range slices.Chunk(n.Content, 2) {
			if pair[0].Value != mergeKey {
				parts = append(parts, canonical(pair[0])+":"+canonical(pair[1]))
			}
		}
		slices.Sort(parts)
	} else {
		for _, item := range n.Content {
			parts = append(parts, canonical(item))
		}
	}
	return strconv.Quote(n.Value) + "(" + strings.Join(parts, ",") + ")"
}

func isExported(text []byte) bool {
	return isWholeExport(text) || bytes.Contains(text, []byte(keptHeader)) || bytes.Contains(text, []byte(config.ReplacesKey))
}

func withoutExports(d config.Draft) config.Draft {
	d.Files = maps.Clone(d.Files)
	maps.DeleteFunc(d.Files, func(_ string, text []byte) bool { return isExported(text) })
	return d
}

// section is a map in a YAML file that is being edited.
type section struct{ *yaml.Node }

// editYAML changes the text of a file that has loaded, and keeps its comments.
func editYAML(text []byte, change func(top section)) ([]byte, error) {
	var doc yaml.Node
	if err := yaml.Unmarshal(text, &doc); err != nil {
		return nil, err
	}
	if len(doc.Content) == 0 || doc.Content[0].Kind != yaml.MappingNode {
		doc = yaml.Node{Kind: yaml.DocumentNode, Content: []*yaml.Node{{Kind: yaml.MappingNode}}}
	}
	change(section{doc.Content[0]})
	var edited bytes.Buffer
	encoder := yaml.NewEncoder(&edited)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(&doc), encoder.Close())
	return edited.Bytes(), err
}

// find returns the last value of a key, which is the one that counts, or an empty node.
func (s section) find(key string) section {
	for i := len(s.Content) - 2; i >= 0; i -= 2 {
		if s.Content[i].Value == key {
			return section{s.Content[i+1]}
		}
	}
	return section{new(yaml.Node)}
}

func (s section) remove(keys ...string) {
	var kept []*yaml.Node
	for pair := range slices.Chunk(s.Content, 2) {
		if !slices.Contains(keys, pair[0].Value) {
			kept = append(kept, pair...)
		}
	}
	s.Content = kept
}

func (s section) set(key, comment string, value *yaml.Node) {
	s.remove(key)
	s.Content = append(s.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key, HeadComment: comment}, value)
}

// overrideForOldNebulas gives a key another value for Nebula up to 1.9. Its YAML library lets a later merge key win, which no other does.
func (s section) overrideForOldNebulas(key, pem string) {
	old := section{&yaml.Node{Kind: yaml.MappingNode}}
	old.set(key, "", &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.LiteralStyle, Value: pem})
	s.set(mergeKey, "# Only Nebula before 1.10 takes this, as it cannot read all of the above.", old.Node)
}

// pinPolicy sets fleet.policy, and leaves the operator's keys alone.
func (s section) pinPolicy(pem string) {
	if s.find("fleet").Kind != yaml.MappingNode {
		s.set("fleet", policyComment, &yaml.Node{Kind: yaml.MappingNode})
	}
	s.find("fleet").set("policy", "", &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.LiteralStyle, Value: pem})
}

// dropExported leaves of an export only pki, as the host may have no other credentials, and may still run Nebula. The policy takes
// the place of the rest, which would otherwise keep a port open or a lighthouse in use after the shared rules had dropped it.
func (s section) dropExported() {
	s.remove("static_host_map", "lighthouse", "listen", "relay", "firewall", "timers", "local_range", "x-ca", exportMark)
}

// keepStandIns is for an export's pki. It keeps only the credentials that have a digest, so that none hides a file which is installed later.
func (s section) keepStandIns(digests map[string]string) {
	for _, key := range []string{"ca", "cert"} {
		if digest, ok := digests[key]; ok {
			s.noteReplaced(key, digest)
		} else {
			s.remove(key)
			s.find(config.ReplacesKey).remove(key)
			s.find(mergeKey).remove(key)
		}
	}
}

// keepBlocklistForNebula is for the pki of an export that no join has edited.
func (s section) keepBlocklistForNebula() {
	var entries []string
	for _, item := range s.find("blocklist").Content {
		entries = append(entries, item.Value)
	}
	s.noteReplaced("blocklist", config.Digest(entries...))
}

func (s section) noteReplaced(key, digest string) {
	if s.find(config.ReplacesKey).Kind != yaml.MappingNode {
		s.set(config.ReplacesKey, replacesComment, &yaml.Node{Kind: yaml.MappingNode})
	}
	s.find(config.ReplacesKey).set(key, "", &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: digest})
}
