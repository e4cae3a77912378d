// Command laneway is the Laneway daemon and its command line.
package main

import (
	"os"
	"runtime/debug"
	"strings"

	"laneway/internal/cli"
)

// version is set by release builds, with -ldflags "-X main.version=...".
var version string

func main() {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		version = strings.TrimPrefix(info.Main.Version, "v")
	}
	os.Exit(cli.Main(version, os.Args[1:], os.Stdout, os.Stderr))
}
