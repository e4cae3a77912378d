// Command laneway is the Laneway daemon and its command line.
package main

import (
	"os"

	"laneway/internal/cli"
)

// version is the changelog's latest, marked while there are unreleased changes. scripts/release sets another with -ldflags "-X main.version=...".
var version = "0.1.0+dev"

func main() {
	os.Exit(cli.Main(version, os.Args[1:], os.Stdout, os.Stderr))
}
