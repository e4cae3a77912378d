package main

import (
	"os"

	"laneway/internal/cli"
)

func run(version string) int { return cli.Main(version, os.Args[1:], os.Stdout, os.Stderr) }
