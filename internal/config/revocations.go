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

// FolderBlocklists holds the blocklist entries that each subfolder of a configuration's directory gave, by its relative path,
// and that each mount but the directory's own gave, by its absolute path.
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
	f.Blocklists, f.paths, f.filled = FolderBlocklists{}, paths, map[string]bool{".": true}
	byFile := map[string][]string{}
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
			if entries, err := parse(v.with(item, key)); err == nil {
				byFile[item.file] = append(byFile[item.file], entries...)
			}
		}
	}
	for _, file := range slices.Sorted(maps.Keys(byFile)) {
		if folder := folderOf(file); folder != "." {
			f.Blocklists[folder] = append(f.Blocklists[folder], byFile[file]...)
		}
		if point := systemMounts.pointOf(file); point != "" && point != systemMounts.pointOf(f.path) {
			f.Blocklists[point] = append(f.Blocklists[point], byFile[file]...)
		}
	}
}

// keepMount keeps the entries of a mount that has gone, if the files that it hid are read in its place and lack one.
func (f *File) keepMount(point string, entries []string) []Problem {
	listed := slices.Sorted(slices.Values(f.Config.PKI.Blocklist))
	lost := func(entry string) bool { _, found := slices.BinarySearch(listed, entry); return !found }
	uncovered := func(file string) bool {
		path, _ := realPath(file) // it has just been read
		return isWithin(path, point) && !isWithin(systemMounts.pointOf(path), point)
	}
	if !slices.ContainsFunc(entries, lost) || !slices.ContainsFunc(f.paths, uncovered) {
		return nil
	}
	f.Blocklists[point], f.Config.PKI.Blocklist = entries, append(f.Config.PKI.Blocklist, entries...)
	return []Problem{{File: point, Cause: "held a blocklist, and is no longer mounted, so that list stays in force: " +
		"mount it, or to admit those hosts, rename the folder"}}
}

// KeepUnmounted puts back on the blocklist, with a warning, the earlier entries of each folder that is still there
// but has lost all its YAML. Nothing else tells a share that is not mounted from a folder that was always empty.
// It does the same for a lost mount that has YAML beneath it.
func (f *File) KeepUnmounted(earlier FolderBlocklists) (warnings []Problem) {
	for _, folder := range slices.Sorted(maps.Keys(earlier)) {
		if filepath.IsAbs(folder) {
			warnings = append(warnings, f.keepMount(folder, earlier[folder])...)
		}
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
