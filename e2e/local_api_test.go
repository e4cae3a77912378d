package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// serveCtl gives n a socket for ctl, from its next reload or upgrade.
func (n node) serveCtl() {
	check(n.t, n.Configure(lab.Settings{"local_api.control.socket": n.File("ctl.sock")}))
}

func (n node) ctl(words string) (string, error) {
	return n.Host.Run(n.t.Context(), n.Binary(), append(strings.Fields("ctl "+words), "-socket", n.File("ctl.sock"))...)
}

// awaitCtl repeats a command until it succeeds and prints want.
func (n node) awaitCtl(words, want string) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		out, err := n.ctl(words)
		if err == nil && !strings.Contains(out, want) {
			return errors.New(words + " printed " + out)
		}
		return err
	})
}

func TestCtlMakesMovesAndClosesTunnels(t *testing.T) {
	t.Parallel()
	for _, version := range []string{ours, binaries.Latest} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			l := lab.ForTest(t, lab.Options{Hosts: 2})
			a, b := startNode(t, l.Hosts[0], software(t, ours)), startNode(t, l.Hosts[1], software(t, version))
			addr, underlay := b.Host.Overlay.String(), b.Host.Underlay().String()
			a.serveCtl()
			check(t, a.Reload())
			for closes, flag := range []string{"-local-only ", ""} {
				a.awaitCtl("create-tunnel -address "+underlay+":4242 "+addr, "Created")
				a.awaitCtl("print-tunnel -json "+addr, `"currentRemote":"`+underlay+`:4242"`)
				a.awaitCtl("list-hostmap", "["+addr+"]: ["+underlay+":4242")
				a.awaitCtl("list-lighthouse-addrmap", `"learned":["`+underlay+`:4242"]`)
				a.reach(b, patience)
				a.awaitCtl("close-tunnel "+flag+addr, "Closed")
				if sent := a.counter("tx_close"); (sent > 0) != (closes > 0) {
					t.Errorf("%d closes were sent after close-tunnel %s", sent, flag)
				}
			}
			a.reach(b, patience)
			if _, err := a.ctl("change-remote -address " + addr + ":4242 " + addr); err == nil {
				t.Error("a tunnel was moved into the overlay")
			}
			a.awaitCtl("change-remote -address "+underlay+":4243 "+addr, "Changed")
			a.awaitCtl("log-format json", "json")
			a.awaitCtl("reload -json", `"ok":true`)
			a.awaitCtl("log-format", "text")
			b.reach(a, patience) // although nothing listens at that port
			wantOutput(t, a.Log(), ":4243.*the operator chose")
		})
	}
}

func TestCtlShowsARelayedPair(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	relay := s.addRelay(ours)
	a, b := s.addBehind(inTheOpen, "a", ours), s.addBehind(inTheOpen, "b", ours)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	a.reach(b, patience)
	for role, n := range map[string]node{"terminal": a, "forwarding": relay} {
		n.serveCtl()
		check(t, n.Reload())
		n.awaitCtl("print-relays", `{"Type":"`+role+`","State":"established","PeerAddr":"`+b.Host.Overlay.String())
	}
	a.awaitCtl("print-tunnel "+b.Host.Overlay.String(), `"currentRemote":"","currentRelaysToMe":["`+relay.Host.Overlay.String())
}

func TestCtlOutlastsUpgrades(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, replaceableBuild(t, binaries.LastRelease), software(t, ours))
	a, question := n[0], "identity -json "+n[1].Host.Overlay.String()
	a.reach(n[1], patience)
	fingerprint := n[1].status().Host.Certificate.Fingerprint
	a.serveCtl()
	for range 2 {
		a.upgradeTo(ours)
		a.awaitCtl(question, fingerprint)
	}

	check(t, a.Configure(lab.Settings{"pki.blocklist": []string{fingerprint}}))
	a.awaitCtl("reload", "Reloaded")
	if _, err := a.ctl(question); err == nil {
		t.Error("a revoked peer still has its identity")
	}
	eventually(t, patience, func() error {
		_, _ = a.ctl("create-tunnel " + n[1].Host.Overlay.String()) // refused while the last is under way
		if a.counter("handshakes_blocklisted") == 0 {
			return errors.New("its handshake was not counted")
		}
		return nil
	})
	check(t, a.Stop())
	if _, err := os.Stat(a.File("ctl.sock")); err == nil {
		t.Error("the socket is still there")
	}
}

func TestCtlRefusesTheSocketOfAnotherDaemon(t *testing.T) {
	t.Parallel()
	_, first, second := newPair(t, lab.Options{}, ours, ours)
	first.serveCtl()
	check(t, errors.Join(first.Reload(), second.Configure(lab.Settings{"local_api.control.socket": first.File("ctl.sock")})))
	first.awaitCtl("identity", "name")
	_, err := first.Host.Run(t.Context(), first.Binary(), "ctl", "-config", first.ConfigPath(), "reload")
	check(t, err)
	_, err = first.Host.Run(t.Context(), first.Binary(), "ctl", "-config", second.ConfigPath(), "reload")
	wantOutput(t, fmt.Sprint(err), "has another certificate")

	check(t, first.Recertify(lab.CertOptions{Name: "renamed"}))
	_, err = first.Host.Run(t.Context(), first.Binary(), "ctl", "-config", first.ConfigPath(), "reload")
	check(t, err)
	first.awaitCtl("identity", "renamed")
}

func TestCtlReloadsTheBlocklistOfAConfigWithAMistake(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.serveCtl()
	check(t, a.Reload())
	a.awaitCtl("identity", "name")
	a.reach(b, patience)
	check(t, a.Configure(lab.Settings{"pki.blocklist": []string{a.peer(b).Certificate.Fingerprint}, "cipher": "rot13"}))
	_, err := a.Host.Run(t.Context(), a.Binary(), "ctl", "-config", a.ConfigPath(), "reload")
	wantOutput(t, fmt.Sprint(err), "only the blocklist has grown, by 1", "cipher")
}

func TestAnAddressThatTwoHostsUseHasNoIdentity(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 3})
	l.Hosts[2].Overlay = l.Hosts[1].Overlay
	caller := software(t, ours)
	caller.Peers = l.Hosts[:1]
	server, guest := startNode(t, l.Hosts[0], software(t, ours)), startNode(t, l.Hosts[1], caller)
	server.serveCtl()
	check(t, server.Reload())
	guest.reach(server, patience)
	question := "identity " + guest.Host.Overlay.String()
	server.awaitCtl(question, "name: "+guest.Host.Name)

	admin := startNode(t, l.Hosts[2], caller)
	eventually(t, patience, func() error {
		guest.reach(server, patience)
		admin.reach(server, patience)
		if out, err := server.ctl(question); !strings.Contains(fmt.Sprint(err), "in use by two hosts") {
			return fmt.Errorf("both have just sent, and the answer is %q", out)
		}
		return nil
	})
	lastSent := time.Now()
	guest.reach(server, patience)
	check(t, guest.Stop())
	admin.reach(server, patience)
	server.upgrade()
	if out, err := server.ctl(question); err == nil && time.Since(lastSent) < 5*time.Second {
		t.Errorf("after an upgrade, and within 5 s of the guest's last packet, the answer is %q", out)
	}
	server.awaitCtl(question, "name: "+admin.Host.Name)
}
