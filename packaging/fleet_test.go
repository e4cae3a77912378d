package packaging

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// fleetScript returns the first block of shell under a heading of the page on fleets.
func fleetScript(t *testing.T, heading string) string {
	t.Helper()
	m := regexp.MustCompile("(?s)\n## " + heading + "\n.*?```sh\n(.*?)```").FindStringSubmatch(read(t, "../docs/fleet.md"))
	if m == nil {
		t.Fatalf("fleet.md has no script under %q", heading)
	}
	return m[1]
}

// fleet is four machines, and a fifth host that keeps the CA and reaches them by SSH.
type fleet struct {
	t        *testing.T
	admin    *lab.Host
	dir      string
	machines map[string]*machine
}

// adminPrelude has OpenSSH use the test's own key and names. The wait for renewed tunnels is cut to fit the hosts' timers.
const adminPrelude = `timeout() { command timeout "${@:1:3}" -F ssh_config "${@:4}"; }; sleep() { command sleep 3; }`

func bootFleet(t *testing.T, names ...string) *fleet {
	l := lab.ForTest(t, lab.Options{Hosts: len(names) + 1})
	f := &fleet{t: t, admin: l.Hosts[len(names)], dir: t.TempDir(), machines: map[string]*machine{}}
	f.must("ssh-keygen -q -t ed25519 -N '' -f id")
	config := "IdentityFile id\nUserKnownHostsFile known_hosts\nStrictHostKeyChecking accept-new\nBatchMode yes\nKexAlgorithms curve25519-sha256\n"
	for i, name := range names {
		m := boot(t, l, l.Hosts[i])
		m.write("/root/.ssh/authorized_keys", f.file("id.pub"))
		m.write("/etc/laneway/lab.yml", "timers: {connection_alive_interval: 1}\nroutines: 2")
		f.machines[name], config = m, config+fmt.Sprintf("Host %s\nHostName %s\n", name, m.Underlay4())
	}
	f.write("ssh_config", config)
	f.write("fleet.sh", fleetScript(t, "The functions"))
	return f
}

func (f *fleet) file(name string) string { return read(f.t, filepath.Join(f.dir, name)) }

func (f *fleet) write(name, text string) {
	check(f.t, os.WriteFile(filepath.Join(f.dir, name), []byte(text), 0o600))
}

// try runs a script as if it were pasted into a shell, where no failure stops the next line.
func (f *fleet) try(script string) error {
	binary, err := binaries.Laneway()
	check(f.t, err)
	_, err = f.admin.Run(f.t.Context(), "env", "-C", f.dir, "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"), "bash", "-c", adminPrelude+"\n"+script)
	return err
}

func (f *fleet) must(script string) {
	f.t.Helper()
	check(f.t, f.try(script))
}

func (f *fleet) fails(script, says string) {
	f.t.Helper()
	if err := f.try(script); err == nil || !strings.Contains(err.Error(), says) {
		f.t.Fatalf("want a failure that says %q, got %v", says, err)
	}
}

func TestFleetPage(t *testing.T) {
	t.Parallel()
	f := bootFleet(t, "north", "south", "render-1", "render-2")
	north, south, render, lost := f.machines["north"], f.machines["south"], f.machines["render-1"], f.machines["render-2"]
	const off, on = "systemctl stop ssh laneway", "systemctl start ssh laneway"
	const update = ". ./fleet.sh; update "
	enrolment := strings.NewReplacer("192.0.2.1", north.Underlay4().String(), "198.51.100.1", south.Underlay4().String()).Replace(fleetScript(t, "Enrolment"))
	revocation, rotation := fleetScript(t, "Revocation"), fleetScript(t, "A new CA")
	blocked := func(m *machine) int { return m.status().Host.BlocklistEntries }

	south.run(off)
	f.fails(enrolment, "Not updated: south")
	south.run("systemctl start ssh")
	f.must(enrolment)
	for _, name := range []string{"north", "south", "render-1", "render-2"} {
		f.must("host=" + name + "\n" + fleetScript(t, "Rollout"))
	}
	if lost.reach(render); len(render.status().Host.Lighthouses) != 2 {
		t.Error("an enrolled host does not have both lighthouses")
	}

	f.fails("lost=rendre-2\n"+revocation, `No certificate here is named "rendre-2"`)
	south.run(off)
	f.fails("lost=render-2\n"+revocation, "Not updated: south")
	if lost.ping(render) == nil || lost.ping(north) == nil {
		t.Error("the revoked host is still admitted")
	}
	if digest := func(m *machine) string { return m.status().Host.BlocklistDigest }; digest(north) != digest(render) || digest(north) == digest(lost) {
		t.Error("the digests do not show who has the blocklist")
	}

	good := f.file("blocklist.yml")
	f.write("blocklist.yml", good+"    - abc123\n")
	f.fails(update+"north", "abc123")
	north.run("systemctl restart laneway")
	f.write("blocklist.yml", good)

	// A host that is off stops a change of CA before anything has changed that it depends on.
	key, revoked, before := f.file("ca.key"), f.file("render-2.crt"), render.status().Host
	f.fails(rotation, "Not updated: south")
	south.run(on)
	if render.reach(south); f.file("ca.key") != key || blocked(south) != 0 {
		t.Fatal("the CA's key has changed, or the host that was off has a blocklist")
	}
	south.run(off)
	f.must("skip=south\n" + rotation)
	south.run(on)
	f.must(update + "south")
	render.reach(north)
	render.reach(south)
	after := render.status().Host
	if after.Certificate.Fingerprint == before.Certificate.Fingerprint || after.AuthoritiesDigest == before.AuthoritiesDigest ||
		!slices.Equal(after.Certificate.Groups, []string{"render"}) || after.AuthoritiesDigest != south.status().Host.AuthoritiesDigest || blocked(south) != 1 {
		t.Errorf("the new CA turned %+v into %+v", before, after)
	}
	if kept, _ := filepath.Glob(filepath.Join(f.dir, "retired-ca.*", "ca.key")); len(kept) != 1 || read(t, kept[0]) != key || f.file("render-2.crt") != revoked {
		t.Error("the old CA's key is lost, or the revoked host was renewed")
	}
	f.must(fleetScript(t, "Renewal"))

	// A host that is enrolled later gets the blocklist, and an address of its own.
	lost.run("systemctl stop laneway; rm /etc/laneway/config.yml")
	f.write("ssh_config", strings.Replace(f.file("ssh_config"), "render-2", "render-3", 1))
	f.must(strings.ReplaceAll(enrolment, "render-2", "render-3"))
	lost.run("systemctl start laneway")
	if lost.reach(render); blocked(lost) != 1 || lost.status().Host.Networks[0].String() != "10.42.0.5/16" {
		t.Errorf("the new host is %+v", lost.status().Host)
	}

	// A daemon that reads config.yml alone would pass a reload, and go on admitting the lost host.
	south.run("echo LANEWAY_CONFIG=/etc/laneway/config.yml >/etc/default/laneway; systemctl restart laneway")
	f.fails("lost=render-1\n"+revocation, "does not run from the directory")
	if blocked(north) != 3 {
		t.Errorf("the blocklist has %d entries, want render-2's and both of render-1's", blocked(north))
	}
}
