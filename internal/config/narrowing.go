package config

import (
	"net/netip"
	"slices"
	"strings"
)

// misplacedHosts are where a slip leaves the address that a server is to listen on, with the key that was meant.
var misplacedHosts = map[string]string{
	"listen":          "listen.host",
	"lighthouse.dns":  "lighthouse.dns.host",
	"lighthouse.host": "lighthouse.dns.host",
}

func isWide(text string) bool {
	return slices.Contains(wideValues, strings.ToLower(strings.TrimSpace(text)))
}

// noteNarrowing keeps a word that a file gives for one of restrictingScalars, before anything can drop it.
func (b *treeBuilder) noteNarrowing(word *node, path string) {
	if slices.Contains(restrictingScalars, path) {
		b.narrowings = append(b.narrowings, restriction{word, path, path})
	} else if key, ok := misplacedHosts[path]; ok {
		server, err := hostPort(value{node: word})
		if addr, _ := netip.ParseAddr(word.text); err == nil && !isWide(server.Host) || addr.IsValid() && !addr.IsUnspecified() {
			b.narrowings = append(b.narrowings, restriction{word, path, key})
		}
	}
}

// checkNarrowings fails for each narrow value that left its key at the widest, unless a later file overrides it.
func (f *File) checkNarrowings(r *report, written []restriction) {
	for _, w := range written {
		v, set := f.found[w.list]
		blank := w.word.isNull() || w.word.text == ""
		switch {
		case w.list == "lighthouse.dns.host" && (!f.Config.Lighthouse.ServeDNS || !f.Config.Lighthouse.AmLighthouse):
		case blank && !set && strings.HasSuffix(w.list, ".host"):
			r.warn(w.word.problem(w.under, "is empty, which means every address"))
		case !blank && !isWide(w.word.text) && (!set || isWide(v.text) && v.file <= w.word.file):
			r.fail(w.lost())
		}
	}
}
