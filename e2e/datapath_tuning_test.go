package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// recipe returns the code blocks under a heading of a page of the manual.
func recipe(t testing.TB, page, heading string) (blocks []string) {
	t.Helper()
	text, err := os.ReadFile("../docs/" + page)
	check(t, err)
	_, section, _ := strings.Cut(string(text), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	for _, m := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, m[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("%s has no recipe under %q", page, heading)
	}
	return blocks
}

// shell runs a script on n's host, in n's directory. Its laneway command talks to n.
func (n node) shell(script string) error {
	prelude := fmt.Sprintf("cd %q; laneway() { %q \"$@\" --socket %q; }\n", n.File(""), n.Binary(), n.Socket())
	out, err := n.Host.Run(n.t.Context(), "bash", "-e", "-o", "pipefail", "-c", prelude+script)
	if err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

// settingsOf reads a fragment of a configuration, two levels deep.
func settingsOf(t testing.TB, fragment string) lab.Settings {
	t.Helper()
	var sections map[string]map[string]any
	check(t, yaml.Unmarshal([]byte(fragment), &sections))
	settings := lab.Settings{}
	for section, keys := range sections {
		for key, value := range keys {
			settings[section+"."+key] = value
		}
	}
	return settings
}

func TestTuningJumboFrames(t *testing.T) {
	t.Parallel()
	steps, o := recipe(t, "tuning.md", "Jumbo frames"), software(t, ours)
	o.Settings = lab.Settings{"tun.mtu": 1300}
	_, nodes := newFleet(t, lab.Options{MTU: 9000}, o, o)
	for _, n := range nodes {
		check(t, n.shell("ip link set eth0 mtu 1500"))
	}
	nodes[0].reach(nodes[1], patience)
	for _, n := range nodes {
		check(t, errors.Join(n.Configure(settingsOf(t, steps[0])), n.shell(steps[1])))
	}
	eventually(t, patience, func() error { return nodes[0].shell("ping -c 1 -W 1 -M do -s 8909 100.64.0.2") })
}

func TestTuningLanewayInAContainer(t *testing.T) {
	t.Parallel()
	var kept []int
	for _, m := range regexp.MustCompile(`--cap-add (\w+)`).FindAllStringSubmatch(recipe(t, "tuning.md", "Laneway in a container")[0], -1) {
		kept = append(kept, map[string]int{"NET_ADMIN": unix.CAP_NET_ADMIN, "BPF": unix.CAP_BPF}[m[1]])
	}
	l, nodes := newFleet(t, lab.Options{}, software(t, ours))
	h, err := l.AddHost(lab.HostOptions{NAT: lab.PortPreserving})
	check(t, err)
	o := software(t, ours)
	o.Limits.DropCaps = lab.CapsExcept(kept...)
	container := startNode(t, h, o)
	defer startLoad(t, container.v4(), nodes[0].v4(), modestTCP, traffic.UDPOptions{}).finish()
	eventually(t, patience, func() error { return container.spreadsOver(4) })
	if offloads := container.status().Host.Offloads; !slices.Contains(offloads, api.Offload{Key: "tun.steering", Allowed: true, On: true}) {
		t.Errorf("offloads: %+v", offloads)
	}
}

func TestTuningContainersBehindLaneway(t *testing.T) {
	t.Parallel()
	steps := recipe(t, "tuning.md", "Containers behind Laneway")
	caller, host := software(t, ours), software(t, ours)
	host.Cert.UnsafeNetworks, host.Settings = []netip.Prefix{netip.MustParsePrefix("172.16.1.0/24")}, settingsOf(t, steps[1])
	caller.Cert.Groups, caller.Settings = []string{"render"}, settingsOf(t, steps[2])
	_, nodes := newFleet(t, lab.Options{}, caller, host)
	container, err := nodes[1].Host.AddLANHost()
	check(t, errors.Join(err, nodes[1].Host.Sysctl("net.ipv4.ip_forward=0"), nodes[1].shell(steps[0])))
	defer startLoad(t, nodes[0].v4(), container.At(container.Addr), modestTCP, traffic.UDPOptions{}).finish()
	eventually(t, patience, func() error { return nodes[0].spreadsOver(4) })
}

// spreadsOver requires that `laneway flows` shows TCP data on so many lanes.
func (n node) spreadsOver(lanes int) error {
	flows, used := commandJSON[api.Sample](n, "flows", "--duration", "200ms").Flows, map[int]bool{}
	for _, f := range flows {
		if f.Proto == "tcp" && f.Rate > 8*1000*f.PacketRate {
			used[f.Lane] = true
		}
	}
	if len(used) < lanes {
		return fmt.Errorf("data is on %d lanes: %+v", len(used), flows)
	}
	return nil
}

// runsOnManyLanes runs a job to its end, and requires that it used at least four lanes at once.
func (n node) runsOnManyLanes(job string) {
	n.t.Helper()
	done := make(chan error, 1)
	go func() { done <- n.shell(job) }()
	for narrow := n.spreadsOver(4); narrow != nil; narrow = n.spreadsOver(4) {
		if len(done) > 0 {
			n.t.Fatal(narrow, <-done)
		}
	}
	check(n.t, <-done)
}

func (n node) awaitListener(port int) {
	n.t.Helper()
	eventually(n.t, patience, func() error { return n.shell(fmt.Sprintf("ss -Hltn sport = :%d | grep .", port)) })
}

func TestTuningOneJobOnManyLanes(t *testing.T) {
	t.Parallel()
	const part = 3 << 20 // over a second on one path
	data := make([]byte, 8*part)
	_, _ = rand.Read(data)
	same := func(t *testing.T, path string, want []byte) {
		t.Helper()
		if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s differs: %v", path, err)
		}
	}
	for heading, run := range map[string]func(t *testing.T, steps []string, client, server node){
		"MPTCP": func(t *testing.T, steps []string, client, server node) {
			served := make(chan error, 1)
			go func() { served <- server.shell(steps[0]) }()
			server.awaitListener(5201)
			client.runsOnManyLanes(steps[1])
			check(t, <-served)
		},
		"Parallel rsync": func(t *testing.T, steps []string, client, server node) {
			from, to := t.TempDir(), t.TempDir()
			for i := range 8 {
				check(t, os.WriteFile(filepath.Join(from, fmt.Sprint("frame ", i)), data[i*part:][:part], 0o600))
			}
			check(t, os.WriteFile(server.File("rsyncd.conf"), []byte("reverse lookup = no\n[frames]\nuid = 0\nread only = no\npath = "+to), 0o600))
			_, err := server.Host.Spawn(exec.Command("rsync", "--daemon", "--no-detach", "--config", server.File("rsyncd.conf")), lab.Limits{})
			check(t, err)
			server.awaitListener(873)
			client.runsOnManyLanes("cd " + from + "\n" + steps[0])
			for i := range 8 {
				same(t, filepath.Join(to, fmt.Sprint("frame ", i)), data[i*part:][:part])
			}
		},
		"Ranged HTTP": func(t *testing.T, steps []string, client, server node) {
			listener, err := server.Host.Listen(8000)
			check(t, err)
			web := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data[3:]))
			})}
			go func() { _ = web.Serve(listener) }()
			defer web.Close()
			client.runsOnManyLanes("export no_proxy='*'\n" + steps[0])
			same(t, client.File("scene.cache"), data[3:])
		},
	} {
		t.Run(heading, func(t *testing.T) {
			t.Parallel()
			_, client, server := newPair(t, lab.Options{Path: lab.Path{Rate: 20 * lab.Mbit}}, ours, ours)
			run(t, recipe(t, "tuning.md", heading), client, server)
		})
	}
}
