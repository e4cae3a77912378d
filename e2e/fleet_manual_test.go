package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
)

// fleetPrelude gives each host's /etc/laneway a directory of its own. The wait for renewed tunnels is cut to fit briskChecks.
const fleetPrelude = `
push() { cp "$1" "../${2%%:*}/${2##*/}"; }
on() { local host=$1; shift; set -- "${@/\/etc\/laneway/../$host}"; if [ "$2" = reload ]; then "$@" --socket "../$host/control.sock"; else "$@"; fi; }
sleep() { command sleep 3; }
laneway() { "$LANEWAY" "$@"; }
`

func TestFleetPageEnrolsRevokesAndRenews(t *testing.T) {
	t.Parallel()
	l, binary := lab.ForTest(t, lab.Options{Hosts: 4}), software(t, ours).Binary
	names := []string{"north", "south", "render-1", "render-2"}
	file := func(parts ...string) string { return filepath.Join(l.Dir, filepath.Join(parts...)) }
	for _, name := range append(names, "ca") {
		check(t, os.Mkdir(file(name), 0o700))
		check(t, os.WriteFile(file(name, "lab.yml"), fmt.Appendf(nil,
			"control: {socket: %s}\ntimers: {connection_alive_interval: 1}\nroutines: 2", file(name, "control.sock")), 0o600))
	}
	addresses := strings.NewReplacer("192.0.2.1", l.Hosts[0].Underlay().String(), "198.51.100.1", l.Hosts[1].Underlay().String())
	run := func(heading, variables string) {
		t.Helper()
		script := fmt.Sprintf("cd %s; LANEWAY=%s; %s%s%s", file("ca"), binary, variables, fleetPrelude, addresses.Replace(recipe(t, "fleet.md", heading)[0]))
		if out, err := l.Hosts[0].Run(t.Context(), "bash", "-e", "-o", "pipefail", "-c", script); err != nil {
			t.Fatalf("%s: %v\n%s", heading, err, out)
		}
	}
	status := func(host int) *api.Status {
		t.Helper()
		s, err := api.NewClient(file(names[host], "control.sock")).Status(t.Context())
		check(t, err)
		return s
	}
	reaches := func(from, to int, wait time.Duration) bool {
		overlay := func(host int) netip.Addr { return netip.AddrFrom4([4]byte{10, 42, 0, byte(1 + host)}) }
		return answers(t, l.Hosts[from].At(overlay(from)), overlay(to), wait)
	}

	run("Enrolment", "")
	run("Enrolment", "")
	run("Rollout", "host=north")
	for i, name := range names {
		_, err := l.Hosts[i].Spawn(exec.Command(binary, "-config", file(name)), lab.Limits{})
		check(t, err)
		eventually(t, patience, func() error {
			s, err := api.NewClient(file(name, "control.sock")).Status(t.Context())
			if err == nil && slices.ContainsFunc(s.Host.Lighthouses, func(l api.Lighthouse) bool { return !l.Connected }) {
				err = errors.New(name + " lacks a lighthouse")
			}
			return err
		})
	}
	if !reaches(2, 3, patience) || len(status(2).Host.Lighthouses) != 2 {
		t.Fatal("the enrolled hosts do not talk through two lighthouses")
	}

	const rest = `hosts="north south render-1"`
	run("Revocation", rest+"; lost=render-2")
	if digest := func(host int) string { return status(host).Host.BlocklistDigest }; digest(0) != digest(2) || digest(0) == digest(3) {
		t.Errorf("the digests %s, %s and %s do not show who has the blocklist", digest(0), digest(2), digest(3))
	}
	if reaches(3, 2, 400*time.Millisecond) {
		t.Error("the revoked host is still admitted")
	}

	before, revoked := status(2).Host, file("ca", "render-2.crt")
	was, _ := os.ReadFile(revoked)
	run("Renewal", rest)
	after := status(2).Host
	if after.Certificate.Fingerprint == before.Certificate.Fingerprint || after.AuthoritiesDigest == before.AuthoritiesDigest ||
		!slices.Equal(after.Certificate.Groups, []string{"render"}) || after.AuthoritiesDigest != status(0).Host.AuthoritiesDigest {
		t.Errorf("renewal turned %+v into %+v", before, after)
	}
	if is, _ := os.ReadFile(revoked); string(is) != string(was) || !reaches(2, 0, patience) || !reaches(2, 1, patience) {
		t.Error("the revoked host was renewed, or the others no longer talk")
	}

	run("Revocation", `hosts=north; lost=render-1`)
	if n := status(0).Host.BlocklistEntries; n != 3 {
		t.Errorf("the blocklist has %d entries, want render-2's and both of render-1's", n)
	}
}
