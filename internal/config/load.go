package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// File is a configuration as it was loaded.
type File struct {
	Config     *Config
	Warnings   []Problem // in file order
	Blocklists FolderBlocklists
	// LastCredentials is the file whose pki.ca or pki.cert wins in Nebula, relative to the directory. It is empty if there is no directory.
	LastCredentials string

	path   string
	found  map[string]value
	paths  []string        // of the files
	filled map[string]bool // the folders that have YAML in or below them, by relative path
}

// Load reads a file, or merges the .yml and .yaml files below a directory. It reports every mistake
// that it finds, one to a line, each as a Problem. It does not check the files that pki names.
func Load(path string) (*File, error) {
	r := &report{}
	paths, err := findFiles(r, path)
	if err != nil {
		return nil, err
	}
	sources, err := readFiles(path, paths)
	if err != nil {
		return nil, err
	}
	f, err := load(r, path, sources)
	if err == nil {
		f.noteFolders(paths)
	}
	return f, err
}

// Salvage returns what can be read of a configuration that Load refuses. It leaves out each file that is not YAML.
// The result is not validated, and no daemon may run by it.
func Salvage(path string) *Config {
	paths, _ := findFiles(&report{}, path) // Load reports the failures
	sources, _ := readFiles(path, paths)
	sources = slices.DeleteFunc(sources, func(s source) bool {
		_, err := read(&report{}, path, []source{s})
		return err != nil
	})
	if len(sources) > 0 {
		if f, err := read(&report{}, path, sources); err == nil {
			return f.Config
		}
	}
	return Default()
}

// readFiles fails if any file cannot be read, and still returns the others.
func readFiles(root string, paths []string) (sources []source, failure error) {
	size := 0
	for _, p := range paths {
		data, err := ReadFile(p)
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		if size += len(data); size > MaxSize {
			return sources, fmt.Errorf("%s: the files are larger than %d MiB together", root, MaxSize>>20)
		}
		sources = append(sources, source{p, data})
	}
	return sources, failure
}

// Parse is Load for the text of one file. Problems call it name.
func Parse(name string, data []byte) (*File, error) {
	return load(&report{}, name, []source{{name, data}})
}

type source struct {
	name string
	data []byte
}

func load(r *report, path string, sources []source) (*File, error) {
	f, err := read(r, path, sources)
	if err != nil {
		return nil, err
	}
	f.validate(r)

	sortProblems(r.warnings)
	sortProblems(r.errors)
	if err := r.err(); err != nil {
		return nil, withHints(err, r.warnings)
	}
	f.Warnings = r.warnings
	return f, nil
}

// read merges the sources and reads each key. Only YAML that does not parse is its error: other mistakes go to r.
func read(r *report, path string, sources []source) (*File, error) {
	builder, own := treeBuilder{report: r}, ownCredentials{}
	f := &File{Config: Default(), path: path, found: map[string]value{}}
	var root *node
	for _, s := range sources {
		tree, err := builder.parse(s.name, s.data)
		if err != nil {
			return nil, err
		}
		f.noteCredentials(tree)
		own.overrule(r, tree)
		builder.dropNebulasBlocklist(tree)
		if root != nil {
			tree = merge(r, "", root, tree)
		}
		root = tree
	}

	known().collect(value{node: root, report: r}, f.found)
	f.dropExportedRules()
	old := legacy{udpOffloads: true, tunOffloads: true}
	for _, s := range append(settings(f.Config), old.settings()...) {
		if v, ok := f.found[s.key]; ok {
			s.read(v)
		}
	}
	f.fold(old)
	f.checkRestrictions(r, builder.restrictions)
	f.checkNarrowings(r, builder.narrowings)
	return f, nil
}

func sortProblems(list []Problem) {
	slices.SortStableFunc(list[:min(len(list), maxProblems)], func(a, b Problem) int {
		return cmp.Or(strings.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line))
	})
}

// withHints adds the warnings to a failure, because a misspelt key is often why another is missing.
func withHints(err error, warnings []Problem) error {
	var hints strings.Builder
	for _, w := range warnings {
		hints.WriteString("\nwarning: " + w.String())
	}
	return fmt.Errorf("%w%s", err, hints.String())
}

// fold applies legacy keys, and the settings that override others.
func (f *File) fold(old legacy) {
	c := f.Config
	c.PKI.Blocklist = append(c.PKI.Blocklist, old.blacklist...)
	if len(old.blacklist) > 0 {
		f.found["pki.blacklist"].warnf("obeyed here, but Nebula 1.8 and later ignore it: rename it to blocklist")
	}
	if old.localRange.IsValid() && !slices.Contains(c.PreferredRanges, old.localRange) {
		c.PreferredRanges = append(c.PreferredRanges, old.localRange)
	}
	if !f.Sets("punchy.punch") {
		c.Punchy.Punch = old.punch
	}
	if !f.Sets("punchy.respond") {
		c.Punchy.Respond = old.punchBack
	}
	c.Lanes.CountSet = f.Sets("lanes.count")
	c.Routines = cmp.Or(c.Routines, max(old.tunRoutines, old.listenRoutines))
	if !old.udpOffloads {
		c.Listen.GSO, c.Listen.GRO = false, false
	}
	if !old.tunOffloads {
		c.Tun.TSO, c.Tun.USO = false, false
	}
	if c.Userspace.Enabled {
		c.Tun.Disabled = false
	}
	if c.Relay.AmRelay {
		c.Relay.Relays, c.Relay.UseRelays = nil, false
	}
	if old.sshd {
		f.found["sshd.enabled"].warnf("Laneway has no SSH console: use laneway status, ping, close and reload on the host")
	}
}

// Sets reports whether the files give a key a value.
func (f *File) Sets(key string) bool {
	_, ok := f.found[key]
	return ok
}

// Problem places a cause at the line that sets key, or at the whole configuration if none does.
func (f *File) Problem(key, format string, args ...any) Problem {
	cause := fmt.Sprintf(format, args...)
	if v, ok := f.found[key]; ok {
		return v.problem(key, cause)
	}
	return Problem{File: f.path, Key: key, Cause: cause}
}

// Locate adds the file and line to an error whose text begins with a key, as those of pki.Load do.
func (f *File) Locate(err error) error {
	key, _, _ := strings.Cut(err.Error(), ":")
	if v, ok := f.found[key]; ok {
		return fmt.Errorf("%s:%d: %w", v.file, v.line, err)
	}
	return fmt.Errorf("%s: %w", f.path, err)
}
