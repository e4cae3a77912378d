//go:build !linux

package safefile

import "os"

// renameNoReplace leaves temp for its caller to remove.
func renameNoReplace(temp, path string) error { return os.Link(temp, path) }
