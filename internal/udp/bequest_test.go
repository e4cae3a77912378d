package udp

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
)

func TestSuccessorSendsBehindWhatIsQueued(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	p := listen(t, options())
	nstest.Run(t, "tc qdisc add dev lo root handle 1: htb default 1")
	nstest.Run(t, "tc class add dev lo classid 1:1 htb rate 1kbit quantum 1500")
	routes := []Route{
		{To: netip.MustParseAddrPort("127.0.0.1:9")},
		{To: netip.MustParseAddrPort("127.0.0.2:10"), DontFragment: true},
		{To: netip.MustParseAddrPort("127.0.0.1:9"), DontFragment: true, Slot: 1},
	}
	w := p.NewWriter()
	for _, r := range routes {
		for range 20 {
			if w.Write(r, []GSOBatch{{Data: make([]byte, 1000)}}) != 0 {
				t.Fatal(w.Err())
			}
		}
	}
	if used := len(p.UsedSendSockets()); used != len(routes) {
		t.Fatalf("%d sockets are used, want %d", used, len(routes))
	}
	opts := options()
	opts.Mark = 7
	next := succeed(t, p, opts)
	for _, r := range routes {
		out := next.sendSocket(&r)
		if mark, _ := unix.GetsockoptInt(out.fd, unix.SOL_SOCKET, unix.SO_MARK); out.empty() || mark != 7 {
			t.Errorf("%+v takes a socket with %d bytes queued, and mark %d", r, unsent(out.fd), mark)
		}
	}
}

// succeed returns the ports of a process that has taken over from p's.
func succeed(t *testing.T, p *Ports, opts Options) *Ports {
	t.Helper()
	dup := func(fd int) int {
		copied, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		return copied
	}
	for _, s := range p.Sockets() {
		opts.Inherited = append(opts.Inherited, dup(s.FD()))
	}
	used := p.UsedSendSockets()
	for i := range used {
		used[i].FD = dup(used[i].FD)
	}
	next := listen(t, opts)
	next.InheritSendSockets(used)
	return next
}
