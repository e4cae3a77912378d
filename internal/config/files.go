package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// MaxSize bounds each file that is read, and all the YAML files together.
	// It leaves room for a blocklist of 50,000 fingerprints, beside the largest policy of a fleet as PEM.
	MaxSize = 10 << 20

	// StateFolder, in the configuration's directory, is where a fleet's host keeps its state if it has no other place.
	// It holds no YAML, and is closed to the daemon if a run by another user has left it.
	StateFolder = "state"

	// maxEntries bounds the walk of a directory, in case -config names the wrong one.
	maxEntries = 10_000
)

var errNoFiles = errors.New("the directory holds no .yml or .yaml file")

// ReadFile reads a configuration or PEM file of at most MaxSize bytes.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, MaxSize+1))
	if len(data) > MaxSize {
		return nil, fmt.Errorf("%s: larger than %d MiB", path, MaxSize>>20)
	}
	return data, err
}

// IsInlinePEM reports whether a value holds PEM text rather than a path.
func IsInlinePEM(value string) bool { return strings.Contains(value, "-----BEGIN") }

// IsYAML reports whether a directory's file of that name is part of the configuration.
func IsYAML(path string) bool { return filepath.Ext(path) == ".yml" || filepath.Ext(path) == ".yaml" }

// findFiles returns path itself, or the YAML files below it in the order in which they merge.
// If it fails, it still returns those that it found.
func findFiles(r *report, path string) ([]string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return []string{path}, nil
	}
	w := walker{report: r, mounts: systemMounts}
	failure := w.walk(path, []fs.FileInfo{info})
	if failure == nil && len(w.files) == 0 {
		return nil, fmt.Errorf("%s: %w", path, errNoFiles)
	}
	paths, err := distinct(w.files)
	return paths, cmp.Or(failure, err)
}

// distinct sorts paths, and keeps one for each file that links give several names: the last, whose values win the merge.
func distinct(paths []string) ([]string, error) {
	slices.Sort(paths)
	var kept []string
	seen := map[string]bool{}
	for _, path := range slices.Backward(paths) {
		target, err := realPath(path)
		if err != nil {
			return nil, err
		}
		if !seen[target] {
			seen[target], kept = true, append(kept, path)
		}
	}
	slices.Reverse(kept)
	return kept, nil
}

// walker follows symbolic links, which filepath.WalkDir does not.
type walker struct {
	*report
	mounts  mountTables
	files   []string
	entries int
}

// walk goes on past a failure, and returns the first.
func (w *walker) walk(dir string, ancestors []fs.FileInfo) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	if w.entries += len(entries); w.entries > maxEntries {
		return fmt.Errorf("%s: the configuration directory holds more than %d entries", dir, maxEntries)
	}
	for _, entry := range entries {
		if w.entries <= maxEntries {
			err = cmp.Or(err, w.visit(filepath.Join(dir, entry.Name()), entry, ancestors))
		}
	}
	return err
}

func (w *walker) visit(path string, entry fs.DirEntry, ancestors []fs.FileInfo) error {
	info, err := os.Stat(path)
	ext, broken := filepath.Ext(path), errors.Is(err, fs.ErrNotExist)
	switch {
	// A Kubernetes volume keeps its versions under such names, and has a link to each current file beside them.
	case strings.HasPrefix(entry.Name(), ".."):
	case broken && strings.HasPrefix(entry.Name(), "."): // an editor's lock
	case broken && entry.Type() != fs.ModeSymlink && !IsYAML(path): // a temporary file, renamed since the listing
	case broken && (IsYAML(path) || ext == "" || ext == ".d"):
		return fmt.Errorf("%s: the link leads nowhere, and its file or folder may hold a blocklist: repair it or remove it", path)
	case broken:
		w.warn(Problem{File: path, Cause: "the link leads nowhere: if it led to a folder, the files there are not read"})
	case err != nil:
		return err
	case info.IsDir():
		if slices.ContainsFunc(ancestors, func(a fs.FileInfo) bool { return os.SameFile(a, info) }) {
			return nil
		}
		before := len(w.files)
		if err := w.walk(path, append(ancestors, info)); errors.Is(err, fs.ErrPermission) && len(ancestors) == 1 && entry.Name() == StateFolder && info.Mode().Perm() == 0o700 {
			w.closedState = err
		} else if err != nil {
			return err
		}
		if len(w.files) > before {
			return nil
		}
		if table := w.mounts.awaited(path); table != "" {
			return fmt.Errorf("%s: nothing is mounted there, as %s asks, and the folder may hold a blocklist: mount it, or remove it from the configuration", path, table)
		}
	case info.Mode().IsRegular() && IsYAML(path):
		w.files = append(w.files, path)
	}
	return nil
}
