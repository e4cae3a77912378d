package lab

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Nebula's IPv6 address is tentative until the kernel's queue of work gets to it, which can take long while other labs are built.
// Until then Nebula cannot set its route, and after 200 ms it exits. Laneway's address is never tentative.

// awaitsIPv6 reports whether a device has a Nebula's IPv6 address, and not yet its route. table reads a file of /proc/net.
func awaitsIPv6(device string, table func(name string) []byte) bool {
	has := func(name string, match func(fields []string) bool) bool {
		for line := range strings.Lines(string(table(name))) {
			if fields := strings.Fields(line); fields[len(fields)-1] == device && match(fields) {
				return true
			}
		}
		return false
	}
	nebulasAddress := func(fields []string) bool {
		const globalScope = "00"
		flags, _ := strconv.ParseUint(fields[4], 16, 32) // the kernel wrote it
		return fields[3] == globalScope && flags&unix.IFA_F_NODAD == 0
	}
	const addedMetric = "00000400" // the kernel's own route has 0x100
	return has("if_inet6", nebulasAddress) && !has("ipv6_route", func(fields []string) bool { return fields[5] == addedMetric })
}

// gaveUpOnIPv6 reports whether that is why the daemon has exited.
func (d *Daemon) gaveUpOnIPv6() bool {
	return !d.Running() && strings.Contains(lastLines(d.Log(), 5), "failed to set default route MTU")
}
