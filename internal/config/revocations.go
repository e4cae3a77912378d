package config

import (
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"
)

// Revocations returns the sound blocklist entries of a configuration that Load may refuse, and which subfolders gave them.
// Each file is read by itself, so that one's broken YAML hides no other's entries.
func Revocations(path string) (list []string, folders FolderBlocklists) {
	paths, _ := findFiles(&report{}, path) // Load reports the failures
	sources, _ := readFiles(path, paths)
	folders = FolderBlocklists{}
	for _, s := range sources {
		if f, err := read(&report{}, path, []source{s}); err == nil {
			list = append(list, f.Config.PKI.Blocklist...)
			f.noteFolders(nil)
			for folder, entries := range f.Blocklists {
				folders[folder] = append(folders[folder], entries...)
			}
		}
	}
	return list, folders
}

// FolderBlocklists holds the blocklist entries that each subfolder of a configuration's directory gave, by its relative path.
type FolderBlocklists map[string][]string

// Add gives each folder the entries that it has in more, with no repeats.
func (b FolderBlocklists) Add(more FolderBlocklists) {
	for folder, entries := range more {
		b[folder] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(b[folder], entries))))
	}
}

// noteFolders records which folders hold the files, and which of them gave each blocklist entry.
func (f *File) noteFolders(paths []string) {
	folderOf := func(file string) string {
		relative, _ := filepath.Rel(f.path, file) // the file was found below that path
		return filepath.Dir(relative)
	}
	f.Blocklists, f.filled = FolderBlocklists{}, map[string]bool{".": true}
	for _, path := range paths {
		for folder := folderOf(path); !f.filled[folder]; folder = filepath.Dir(folder) {
			f.filled[folder] = true
		}
	}
	for _, key := range []string{"pki.blocklist", "pki.blacklist"} {
		v, ok := f.found[key]
		if !ok {
			continue
		}
		v.report = &report{} // Load has given the warnings
		parse := wordsOf(fingerprint)
		if v.kind == yaml.SequenceNode {
			parse = oneOrMore(fingerprint)
		}
		for _, item := range asItems(v.node) {
			folder := folderOf(item.file)
			if folder == "." {
				continue
			}
			if entries, err := parse(v.with(item, key)); err == nil {
				f.Blocklists[folder] = append(f.Blocklists[folder], entries...)
			}
		}
	}
}

// KeepUnmounted puts back on the blocklist, with a warning, the earlier entries of each folder that is still there
// but has lost all its YAML. Nothing else tells a share that is not mounted from a folder that was always empty.
func (f *File) KeepUnmounted(earlier FolderBlocklists) (warnings []Problem) {
	for _, folder := range slices.Sorted(maps.Keys(earlier)) {
		if f.Blocklists[folder] != nil || len(earlier[folder]) == 0 || !filepath.IsLocal(folder) {
			continue
		}
		// The folder may have been some way below the mount point.
		for point := folder; !f.filled[point]; point = filepath.Dir(point) {
			path := filepath.Join(f.path, point)
			if _, err := os.Lstat(path); err == nil {
				f.Blocklists[folder], f.Config.PKI.Blocklist = earlier[folder], append(f.Config.PKI.Blocklist, earlier[folder]...)
				warnings = append(warnings, Problem{File: path, Cause: "held a blocklist, and now has no YAML, so that list stays in force: " +
					"mount the folder, or to admit those hosts, remove it or put an empty .yml file there"})
				break
			}
		}
	}
	return warnings
}
