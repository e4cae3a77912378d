package drill

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"go.yaml.in/yaml/v3"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

const startLimit = 30 * time.Second

// host is a Host that runs on this machine.
type host struct {
	*Host
	machine     lab.Machine
	serves      bool // files
	binary      string
	config, log string
	api         *api.Client
	socket      string
	// changing keeps a reload apart from a start or a kill.
	changing  sync.Mutex
	blocklist []string
	process   *lab.Process
	// restarting can outlast its fault by many seconds, as all of a busy machine's devices share one lock.
	restarting sync.WaitGroup
}

func (r *run) newHost(planned *Host) (*host, error) {
	ns, err := r.gateway.add(planned.Public.Port())
	if err != nil {
		return nil, err
	}
	dir := r.gateway.lab.Dir
	socket := filepath.Join(dir, fmt.Sprint(planned.Public.Port(), ".sock"))
	h := &host{Host: planned, machine: ns.Machine, binary: r.Laneway, api: api.NewClient(socket), socket: socket, config: socket + ".yml", log: socket + ".log"}
	h.api.Timeout = startLimit
	h.serves = slices.ContainsFunc(r.plan.Popular, func(i int) bool { return &r.plan.Hosts[i] == planned })
	if !h.Laneway {
		h.binary = r.Nebula[len(r.hosts)%len(r.Nebula)]
	}
	if r.Logs != "" {
		h.log = filepath.Join(r.Logs, h.Overlay.String()+".log")
	}
	return h, r.configure(h)
}

func (r *run) configure(h *host) error {
	text, err := yaml.Marshal(r.plan.config(h))
	if err != nil {
		return err
	}
	return os.WriteFile(h.config, text, 0o600)
}

// config is untuned, and the same for both kinds of daemon.
func (p *Plan) config(h *host) map[string]any {
	type section = map[string]any
	static, lighthouses := section{}, []string{}
	for _, l := range p.Hosts {
		if l.Role == Finder && h.Role != Finder {
			static[l.Overlay.String()], lighthouses = []string{l.Public.String()}, append(lighthouses, l.Overlay.String())
		}
	}
	open, port := "on-demand", h.Public.Port()
	if p.Always {
		open = "always"
	}
	allowAll := []section{{"port": "any", "proto": "any", "host": "any"}}
	return section{
		"pki":             section{"ca": p.CA, "cert": h.Cert, "key": h.Key, "blocklist": h.blocklist},
		"static_host_map": static,
		"lighthouse": section{
			"am_lighthouse": h.Role == Finder, "hosts": lighthouses,
			// The private address means something else on every other machine.
			"local_allow_list": section{"0.0.0.0/0": false, "::/0": false},
		},
		"listen":   section{"host": "0.0.0.0", "port": port},
		"tun":      section{"dev": lab.TUN},
		"firewall": section{"inbound": allowAll, "outbound": allowAll},
		"lanes":    section{"open": open, "ports": fmt.Sprintf("%d-%d", port+1, port+poolPorts)},
		"control":  section{"socket": h.socket},
	}
}

func (h *host) endpoint() traffic.Endpoint { return h.machine.At(h.Overlay) }

// start returns when the daemon's device has its route.
func (h *host) start(ctx context.Context) error {
	h.changing.Lock()
	defer h.changing.Unlock()
	log, err := os.OpenFile(h.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(h.binary, "-config", h.config)
	cmd.Stdout, cmd.Stderr = log, log
	if h.process, err = h.machine.Spawn(cmd, lab.Limits{}); err != nil {
		return fmt.Errorf("start %s: %w", h.Name, err)
	}
	for began := time.Now(); !h.routed() && traffic.Sleep(ctx, 20*time.Millisecond); {
		if !h.process.Running() || time.Since(began) > startLimit {
			text, _ := os.ReadFile(h.log) // only to explain the failure
			return fmt.Errorf("%s did not start:\n%s", h.Name, text[max(0, len(text)-1000):])
		}
	}
	return nil
}

// routed does not ask netlink. That would take the lock that all of the machine's daemons need to make their devices.
func (h *host) routed() bool {
	proc, err := procfs.NewFS(fmt.Sprint("/proc/", h.process.Pid()))
	if err != nil {
		return false
	}
	routes, _ := proc.NetRoute() // none, if the daemon has died
	return slices.ContainsFunc(routes, func(r procfs.NetRouteLine) bool { return r.Iface == lab.TUN })
}

// stop lets the daemon close its tunnels. How it exits is not under test.
func (h *host) stop() {
	defer time.AfterFunc(startLimit, h.process.Kill).Stop()
	_ = h.process.Signal(syscall.SIGTERM)
	_ = h.process.Wait()
}
