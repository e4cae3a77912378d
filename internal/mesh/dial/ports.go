package dial

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// How many alternate source ports each retry to a known address also leaves from, in case the listen port's path is dead. After
// these it is one. A slow host is as silent as a dead path, and Nebula makes a key exchange for each copy, so the wide
// rounds come as late as the 3 s allow. With 7 of 8 paths dead, 1 dial in 500 takes longer.
var (
	urgentAltPorts  = []int{0, 0, 1, 1, 2, 16, 44}
	patientAltPorts = []int{0, 0, 0}
)

// A Nebula with many callers is sent one copy in each crowdGap. One in crowdTurns leaves from the listen port, and the rest from the pool.
const (
	crowdGap   = 450 * time.Millisecond
	crowdTurns = 3
)

// sparesCrowd reports whether the dial has sent its first copy to such a host.
func (dl *Dial) sparesCrowd() bool { return dl.retry.callers == wire.ManyCallers && len(dl.tried) > 0 }

// unexplained reports whether neither other callers nor a NAT can be why the host is silent. One behind a NAT has several addresses.
func (dl *Dial) unexplained() bool {
	open := len(dl.tried) == 1 || dl.answer != nil && dl.answer.NAT == wire.NoNAT
	return open && dl.retry.callers == wire.FewCallers
}

// sendFromAltPorts sends message 1 from alternate source ports too.
func (d *Dialer) sendFromAltPorts(dl *Dial, priority path.Priority, now mono.Time) {
	schedule := patientAltPorts
	if dl.purpose == ForData {
		schedule = urgentAltPorts
	}
	if dl.rounds == 0 {
		d.silent++
	}
	n, probes := 1, 0
	if dl.rounds < len(schedule) && !dl.retry.resumed { // the path may have died in so long a wait
		n = schedule[dl.rounds]
	}
	if dl.rounds++; dl.sparesCrowd() && now.Sub(dl.sent) < crowdGap {
		return
	}
	if dl.retry.crowded = dl.retry.crowded || d.silent > crowdDials; dl.retry.crowded || dl.sparesCrowd() {
		n = min(n, 1)
	} else if n > 1 && !dl.unexplained() && d.calm(dl.began, now) {
		n, probes = 1, n-1
	}
	if port := dl.retry.probing.port; port != 0 {
		d.sendFromPort(dl, port, priority, now)
	}
	// A sheltered peer opens its NAT only to the ports that a lighthouse has named. In a crowd they take every other turn.
	if seen := d.SeenPorts(); n > 0 && len(seen) > 0 && (!dl.retry.crowded || dl.rounds%2 == 0) {
		if d.sendFromPort(dl, seen[dl.rounds/2%len(seen)], priority, now); dl.retry.crowded {
			return
		}
	}
	d.sendFromPool(dl, n, priority, now)
	d.probeFromPool(dl, probes, priority, now)
}

// SeenPorts returns the pool ports that lighthouses see this host at, and so hand out.
func (d *Dialer) SeenPorts() (ports []int) {
	for _, addr := range d.Self.Config.Lighthouse.Hosts {
		if t := d.Table.Primary(addr); t != nil && t.Path().Port != 0 && !slices.Contains(ports, t.Path().Port) {
			ports = append(ports, t.Path().Port)
		}
	}
	return ports
}

// sendFromPool sends message 1 from the next n pool ports.
func (d *Dialer) sendFromPool(dl *Dial, n int, priority path.Priority, now mono.Time) {
	d.byPool(dl, n, priority, func(route plane.Path) { d.send(dl, route, now) }, now)
}

// sendFromPort sends it from one.
func (d *Dialer) sendFromPort(dl *Dial, port int, priority path.Priority, now mono.Time) {
	d.byPort(dl, port, priority, func(route plane.Path) { d.send(dl, route, now) }, now)
}

// byPool is byPort for the next n pool ports.
func (d *Dialer) byPool(dl *Dial, n int, priority path.Priority, send func(plane.Path), now mono.Time) {
	for range min(n, len(d.Self.Ports)-1) {
		pool := dl.pool
		if !d.byPort(dl, pool.NextPooled(len(d.Self.Ports)), priority, send, now) {
			return
		}
		dl.pool = pool
		d.pool.NextPooled(len(d.Self.Ports))
	}
}

// byPort calls send with a port's route to each address that message 1 was last sent to, and reports whether the budget allowed that.
func (d *Dialer) byPort(dl *Dial, port int, priority path.Priority, send func(plane.Path), now mono.Time) bool {
	remotes := dl.tried[:min(len(dl.tried), altPortRemotes)]
	if !d.Budget.Spend(priority, len(remotes), 0, now) {
		return false
	}
	for _, remote := range remotes {
		if routes := d.Self.Routes(remote, dl.attempts); len(routes) > 0 {
			route := routes[port%len(routes)]
			route.Port = port
			send(route)
		}
	}
	return true
}

// calm reports whether a lighthouse has answered our listen port since a time, and no path has lately been found dead.
func (d *Dialer) calm(since, now mono.Time) bool {
	return !d.mesh.DeadPaths(now) && slices.ContainsFunc(d.Self.Config.Lighthouse.Hosts, func(addr netip.Addr) bool {
		t := d.Table.Primary(addr)
		return t != nil && t.Path().Port == 0 && t.Activity().Heard >= since
	})
}
