//go:build !linux

package ledger

import "errors"

// identify fails, as only the daemon keeps a ledger.
func identify(string) (string, error) { return "", errors.ErrUnsupported }
