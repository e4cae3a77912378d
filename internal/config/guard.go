package config

import (
	"cmp"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Most keys fail safe: a firewall rule that is lost admits nobody. The keys here restrict, and admit
// more when they are lost. So a mistake in one is an error, even where Nebula would start.
var (
	// restrictingLists hold entries, each of which must take effect.
	restrictingLists = []string{
		"pki.blocklist", "pki.blacklist",
		"lighthouse.remote_allow_list", "lighthouse.remote_allow_ranges", "lighthouse.local_allow_list",
	}
	// restrictingScalars default to their widest value, which is one of wideValues.
	restrictingScalars = []string{"listen.host", "lighthouse.dns.host", "listen.send_recv_error", "listen.accept_recv_error"}
	wideValues         = []string{"", "0.0.0.0", "::", "[::]", "always", "true"}

	// refusing matches the names that people guess for a list of what to keep out.
	refusing = regexp.MustCompile(`(?i)(block|black|ban).?list|^(block|deny|denied|revo[ck])|(blocked|deny)$`)
	allowing = regexp.MustCompile(`(?i)(allow|white).?(list|range)`)
	longHex  = regexp.MustCompile(`^[[:xdigit:]]{32,}$`)
)

const admitsMore = "Ignoring it would admit more than was meant"

// restricts reports whether key is a restricting one, or lies within one.
func restricts(key string) bool {
	return slices.Contains(restrictingScalars, key) ||
		slices.ContainsFunc(restrictingLists, func(list string) bool { return key == list || strings.HasPrefix(key, list+".") })
}

// restriction is a word that a file gives for a restricting key, wherever it stands.
type restriction struct {
	word  *node
	under string // the dotted path that the file has it at
	list  string // the key that seems to be meant
}

// meantList returns the restricting list that a name stands for or resembles, or "".
func meantList(name string) string {
	names := make([]string, len(restrictingLists))
	for i, key := range restrictingLists {
		_, names[i] = splitKey(key)
	}
	_, name = splitKey(name)
	switch near := nearest(name, names); {
	case near != "":
		return restrictingLists[slices.Index(names, near)]
	case refusing.MatchString(name):
		return "pki.blocklist"
	case allowing.MatchString(name):
		return "lighthouse.remote_allow_list"
	}
	return ""
}

// noteRestrictions walks a document as it was written, before a repeated key or a merge can drop a
// part of it. The document must have passed build, which bounds its aliases.
func (b *treeBuilder) noteRestrictions(y *yaml.Node, path, list string) {
	switch y.Kind {
	case yaml.AliasNode:
		b.noteRestrictions(y.Alias, path, list)
	case yaml.SequenceNode:
		for _, item := range y.Content {
			b.noteRestrictions(item, path, list)
		}
	case yaml.MappingNode:
		for pair := range slices.Chunk(y.Content, 2) {
			switch name := pair[0].Value; {
			case list != "":
				b.noteRestrictions(pair[0], path, list)
				b.noteRestrictions(pair[1], path, list)
			case !strings.HasPrefix(name, "x-"):
				if pair[1].ShortTag() == "!!null" && strings.ContainsAny(name, ":= ") { // {host:10.0.0.1} is a key with no value
					b.refuseFlattened(&node{file: b.file, line: pair[0].Line, text: name}, path)
				}
				b.noteRestrictions(pair[1], joinKey(path, name), meantList(name))
			}
		}
	default:
		word := &node{kind: yaml.ScalarNode, file: b.file, line: y.Line, text: y.Value, tag: y.ShortTag()}
		if (path == "pki" || strings.HasPrefix(path, "pki.")) && longHex.MatchString(word.text) {
			list = cmp.Or(list, "pki.blocklist")
		}
		_, isBoolean := value{node: word}.asBoolean()
		if list != "" && !isBoolean && word.text != "" && !word.isNull() && word.tag != "!!merge" {
			b.restrictions = append(b.restrictions, restriction{word, path, list})
		}
		if list == "" {
			b.noteNarrowing(word, path)
			b.refuseSwallowed(y, path)
			b.refuseFlattened(word, path)
		}
	}
}

// checkRestrictions fails for each place whose entries did not end up in their list. That one test
// covers a key that is misspelt, misplaced, repeated, overridden, or in a second YAML document.
func (f *File) checkRestrictions(r *report, written []restriction) {
	inForce := map[[2]string]bool{}
	for _, list := range restrictingLists {
		if v, ok := f.found[list]; ok {
			v.eachWord(func(word string) { inForce[[2]string{list, word}] = true })
		}
	}
	failed := map[string]bool{}
	for _, w := range written {
		if !inForce[[2]string{w.list, w.word.text}] && !failed[w.under] {
			failed[w.under] = true
			r.fail(w.lost())
		}
	}
}

func (w restriction) lost() Problem {
	return w.word.problem(w.under, quote(w.word.text)+" looks meant for "+w.list+
		", but does not reach it: the key is misspelt, misplaced or given twice. "+admitsMore)
}

var (
	keyLine    = regexp.MustCompile(`^\s*([\w.]+):(\s|$)`)
	keyAndRest = regexp.MustCompile(`^(\w+)[\s\p{Zs}]*[:=]?[\s\p{Zs}]*([^\s\p{Zs},]*)`)
	wordStart  = regexp.MustCompile(`(?:^|[\s\p{Zs},])(\w)`)
	listEntry  = regexp.MustCompile(`^(|.*?\s)-\s+["']?[[:xdigit:]]{64}`)
)

// refuseFlattened fails if a restricting key and its value have become part of one string in their
// section, as they do when the colon or the plain space after it is missing.
func (b *treeBuilder) refuseFlattened(word *node, section string) {
	if !known().sections[section] {
		return
	}
	for _, at := range wordStart.FindAllStringSubmatchIndex(word.text, -1) {
		m := keyAndRest.FindStringSubmatch(word.text[at[2]:])
		if key := joinKey(section, m[1]); restricts(key) && !isWide(strings.Trim(m[2], `"'`)) {
			b.fail(word.problem(section, quote(word.text)+" looks meant for "+key+", but the key needs a colon and a plain space. "+admitsMore))
			return
		}
	}
}

// refuseSwallowed fails if a value under pki has taken in the lines of a restricting list, as
// inline PEM does with all that is indented like it.
func (b *treeBuilder) refuseSwallowed(y *yaml.Node, path string) {
	if !strings.HasPrefix(path, "pki.") {
		return
	}
	for i, line := range strings.Split(y.Value, "\n") {
		line, _, _ = strings.Cut(line, "#")
		var name string
		if m := keyLine.FindStringSubmatch(line); m != nil {
			name = m[1]
		}
		p := Problem{File: b.file, Line: y.Line, Key: path}
		if y.Style&yaml.LiteralStyle != 0 {
			p.Line += 1 + i
		}
		list := meantList(name)
		if m := listEntry.FindStringSubmatch(line); m != nil {
			// Where lines are kept apart, other words before the dash make a label, as in "Prod CA - FINGERPRINT".
			folded := y.Style&(yaml.LiteralStyle|yaml.DoubleQuotedStyle|yaml.SingleQuotedStyle) == 0
			if lead := strings.Fields(m[1]); folded || len(lead) == 0 || len(lead) == 1 && meantList(lead[0]) != "" {
				list = "pki.blocklist"
			}
		}
		if list != "" {
			p.Cause = "its value has taken in a line that looks meant for " + list + ": check that line's place and indentation. " + admitsMore
			b.fail(p)
			return
		}
		if known().keys["pki."+name] {
			p.Cause = "its value has taken in the key " + name + ", which is ignored: indent that less"
			b.warn(p)
		}
	}
}

func (n *node) eachWord(visit func(string)) {
	visit(n.text)
	for _, item := range n.items {
		item.eachWord(visit)
	}
	for name, child := range n.fields {
		visit(name)
		child.eachWord(visit)
	}
}

// strayRestriction reports whether an unknown key is a piece of a restriction that has lost its
// place, as by a slip of indentation. meant is the key that it resembles, if any.
func strayRestriction(v value, section, name, meant string) bool {
	_, notNetwork := netip.ParsePrefix(name)
	switch {
	case v.isNull():
		return false
	case notNetwork == nil, section == "lighthouse" && name == "interfaces":
		return true // an allow list's entry
	case section == "firewall" && slices.Contains(ruleFields, name):
		return true
	}
	return narrows(v.node, meant)
}

// narrows reports whether n, had it stood at key, would have narrowed one of restrictingScalars.
func narrows(n *node, key string) bool {
	if slices.Contains(restrictingScalars, key) {
		return !isWide(n.text)
	}
	return key != "" && slices.ContainsFunc(n.names, func(name string) bool { return narrows(n.fields[name], joinKey(key, name)) })
}
