package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"laneway/internal/lab"
	"laneway/internal/lab/fileserver"
)

// mode says what the clients lack.
type mode struct {
	userspace, serverToo bool
	relayed, noUDP       bool
}

var modes = map[string]mode{
	"tun": {}, "user": {userspace: true}, "users": {userspace: true, serverToo: true},
	"relay": {relayed: true}, "tcp": {relayed: true, noUDP: true}, "neither": {userspace: true, relayed: true, noUDP: true},
}

const serverPort, socksPort, httpPort, forwardPort = 7000, 1080, 3128, 7001

// node is a host, and its daemon's address and control socket.
type node struct {
	*lab.Host
	addr   netip.Addr
	socket string
}

// site is a hub, a server and some clients.
type site struct {
	*lab.Lab
	mode
	program   string
	hub       *lab.Host
	server    node
	clients   []node
	processes []*lab.Process
	began     time.Time // when the clients were started
	dials     []dial    // one for each client
	figures   figures
}

func newSite(program string, m mode, o lab.Options, clients int) *site {
	o.Hosts = 2 + clients
	o.Host = func(i int) (h lab.HostOptions) {
		if i >= 2 && m.relayed {
			h.NAT = lab.PortPreserving
		}
		return h
	}
	s := &site{Lab: must(lab.New(o)), mode: m, program: program, figures: figures{}, processes: make([]*lab.Process, o.Hosts)}
	s.hub = s.Hosts[0]
	for _, h := range s.Hosts {
		if *outer != "" {
			check(fileserver.SetCongestion(h, *outer))
		}
		if h.Index >= 2 && m.noUDP {
			check(h.BlockUDP())
		}
	}
	if m.relayed {
		check(s.Partition(s.Hosts[1:2], s.Hosts[2:]))
	}
	start := s.startLaneway
	if must(os.Stat(program)).IsDir() {
		start = s.startTailscale
		s.processes[0] = must(s.hub.Spawn(exec.Command(filepath.Join(program, "tscontrol"), s.hub.Underlay().String()), lab.Limits{}))
	} else {
		start(s.hub, false)
	}
	time.Sleep(300 * time.Millisecond)
	s.server = start(s.Hosts[1], m.serverToo)
	time.Sleep(time.Second)
	s.began = time.Now()
	s.clients = make([]node, clients)
	var all sync.WaitGroup
	for i := range s.clients {
		all.Go(func() { s.clients[i] = start(s.Hosts[2+i], m.userspace) })
	}
	all.Wait()
	return s
}

func (s *site) startLaneway(h *lab.Host, userspace bool) node {
	o := lab.DaemonOptions{Binary: s.program, Lighthouses: s.Hosts[:1], Settings: lab.Settings{}}
	if s.relayed {
		o.Relays = s.Hosts[:1]
	}
	if h == s.hub {
		o.Settings["relay.tcp_listen"] = 443
	} else if s.noUDP && h.Index >= 2 {
		o.Settings["relay.tcp_remotes"] = map[string]string{s.hub.Overlay.String(): s.hub.Underlay().String() + ":443"}
	}
	if len(s.Hosts) > 3 && h.Index >= 2 {
		o.Settings = o.Settings.With(lab.Small())
	}
	if userspace {
		forward := fmt.Sprintf("%d:%v:%d", forwardPort, s.Hosts[1].Overlay, serverPort)
		o.Limits.DropCaps, o.Settings = lab.CapsExcept(), o.Settings.With(lab.Settings{
			"userspace.enabled": true, "tun.disabled": true, "userspace.socks5": socksPort, "userspace.http_proxy": httpPort,
			"userspace.forward": []string{forward, forward + "/udp"}, "userspace.expose": []string{fmt.Sprint(serverPort), fmt.Sprint(serverPort, "/udp")},
		})
	}
	d := must(h.Start(o))
	s.processes[h.Index] = d.Process()
	return node{h, h.Overlay, d.Socket()}
}

func (s *site) startTailscale(h *lab.Host, userspace bool) node {
	dir := filepath.Join(s.Dir, h.Name)
	socket := dir + ".sock"
	daemon := exec.Command(filepath.Join(s.program, "tailscaled"), "--statedir", dir, "--state", "mem:", "--socket", socket, "--no-logs-no-support")
	if userspace {
		daemon.Args = append(daemon.Args, "--tun", "userspace-networking", "--socks5-server", fmt.Sprint("127.0.0.1:", socksPort))
	}
	s.processes[h.Index] = must(h.Spawn(daemon, lab.Limits{}))
	for _, err := os.Stat(socket); err != nil; _, err = os.Stat(socket) {
		time.Sleep(5 * time.Millisecond)
	}
	ask := func(args ...string) string {
		return strings.TrimSpace(must(h.Run(context.Background(), filepath.Join(s.program, "tailscale"), append([]string{"--socket", socket}, args...)...)))
	}
	ask("up", "--login-server", "http://"+s.hub.Underlay().String()+":9911", "--netfilter-mode", "off", "--timeout", "30s")
	return node{h, netip.MustParseAddr(ask("ip", "-4")), socket}
}

// cpu returns the seconds that the daemons have taken, the hub's included.
func (s *site) cpu() (seconds float64) {
	for _, p := range s.processes {
		seconds += must(p.CPUTime()).Seconds()
	}
	return seconds
}

func (s *site) peakMemory() (bytes float64) {
	for _, p := range s.processes {
		bytes = max(bytes, float64(must(must(procfs.NewProc(p.Pid())).NewStatus()).VmHWM))
	}
	return bytes
}
