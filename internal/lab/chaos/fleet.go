package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// linksEach is how many links a Laneway host has in a run that fails them.
const linksEach = 2

func hostName(index int) string { return fmt.Sprint([]string{"laneway", "stock"}[index%2], index/2) }

// natOf puts the last two Laneway hosts behind NATs that leave them only a relay to each other.
// The first is that relay and the fleet's lighthouse, so a fleet with fewer than three has no NAT.
func natOf(index, hosts int) lab.NAT {
	last := (hosts - 1) &^ 1
	if last < 4 {
		return lab.NoNAT
	}
	return map[int]lab.NAT{last - 2: lab.PortPreserving, last: lab.RandomPorts}[index]
}

func (r *run) behindNAT(h *lab.Host) bool {
	return r.isRented(h) || natOf(h.Index, r.Hosts) != lab.NoNAT
}

// staticHosts lists every link of the public hosts. Pairs take turns to know each other by IPv4 and by IPv6.
func (r *run) staticHosts(of *lab.Host) map[string][]string {
	known := map[string][]string{}
	for _, h := range r.lab.Hosts {
		if h == of || r.behindNAT(h) {
			continue
		}
		for _, link := range h.Links {
			addr := []netip.Addr{link.Addr4(), link.Addr6()}[(of.Index/2+h.Index/2)%2]
			known[h.Overlay.String()] = append(known[h.Overlay.String()], netip.AddrPortFrom(addr, lab.Port).String())
		}
	}
	return known
}

func (o Options) network() lab.Options {
	path := lab.Path{Rate: o.PathRate}
	if o.RoundTrip > 0 {
		path.Queue, path.Cross, path.Delay, path.Jitter = 12*time.Millisecond, o.PathRate/10, o.RoundTrip/2, time.Millisecond
	}
	return lab.Options{Paths: paths, Seed: o.Seed, Plain: o.RoundTrip > 0, Path: path, IPv6: true}
}

func (r *run) addHosts() (hosts []Host, err error) {
	for i := range r.Hosts {
		o := lab.HostOptions{Name: hostName(i), NAT: natOf(i, r.Hosts)}
		if slices.Contains(r.Faults, Links) && i%2 == 0 && o.NAT == lab.NoNAT && !r.record.IsControl {
			routings := []lab.Routing{lab.Metrics, lab.SourceRules, lab.ECMP}
			o.Links, o.Routing = make([]lab.LinkOptions, linksEach), routings[(r.Seed+uint64(i/2))%uint64(len(routings))]
		}
		if r.Light {
			o.NATTimeout = natTimeout
		}
		if _, err := r.lab.AddHost(o); err != nil {
			return nil, err
		}
		hosts = append(hosts, Host{Name: o.Name})
	}
	if !r.Rented {
		return hosts, nil
	}
	for _, h := range rentedHosts {
		if _, err := r.lab.AddHost(lab.HostOptions{Name: h.Name, NAT: lab.PortPreserving}); err != nil {
			return nil, err
		}
	}
	return append(hosts, rentedHosts...), nil
}

func (r *run) startFleet() error {
	hosts, err := r.addHosts()
	if err != nil {
		return err
	}
	for _, h := range r.lab.Hosts {
		host, binary := hosts[h.Index], r.Binary
		if host.Laneway = r.underTest(h) && !r.record.IsControl; !host.Laneway {
			host = Host{Name: h.Name}
			if host.Version, binary, err = r.nebula(h.Index / 2); err != nil {
				return err
			}
		}
		hub := r.lab.Hosts[:1]
		o := lab.DaemonOptions{Binary: binary, Lighthouses: hub, Settings: lab.Settings{"static_host_map": r.staticHosts(h)}}
		if h == hub[0] || r.behindNAT(h) {
			o.Relays = hub
		}
		if host.Laneway {
			o.Settings["lanes.stripe"] = h.Index/2%2 == 1
			o.Settings = o.Settings.With(r.Settings)
			if err := r.confine(h, host, &o); err != nil {
				return err
			}
		}
		if host.Laneway && r.Logs != "" {
			o.Settings["logging.level"] = "debug" // which has every move
		}
		d, err := h.Start(o)
		if err != nil {
			return err
		}
		r.record.Hosts, r.daemons = append(r.record.Hosts, host), append(r.daemons, d)
	}
	r.Diary = NewDiary(time.Now(), r.Progress)
	r.record.Start = r.start
	r.Say(fmt.Sprintf("seed %d: %d hosts on %d paths of %v", r.Seed, len(hosts), paths, r.PathRate))
	return nil
}

// nebula returns the release of the nth Nebula host. The seed decides which comes first.
func (r *run) nebula(n int) (name, binary string, err error) {
	pick := func(list []string) string { return list[(r.Seed+uint64(n))%uint64(len(list))] }
	if len(r.Nebula) > 0 {
		return filepath.Base(pick(r.Nebula)), pick(r.Nebula), nil
	}
	name = pick(binaries.Versions())
	binary, err = binaries.Binary(name)
	return name, binary, err
}

// countRoutes records how the Laneway hosts now reach their peers.
func (r *run) countRoutes(ctx context.Context) error {
	for _, d := range r.lanewayDaemons() {
		status, err := d.API().Status(ctx)
		if err != nil {
			return fmt.Errorf("status of %s: %w", d.Host.Name, err)
		}
		for _, p := range status.Peers {
			switch routes := &r.record.Routes; {
			case p.Relay.IsValid():
				routes.Relayed++
			case p.Base.Remote.Addr().Is6():
				routes.IPv6++
			default:
				routes.IPv4++
			}
		}
	}
	return nil
}

func (r *run) lanewayDaemons() []*lab.Daemon {
	return slices.DeleteFunc(slices.Clone(r.daemons), func(d *lab.Daemon) bool { return !r.record.laneway(d.Host.Name) })
}

func (r *run) keepLogs() error {
	if r.Logs == "" {
		return nil
	}
	errs := []error{os.MkdirAll(r.Logs, 0o755)}
	for _, d := range r.daemons {
		errs = append(errs, os.WriteFile(filepath.Join(r.Logs, d.Host.Name+".log"), []byte(d.Log()), 0o600))
	}
	return errors.Join(errs...)
}
