// Package docs holds the manual, and the test that keeps every Markdown file in
// the repository from naming what does not exist.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repo = os.DirFS("..")

	fenced   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	link     = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // with no colon, so with no scheme
	heading  = regexp.MustCompile(`(?m)^#+ (.*)$`)
	unsluggy = regexp.MustCompile(`[^\pL\pN _-]`)
	testName = regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z]\w*`)
	testFunc = regexp.MustCompile(`(?m)^func (\w+)\(`)
)

// read returns the text of each file whose name ends in suffix, by path.
func read(t *testing.T, suffix string) map[string]string {
	t.Helper()
	texts := map[string]string{}
	err := fs.WalkDir(repo, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == ".git" || name == "dist"):
			return fs.SkipDir
		case !entry.IsDir() && strings.HasSuffix(name, suffix):
			text, err := fs.ReadFile(repo, name)
			texts[name] = string(text)
			return err
		}
		return nil
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("found %d files that end in %s: %v", len(texts), suffix, err)
	}
	return texts
}

// anchors returns the names that GitHub gives to a page's headings.
func anchors(page string) (all []string) {
	for _, m := range heading.FindAllStringSubmatch(fenced.ReplaceAllString(page, ""), -1) {
		all = append(all, strings.ReplaceAll(unsluggy.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-"))
	}
	return all
}

func TestRelativeLinksLeadSomewhere(t *testing.T) {
	pages := read(t, ".md")
	for name, page := range pages {
		for _, m := range link.FindAllStringSubmatch(fenced.ReplaceAllString(page, ""), -1) {
			file, anchor, _ := strings.Cut(m[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(repo, target); err != nil {
				t.Errorf("%s links to %s: %v", name, m[1], err)
			} else if anchor != "" && !slices.Contains(anchors(pages[target]), anchor) {
				t.Errorf("%s links to %s, which has no such heading", name, m[1])
			}
		}
	}
}

func TestNamedTestsExist(t *testing.T) {
	exists := map[string]bool{}
	for _, code := range read(t, "_test.go") {
		for _, m := range testFunc.FindAllStringSubmatch(code, -1) {
			exists[m[1]] = true
		}
	}
	for name, page := range read(t, ".md") {
		if strings.HasPrefix(name, "journal/") && !strings.HasPrefix(name, "journal/bugs/") { // which also records designs that have gone, with their tests
			continue
		}
		for _, test := range testName.FindAllString(page, -1) {
			if !exists[test] {
				t.Errorf("%s names %s, which no test file has", name, test)
			}
		}
	}
}

// Without a tag, scripts/release takes its version from the changelog's heading, and fails if that has more than a number.
func TestChangelogNamesTheBinarysVersion(t *testing.T) {
	m := regexp.MustCompile(`(?m)^## (\d.*)$`).FindStringSubmatch(read(t, ".md")["CHANGELOG.md"])
	if m == nil {
		t.Fatal("CHANGELOG.md has no version")
	}
	if want := `var version = "` + m[1] + `+dev"`; !strings.Contains(read(t, "main.go")["cmd/laneway/main.go"], want) {
		t.Errorf("cmd/laneway/main.go lacks %s", want)
	}
}
