//go:build !linux

package certcmd

import "errors"

// The commands that sign are for Linux alone. "laneway agent" takes only JoinedConfig from this package.

func stampOf(string) (string, error) { return "", errors.ErrUnsupported }

func fileID(string) ([2]uint64, error) { return [2]uint64{}, errors.ErrUnsupported }
