package bench

import (
	"debug/buildinfo"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// Subject is something to measure: a daemon, or the bare network.
type Subject struct {
	Name     string       `json:"name"`
	Binary   string       `json:"binary,omitempty"` // empty for no tunnel
	Laneway  bool         `json:"laneway"`          // runs untuned; anything else is tuned
	Ideal    bool         `json:"ideal,omitempty"`  // no tunnel, and each flow is put on the best path
	MPTCP    bool         `json:"mptcp,omitempty"`  // no tunnel, and each connection has subflows
	Settings lab.Settings `json:"settings,omitempty"`
}

// ParseSubject reads NAME=PATH, or one of the names that need no path: "laneway"
// (built from this source tree), "stock" (the latest Nebula), a Nebula version,
// "bare" (no tunnel), "ideal" or "mptcp".
func ParseSubject(text string) (s Subject, err error) {
	name, path, hasPath := strings.Cut(text, "=")
	switch {
	case hasPath && name != "":
		if path, err = exec.LookPath(path); err == nil {
			path, err = filepath.Abs(path)
		}
	case name == "bare" || name == "ideal" || name == "mptcp":
		return Subject{Name: name, Ideal: name == "ideal", MPTCP: name == "mptcp"}, nil
	case name == "laneway":
		path, err = binaries.Laneway()
	case name == "stock":
		path, err = binaries.Binary(binaries.Latest)
	case slices.Contains(binaries.Versions(), name):
		path, err = binaries.Binary(name)
	default:
		err = fmt.Errorf("want NAME=PATH, laneway, Nebula, bare, ideal, mptcp, or one of %s", strings.Join(binaries.Versions(), ", "))
	}
	if err != nil {
		return s, fmt.Errorf("binary %q: %w", text, err)
	}
	info, err := buildinfo.ReadFile(path) // fails for a wrapper script, which then counts as Nebula
	return Subject{Name: name, Binary: path, Laneway: err == nil && info.Main.Path == "laneway"}, nil
}
