package fleetcmd

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"laneway/internal/config"
)

// defaultHostDir is what the package's laneway.service runs from, unless it is told otherwise.
const defaultHostDir = "/etc/laneway"

// daemonPaths has the -config of this machine's daemons.
type daemonPaths struct {
	running []string
	unit    string // what laneway.service would start from, or empty if there is none
}

// configsOf leaves out a process that has ended, or is closed to this user.
func configsOf(pids []int) (paths []string) {
	for _, pid := range pids {
		proc := fmt.Sprintf("/proc/%d/", pid)
		args, _ := os.ReadFile(proc + "cmdline")
		path := lastMatch(configArgument, string(args))
		base, err := os.Readlink(proc + "cwd")
		if path == "" { // it is beside the program
			base, err = os.Readlink(proc + "exe")
			path = filepath.Join("..", configFile)
		}
		if !filepath.IsAbs(path) {
			path = filepath.Join(base, path)
		}
		if err == nil {
			paths = append(paths, filepath.Clean(path))
		}
	}
	return paths
}

var (
	configArgument  = regexp.MustCompile("\x00--?config[\x00=]([^\x00]*)")
	configInUnit    = regexp.MustCompile(`(?m)^ExecStart=.* --?config[ =](\S+)`)
	environmentFile = regexp.MustCompile(`(?m)^EnvironmentFiles=(.*) \(ignore_errors=\w+\)$`)
	variable        = regexp.MustCompile(`\$\{?(\w+)\}?`)
)

// unitConfig finds the -config of a unit in what "systemctl show" has printed.
func unitConfig(shown string, readFile func(string) ([]byte, error)) string {
	path := variable.ReplaceAllStringFunc(lastMatch(configInUnit, shown), func(use string) string {
		name := lastMatch(variable, use)
		value := lastMatch(regexp.MustCompile(`(?m)^Environment=(?:.* )?`+name+`=(\S*)`), shown)
		for _, file := range environmentFile.FindAllStringSubmatch(shown, -1) {
			text, _ := readFile(file[1]) // which need not exist
			value = cmp.Or(lastMatch(regexp.MustCompile(`(?m)^[ \t]*`+name+`[ \t]*=(.*)$`), string(text)), value)
		}
		return strings.Trim(value, " \t\r\"'")
	})
	if path == "" {
		return ""
	}
	return filepath.Join("/", path)
}

func lastMatch(pattern *regexp.Regexp, text string) (group string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		group = match[1]
	}
	return group
}

// choose returns the directory for a join that is given none.
func (p daemonPaths) choose() (string, error) {
	paths := p.running
	if p.unit != "" && p.unit != defaultHostDir { // which is no sign that the unit is in use
		paths = append(slices.Clip(paths), p.unit)
	}
	if len(paths) == 0 {
		return defaultHostDir, nil
	}
	if i := slices.IndexFunc(paths, func(path string) bool { return !samePlace(path, paths[0]) }); i >= 0 {
		return "", fmt.Errorf("a daemon runs from %s, and another or the unit from %s: restart it if its path has changed, or choose with --dir", paths[0], paths[i])
	}
	if isFile(paths[0]) {
		return "", errRunsFromFile(paths[0])
	}
	return paths[0], nil
}

// checkReads refuses a directory of which a daemon reads only one file.
func (p daemonPaths) checkReads(dir string) error {
	for _, path := range append(slices.Clip(p.running), p.unit) {
		if isFile(path) && samePlace(filepath.Dir(path), dir) {
			return errRunsFromFile(path)
		}
	}
	return nil
}

func errRunsFromFile(path string) error {
	return fmt.Errorf("the daemon runs from the file %s, and would not read a %s beside it: first restart it on a directory that has no other host's files, "+
		"as with LANEWAY_CONFIG=%s in /etc/default/laneway", path, memberFile, filepath.Dir(path))
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.IsDir() || err != nil && config.IsYAML(path)
}

func samePlace(a, b string) bool {
	infoA, _ := os.Stat(a) // nil, and like no other, if it is missing
	infoB, _ := os.Stat(b)
	return a == b || os.SameFile(infoA, infoB)
}
