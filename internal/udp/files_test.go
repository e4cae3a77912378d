package udp

import (
	"net/netip"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
)

// Not parallel, as the limit is the whole process's.
func TestSendSocketsLeaveFilesForTheRest(t *testing.T) {
	nstest.Enter(t)
	link, opts := addLink(t, 1), options()
	opts.Host, opts.PoolSize = netip.IPv6Unspecified(), DefaultPoolSize
	p := listen(t, opts)
	var limit unix.Rlimit
	open, err := os.ReadDir("/proc/self/fd")
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		t.Fatal("cannot count the files", err)
	}
	setLimit := func(files uint64) {
		if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: limit.Max}); err != nil {
			t.Fatal(err)
		}
	}
	setLimit(uint64(len(open) + DefaultPoolSize))
	defer setLimit(limit.Cur)

	r, w := Route{Local: netip.MustParseAddr("fd00::1"), Link: link, To: netip.MustParseAddrPort("[fd01::1]:9")}, p.NewWriter()
	for r.Slot = range p.Numbers() {
		for _, r.DontFragment = range []bool{false, true} {
			if w.Write(r, []GSOBatch{{Data: make([]byte, 100)}}) != 0 {
				t.Fatal(w.Err())
			}
		}
	}
	if _, err := os.ReadDir("/proc/self/fd"); err != nil {
		t.Errorf("no file is left: %v", err)
	}

	setLimit(limit.Cur)
	p.sendSockets.retryAt.Store(0)
	if out := p.sendSocket(&r); !out.connected || out.link.Load() != int32(link) {
		t.Error("the stand-in is kept though there is room again")
	}
}
