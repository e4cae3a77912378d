package tun

import (
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
)

func TestTheLongHeaderOutlastsNoUseOfIt(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip tuntap add lw0 mode tun multi_queue")
	usual := func(d *Device) bool {
		size, err := unix.IoctlGetUint32(d.queues[0].fd, unix.TUNGETVNETHDRSZ)
		return err == nil && size == HeaderLen
	}
	for _, wanted := range []bool{true, false, true} {
		opts := options()
		opts.TunnelGSO = wanted
		d := open(t, opts)
		on := d.Features().TunnelGSO
		if on && !wanted || usual(d) == on || d.queues[len(d.queues)-1].long != on {
			t.Errorf("wanted: %v; the usual header: %v; %+v", wanted, usual(d), d.Features())
		}
		_ = d.Close() // as after a crash
	}
	opts := options()
	opts.TunnelGSO = true
	if d := open(t, opts); d.Restore() != nil || !usual(d) {
		t.Error("the long header was left for Nebula")
	}
}
