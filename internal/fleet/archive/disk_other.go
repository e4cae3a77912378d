//go:build !linux

package archive

import "errors"

// checkDisk lets the commands build for other systems, where no authority runs.
func checkDisk(string) error { return errors.ErrUnsupported }
