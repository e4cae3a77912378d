package doctor

import (
	"slices"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
)

// jumboFrames notices a daemon whose cores go to cutting datagrams, as its card does not. Frames of 9,000 bytes then save about a quarter.
func jumboFrames(load api.Load, nic NIC) []api.Finding {
	const costlyCPUs, fastLink, jumboMTU = 1, 2e9, 8000
	sendsFast := slices.ContainsFunc(load.Links, func(l api.Link) bool { return l.Name == nic.Name && l.TxRate >= fastLink })
	if !nic.NoUDPSegmentation || nic.MTU >= jumboMTU || load.CPUs < costlyCPUs || !sendsFast {
		return nil
	}
	return []api.Finding{check("jumbo_frames").is(api.Warning,
		"ethtool -K "+nic.Name+" tx-udp-segmentation on; if the card cannot, and the switches can, give it an MTU of 9000 and set tun.mtu: 8920",
		"%s does not segment UDP, so the kernel cuts each datagram, and the daemon uses %.1f cores. Jumbo frames would save about a quarter.", nic.Name, load.CPUs)}
}

// featureOff reports whether a card is known to lack one of the features that 'ethtool -k' lists, or to have it turned off.
func featureOff(fd int, card, feature string) bool {
	const featureNames, most = 4, 256 // ETH_SS_FEATURES, of which Linux has 64
	names := struct {
		command, set, count uint32
		all                 [most][32]byte
	}{command: unix.ETHTOOL_GSTRINGS, set: featureNames}
	states := struct {
		command, count uint32
		all            [most / 32]struct{ available, requested, active, fixed uint32 }
	}{command: unix.ETHTOOL_GFEATURES, count: most / 32}
	if !ethtool(fd, card, &names) || !ethtool(fd, card, &states) {
		return false
	}
	bit := slices.IndexFunc(names.all[:], func(name [32]byte) bool { return unix.ByteSliceToString(name[:]) == feature })
	return bit >= 0 && states.all[bit/32].active&(1<<(bit%32)) == 0
}
