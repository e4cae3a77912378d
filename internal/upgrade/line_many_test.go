package upgrade

import (
	"io"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALineCarriesMoreDescriptorsThanOneWriteCan(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	var ends [2]*line
	for i, fd := range pair {
		if ends[i], err = newLine(fd); err != nil {
			t.Fatal(err)
		}
		defer ends[i].Close()
	}
	const many, message = 2*maxRights + 1, "state"
	ends[0].outgoing = slices.Repeat([]int{unix.Stderr}, many)
	if _, err := ends[0].Write([]byte(message)); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, len(message))
	if _, err := io.ReadFull(ends[1], got); err != nil || string(got) != message || len(ends[1].incoming) != many {
		t.Errorf("read %q and %d descriptors of %d: %v", got, len(ends[1].incoming), many, err)
	}
	for _, fd := range ends[1].incoming {
		_ = unix.Close(fd)
	}
}
