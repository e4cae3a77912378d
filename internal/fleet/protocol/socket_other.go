//go:build !linux

package protocol

import "syscall"

// These options are Linux's own. Elsewhere, a dead connection ends by its keepalives or its request's time limit.

func (*Dialer) setOptions(_, _ string, _ syscall.RawConn) error { return nil }

func (*Dialer) setMark(_, _ string, _ syscall.RawConn) error { return nil }
