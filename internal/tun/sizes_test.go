package tun

import (
	"context"
	"os"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/nstest"
	"laneway/internal/wire"
)

func TestSuperPacketsKeepTheirUsualSizeWhileTheHostForwards(t *testing.T) {
	for family, path := range map[string]string{"IPv4": "ipv4/ip_forward", "IPv6": "ipv6/conf/all/forwarding"} {
		t.Run(family, func(t *testing.T) { switchForwarding(t, "/proc/sys/net/"+path) })
	}
}

func switchForwarding(t *testing.T, path string) {
	nstest.Enter(t)
	sysctl, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer sysctl.Close()
	d := open(t, options())
	hasBigTCP := d.link.Attrs().GROIPv4MaxSize != 0
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	expect := func(forwarding string, size uint32) {
		_, _ = sysctl.WriteAt([]byte(forwarding), 0) // a failure shows below
		for ; ; time.Sleep(10 * time.Millisecond) {
			link, err := d.netlink.LinkByName(d.name)
			if err != nil || ctx.Err() != nil {
				t.Errorf("with forwarding %s, the size never became %d: %v", forwarding, size, err)
				return
			}
			if link.Attrs().GSOMaxSize == size {
				break
			}
		}
		if big := d.BigTCP(mono.Now()); big != (hasBigTCP && forwarding == "0") {
			t.Errorf("with forwarding %s, BIG TCP is %v", forwarding, big)
		}
		time.Sleep(500 * time.Millisecond) // so that the next change finds no look pending
	}
	go func() {
		defer cancel()
		const oneSend = 48*1300 - wire.HeadLen
		expect("0", oneSend)
		expect("1", defaultGSOSize)
		expect("0", oneSend)
	}()
	d.KeepUp(ctx, func(Repair) {})
}
