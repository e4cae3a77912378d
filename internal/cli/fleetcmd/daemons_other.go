//go:build !linux

package fleetcmd

// Laneway's daemon runs on Linux alone.

func findDaemonPaths() daemonPaths { return daemonPaths{} }

func configsAt(string) []string { return nil }
