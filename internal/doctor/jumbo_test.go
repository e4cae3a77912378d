package doctor

import (
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/nstest"
)

func TestJumboFramesAreAdvisedOnlyWhereTheyPay(t *testing.T) {
	for name, spoil := range map[string]func(*api.Load, *NIC){
		"the card segments": func(_ *api.Load, n *NIC) { n.NoUDPSegmentation = false },
		"they are in use":   func(_ *api.Load, n *NIC) { n.MTU = 9000 },
		"little CPU":        func(l *api.Load, _ *NIC) { l.CPUs = 0.3 },
		"another card":      func(_ *api.Load, n *NIC) { n.Name = "eth1" },
	} {
		load, nic := api.Load{CPUs: 3, Links: []api.Link{{Name: "eth0", TxRate: 8e9}}}, NIC{Name: "eth0", MTU: 1500, NoUDPSegmentation: true}
		if spoil(&load, &nic); jumboFrames(load, nic) != nil {
			t.Errorf("%s: they are advised", name)
		}
	}
}

func TestACardsFeatureIsReadAsEthtoolSetIt(t *testing.T) {
	nstest.Enter(t)
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	for _, state := range []string{"off", "on"} {
		nstest.Run(t, "ethtool -K lo tx-udp-segmentation "+state)
		if featureOff(fd, "lo", "tx-udp-segmentation") != (state == "off") || featureOff(fd, "absent0", "tx-udp-segmentation") {
			t.Errorf("it is misread when %s", state)
		}
	}
}
