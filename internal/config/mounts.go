package config

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// mountTables names the files that say what should be mounted, and what is.
type mountTables struct {
	fstab, units, mounted string // units is a pattern
}

// An enabled unit has a link in a folder such as remote-fs.target.wants.
var systemMounts = mountTables{"/etc/fstab", "/etc/systemd/system/*/*.mount", "/proc/thread-self/mounts"}

var (
	tableEntry = regexp.MustCompile(`(?m)^[ \t]*[^#\s]\S*[ \t]+(/\S*).*`)
	noAuto     = regexp.MustCompile(`^\s*(\S+\s+){3}(\S*,)?noauto(,|\s|$)`)
	unitEntry  = regexp.MustCompile(`(?m)^[ \t]*Where[ \t]*=[ \t]*(/.*\S)`)
	octalByte  = regexp.MustCompile(`\\[0-3][0-7]{2}`)
)

// awaited returns the file that expects a mount at path, if there is none now. Otherwise it returns "".
func (m mountTables) awaited(path string) string {
	dir, err := realPath(path)
	mounted := mountPoints(m.mounted, tableEntry)
	if err != nil || len(mounted) == 0 || slices.Contains(mounted, dir) {
		return ""
	}
	// Only a likely entry has its links followed, as a dead server would hang that.
	names := append(linkNames(path), filepath.Base(dir))
	isDir := func(point string) bool {
		if !slices.Contains(names, filepath.Base(point)) || slices.Contains(mounted, point) {
			return false
		}
		resolved, _ := realPath(point)
		return resolved == dir
	}
	if slices.ContainsFunc(mountPoints(m.fstab, tableEntry), isDir) {
		return m.fstab
	}
	units, _ := filepath.Glob(m.units)
	for _, unit := range units {
		if slices.ContainsFunc(mountPoints(unit, unitEntry), isDir) {
			return unit
		}
	}
	return ""
}

// pointOf returns where the file system that holds path is mounted, or "".
func (m mountTables) pointOf(path string) (deepest string) {
	path, _ = realPath(path) // "" is within nothing
	for _, point := range mountPoints(m.mounted, tableEntry) {
		if isWithin(path, point) && len(point) > len(deepest) {
			deepest = point
		}
	}
	return deepest
}

func isWithin(path, dir string) bool {
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

// mountPoints returns none for a file that cannot be read. It touches no mount point, as a dead server would hang that.
func mountPoints(file string, entry *regexp.Regexp) (points []string) {
	text, _ := ReadFile(file)
	for _, m := range entry.FindAllStringSubmatch(string(text), -1) {
		if noAuto.MatchString(m[0]) {
			continue
		}
		points = append(points, filepath.Clean(octalByte.ReplaceAllStringFunc(m[1], func(escape string) string {
			b, _ := strconv.ParseUint(strings.TrimPrefix(escape, `\`), 8, 8)
			return string([]byte{byte(b)})
		})))
	}
	return points
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// maxLinks is how many links Linux follows in one path.
const maxLinks = 40

// linkNames returns the name of each link in the chain that begins at path.
func linkNames(path string) (names []string) {
	for range maxLinks {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		names = append(names, filepath.Base(path))
		if !filepath.IsAbs(target) {
			parent, _ := realPath(filepath.Dir(path)) // the link was just read from it
			target = filepath.Join(parent, target)
		}
		path = filepath.Clean(target)
	}
	return names
}
