package traffic

import (
	"context"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCUBICTakesOverHalfWayThroughTheGrace(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer socket(fd).close()
	if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		t.Fatal(err)
	}
	const grace = 200 * time.Millisecond
	sending, stop := context.WithCancel(t.Context())
	defer socket(fd).unpace(sending, grace)()
	stopped := time.Now()
	stop()
	for name := "bbr"; !strings.HasPrefix(name, "cubic"); time.Sleep(time.Millisecond) {
		if name, err = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || time.Since(stopped) > defaultGrace {
			t.Fatalf("the socket still has %q: %v", name, err)
		}
	}
	if took := time.Since(stopped); took < grace/2 {
		t.Errorf("BBR had only %v", took)
	}
}
