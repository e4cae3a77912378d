package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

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
