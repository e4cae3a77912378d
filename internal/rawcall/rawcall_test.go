package rawcall

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASocketIsWrittenPolledAndRead(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	room, polls := make([]byte, 8), []unix.PollFd{{Fd: int32(pair[1]), Events: unix.POLLIN}}
	if _, err := Read(pair[1], room); !errors.Is(err, unix.EAGAIN) || Poll(polls) != nil || polls[0].Revents != 0 {
		t.Errorf("an empty socket: %v, %+v", err, polls)
	}
	if n, err := Write(pair[0], []byte("abc")); n != 3 || err != nil || Poll(polls) != nil || polls[0].Revents != unix.POLLIN {
		t.Errorf("wrote %d: %v, %+v", n, err, polls)
	}
	if n, err := Read(pair[1], room); string(room[:n]) != "abc" || err != nil {
		t.Errorf("read %q: %v", room[:n], err)
	}
	err = SetOption(pair[0], unix.SOL_SOCKET, unix.SO_PRIORITY, 3)
	if got, _ := unix.GetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_PRIORITY); got != 3 || err != nil {
		t.Errorf("the option is %d: %v", got, err)
	}
}

func TestAFileIsCutToItsRoom(t *testing.T) {
	name := filepath.Join(t.TempDir(), "limit")
	if _, err := ReadFile(name, make([]byte, 4)); !errors.Is(err, unix.ENOENT) {
		t.Errorf("a missing file: %v", err)
	}
	if err := os.WriteFile(name, []byte("123456"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadFile(name, make([]byte, 4)); string(got) != "1234" || err != nil {
		t.Errorf("read %q: %v", got, err)
	}
}
