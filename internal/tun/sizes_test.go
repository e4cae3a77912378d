package tun

import (
	"context"
	"os"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/nstest"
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
	expect := func(forwarding string) {
		_, _ = sysctl.WriteAt([]byte(forwarding), 0) // a failure shows below
		for want := hasBigTCP && forwarding == "0"; d.BigTCP(mono.Now()) != want; time.Sleep(10 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Errorf("with forwarding %s, BIG TCP never became %v", forwarding, want)
				return
			}
		}
		if link, err := d.netlink.LinkByName(d.name); err != nil || link.Attrs().GSOMaxSize != 64<<10 {
			t.Errorf("with forwarding %s, reads are not of the usual size: %v", forwarding, err)
		}
		time.Sleep(500 * time.Millisecond) // so that the next change finds no look pending
	}
	go func() {
		defer cancel()
		expect("0")
		expect("1")
		expect("0")
	}()
	d.KeepUp(ctx, func(Repair) {})
}
