package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/nldump"
)

// Plan is what a daemon that has not started would do.
type Plan struct {
	Host     api.Host     // as far as the configuration and certificate tell
	Remotes  []netip.Addr // where it would send
	Mark     uint32
	Warnings []string
	Services []Service
	// Mistakes are the settings that this machine is known to refuse.
	Mistakes []error
}

// Service is a TCP address at which the daemon would listen, and the key that sets it.
type Service struct{ Key, Addr string }

// Machine makes the checks that need neither a daemon nor its configuration.
func Machine() []api.Finding {
	nics, _ := findNICs(routedLinks(nil, 0), "") // without them there are only fewer findings
	found := []api.Finding{tunDevice(), kernel(release(), true)}
	for _, nic := range nics {
		found = append(found, hashing(nic))
	}
	return found
}

// Preflight checks that a daemon could start on this machine, and run well. It changes nothing.
func Preflight(p Plan) ([]api.Finding, error) {
	nics, err := findNICs(routedLinks(p.Remotes, p.Mark), p.Host.Device)
	if err != nil {
		return nil, err
	}
	found := []api.Finding{check("config").ok("The configuration loads.")}
	for _, w := range p.Warnings {
		found = append(found, check("config").is(api.Warning, "correct it, then check with: laneway -config PATH -test -strict", "%s", w))
	}
	mistakes := slices.Clone(p.Mistakes)
	for _, s := range p.Services {
		if err := tryService(p.Host, s.Addr); err != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", s.Key, err))
		}
	}
	for _, err := range mistakes {
		found = append(found, check("config").is(api.Failure, "correct that setting", "This machine would refuse %v.", err))
	}
	found = append(found, certificate(p.Host), Kernel(p.Host), listenPort(p.Host.Listen))
	if p.Host.MTU > 0 {
		found = append(found, tunDevice(), overlap(p.Host))
	}
	return append(found, examineNICs(p.Host, nics)...), nil
}

func tunDevice() api.Finding {
	const c check = "tun"
	f, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	switch {
	case errors.Is(err, fs.ErrPermission):
		return c.is(api.Warning, "run doctor as the daemon's user; in a container, pass --device /dev/net/tun, or set userspace.enabled", "This user cannot open /dev/net/tun.")
	case err != nil:
		return c.is(api.Warning, "modprobe tun; in a container, pass --device /dev/net/tun, or set userspace.enabled", "The daemon may be unable to make its device: %v.", err)
	}
	_ = f.Close() // nothing was written
	return c.ok("/dev/net/tun is there.")
}

func listenPort(addr netip.AddrPort) api.Finding {
	const c check = "listen"
	if addr.Port() == 0 {
		return c.ok("The kernel will choose the UDP port.")
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return c.is(api.Warning, fmt.Sprintf("stop that before you start Laneway; see what it is with: ss -ulpn sport = :%d", addr.Port()),
			"Another program holds UDP port %d, perhaps the daemon that this one will replace.", addr.Port())
	case errors.Is(err, fs.ErrPermission):
		return c.is(api.Warning, "give the daemon CAP_NET_BIND_SERVICE, or set a listen.port above 1023", "This user cannot listen on %s.", addr)
	case err != nil:
		return c.is(api.Failure, "set listen.host to an address of this host", "The daemon cannot listen: %v.", err)
	}
	_ = conn.Close() // nothing was sent
	return c.ok("UDP port %d is free.", addr.Port())
}

// tryService listens at another port of the address, since the daemon that this one will replace may hold its own.
func tryService(h api.Host, hostPort string) error {
	addr, err := net.ResolveTCPAddr("tcp", hostPort)
	if err != nil {
		return err
	}
	ip := addr.AddrPort().Addr().Unmap()
	if h.MTU > 0 && slices.ContainsFunc(h.Networks, func(n netip.Prefix) bool { return n.Addr() == ip }) {
		return nil // it comes with the device
	}
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: addr.IP, Zone: addr.Zone})
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		return fmt.Errorf("%s is not an address of this host", ip)
	} else if err != nil {
		return err
	}
	return l.Close()
}

// overlap looks for a local network within the overlay. An interface with the host's own overlay address is a running daemon's.
func overlap(h api.Host) api.Finding {
	const c check = "routes"
	addrs, _ := nldump.Addrs(nil)
	for _, a := range addrs {
		local, err := netip.ParsePrefix(a.IPNet.String())
		if err == nil && !slices.Contains(h.Networks, local) && inOverlay(h, local.Addr()) {
			return c.is(api.Warning, "renumber that network or the overlay", "This host's address %s lies in the overlay, so their routes will collide.", local)
		}
	}
	return c.ok("No local network lies in the overlay.")
}

// release returns the kernel's version, as uname -r does.
func release() string {
	var u unix.Utsname
	_ = unix.Uname(&u) // it fails only for a bad pointer
	return unix.ByteSliceToString(u.Release[:])
}

func kernel(release string, gso bool) api.Finding {
	const c check = "kernel"
	v := make([]int, 3)
	_, _ = fmt.Sscanf(release, "%d.%d.%d", &v[0], &v[1], &v[2]) // a part that is missing stays 0
	if gso && slices.Compare(v, []int{7, 0, 0}) >= 0 && slices.Compare(v, []int{7, 1, 4}) <= 0 {
		return c.is(api.Warning, "run Linux 7.1.5 or later; until then, if this host sends slowly, set listen.gso: false and restart",
			"Linux %s corrupts UDP GSO packets on some network cards, unless your distribution has added the fix. Peers see that as heavy loss.", release)
	}
	return c.ok("Linux %s has no known fault that affects this host.", release)
}

// Kernel knows the releases of Linux that damage what Laneway sends.
func Kernel(h api.Host) api.Finding {
	return kernel(release(), slices.ContainsFunc(h.Offloads, func(o api.Offload) bool { return o.Key == "listen.gso" && o.On }))
}
