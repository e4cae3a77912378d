package docs

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	update = flag.Bool("update", false, "write the README's known issues from the status lines in journal/bugs")

	statusLine = regexp.MustCompile(`(?m)^> \*\*Open: (.*?)\.\*\* (.*)$`)
	knownBug   = regexp.MustCompile(`knownbug\.\w+\(\w+, "([\w.-]+)"`)
)

const generatedFrom = "<!-- The rest is written by: go test ./docs -update -->\n"

// kind is what a status line may name. Only its gist is visible until the reader unfolds it.
type kind struct{ name, gist string }

// kinds has the worst first.
var kinds = []kind{
	{"someone is let in", "a revocation can miss Nebulas, old hosts and own blocklists, and a disk's snapshot can give an address twice"},
	{"packets are reordered or lost", "at renewals with a Nebula, beside full queues, and on hosts that are short of CPU"},
	{"traffic stays down", "after some restores of a fleet, behind NATs with dead paths, and with Nebulas on narrow or one-way links"},
	{"flows take over 3 s to resume", "with a Nebula, with most paths dead or lossy, and at an overloaded hub"},
	{"the wrong path or link is used", "a backup, or a longer path"},
	{"status misleads", "on idle hosts, loss and Nebulas"},
}

type openBug struct{ name, kind, summary string }

// openBugs returns those with a status line, by name.
func openBugs(t *testing.T) (bugs []openBug) {
	t.Helper()
	pages := read(t, ".md")
	for _, file := range slices.Sorted(maps.Keys(pages)) {
		m := statusLine.FindStringSubmatch(pages[file])
		if m == nil || path.Dir(file) != "journal/bugs" {
			continue
		}
		if !slices.ContainsFunc(kinds, func(k kind) bool { return k.name == m[1] }) {
			t.Errorf("%s is of the kind %q, which known_issues_test.go does not list", file, m[1])
		}
		bugs = append(bugs, openBug{strings.TrimSuffix(path.Base(file), ".md"), m[1], m[2]})
	}
	return bugs
}

func knownIssues(bugs []openBug) string {
	var page strings.Builder
	for _, k := range kinds {
		var items []string
		for _, b := range bugs {
			if b.kind == k.name {
				items = append(items, fmt.Sprintf("- %s [More](journal/bugs/%s.md)\n", b.summary, b.name))
			}
		}
		if len(items) > 0 {
			title := strings.ToUpper(k.name[:1]) + k.name[1:]
			fmt.Fprintf(&page, "\n<details><summary><b>%s</b> (%d): %s</summary>\n\n%s\n</details>\n", title, len(items), k.gist, strings.Join(items, ""))
		}
	}
	return page.String()
}

func TestKnownIssuesFollowTheStatusLines(t *testing.T) {
	head, got, found := strings.Cut(read(t, "README.md")["README.md"], generatedFrom)
	want := knownIssues(openBugs(t))
	switch {
	case !found:
		t.Fatalf("README.md lacks the line %s", generatedFrom)
	case *update:
		if err := os.WriteFile("../README.md", []byte(head+generatedFrom+want), 0o644); err != nil {
			t.Fatal(err)
		}
	case got != want:
		t.Error("the README's known issues differ from the status lines in journal/bugs. Run: go test ./docs -update")
	}
}

func TestKnownIssuesAndExpectedFailuresMatch(t *testing.T) {
	tested := map[string]bool{}
	for _, b := range openBugs(t) {
		tested[b.name] = false
	}
	for name, code := range read(t, "_test.go") {
		for _, m := range knownBug.FindAllStringSubmatch(code, -1) {
			if _, open := tested[m[1]]; !open {
				t.Errorf("%s expects the bug %s, which has no status line in journal/bugs", name, m[1])
			}
			tested[m[1]] = true
		}
	}
	for bug, ok := range tested {
		if !ok {
			t.Errorf("journal/bugs/%s.md has a status line, but no test passes it to knownbug", bug)
		}
	}
}
