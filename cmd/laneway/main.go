// Command laneway is the Laneway daemon and its command line.
package main

import (
	"os"
	"runtime/debug"
)

// version is the changelog's latest, marked as a plain build. scripts/release sets another with -ldflags "-X main.version=...".
var version = "0.2.0+dev"

func main() {
	os.Exit(run(version + commit()))
}

// commit is the version's suffix for a build from a Git checkout, such as ".da8302b.dirty".
// Go records no commit under -buildvcs=false, which releases use.
func commit() (suffix string) {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	for _, s := range info.Settings {
		if s.Key == "vcs.revision" {
			suffix = "." + s.Value[:min(len(s.Value), 7)] + suffix
		} else if s.Key == "vcs.modified" && s.Value == "true" {
			suffix += ".dirty"
		}
	}
	return suffix
}
