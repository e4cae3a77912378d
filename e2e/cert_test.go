package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/lab"
)

// Every pairing of formats meets, with each end as the initiator.
func TestCertificateVersionsMeet(t *testing.T) {
	t.Parallel()
	for _, curve := range []cert.Curve{cert.Curve_CURVE25519, cert.Curve_P256} {
		for _, cast := range [][2]string{{ours, ours}, {ours, "1.11.1"}, {"1.11.1", ours}} {
			t.Run(fmt.Sprintf("%s from %s to %s", curve, cast[0], cast[1]), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, lab.Options{Curve: curve})
				formats := []lab.CertOptions{onlyV1, onlyV2, v1AndV2}
				var responders []node
				for i, format := range formats {
					responders = append(responders, s.add(fmt.Sprint("responder", i), cast[1], lab.DaemonOptions{Cert: format}))
				}
				for i, format := range formats {
					initiator := s.add(fmt.Sprint("initiator", i), cast[0], lab.DaemonOptions{Cert: format, Peers: s.Hosts[:len(formats)]})
					for j, responder := range responders {
						converse(t, initiator.v4(), responder.v4())
						// A tunnel begun with version 1 has no IPv6 addresses, so this takes another.
						if format.IPv6 && formats[j].IPv6 {
							converse(t, initiator.v6(), responder.v6())
						}
					}
				}
			})
		}
	}
}

func TestCertificateOnP256WithAnOldRelease(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{Curve: cert.Curve_P256})
	lighthouse := s.addLighthouse(ours, lab.DaemonOptions{Cert: v1AndV2})
	old := s.add("old", "1.9.5", lab.DaemonOptions{})
	converse(t, old.v4(), lighthouse.v4())
	converse(t, s.add("new", ours, lab.DaemonOptions{Cert: v1AndV2}).v4(), old.v4())
}

func TestCertificateWithSeveralAddressesTakesOneTunnel(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		second := func(h *lab.Host) netip.Addr { return netip.AddrFrom4([4]byte{100, 99, 0, byte(1 + h.Index)}) }
		several := func(h *lab.Host) lab.DaemonOptions {
			o := lab.DaemonOptions{Cert: onlyV2}
			o.Cert.Networks = []netip.Prefix{netip.PrefixFrom(h.Overlay, 16), netip.PrefixFrom(second(h), 24)}
			return o
		}
		s.addLighthouse(version, lab.DaemonOptions{Cert: onlyV2})
		ha, hb := s.host("a", lab.NoNAT), s.host("b", lab.NoNAT)
		a, b := s.start(ha, ours, several(ha)), s.start(hb, version, several(hb))

		converse(t, ha.At(second(ha)), hb.At(second(hb)))
		tunnel := a.peer(b).LocalIndex
		converse(t, b.v6(), a.v6())
		converse(t, a.v4(), b.v4())
		if peer := a.peer(b); peer.LocalIndex != tunnel || len(peer.Addrs) != 3 {
			t.Errorf("want three addresses on tunnel %d: %+v", tunnel, peer)
		}
	})
}

// briskChecks makes a daemon look at its tunnels' certificates every second.
var briskChecks = lab.Settings{"timers.connection_alive_interval": 1}

func awaitNoTunnel(n, other node) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		if n.peer(other).Tunnels > 0 {
			return errors.New(n.Host.Name + " still has a tunnel to " + other.Host.Name)
		}
		return nil
	})
}

// wantShutOut requires that neither end can make a new tunnel.
func wantShutOut(t *testing.T, n, other node) {
	t.Helper()
	awaitNoTunnel(n, other)
	if answers(t, n.v4(), other.Host.Overlay, 400*time.Millisecond) || answers(t, other.v4(), n.Host.Overlay, 400*time.Millisecond) {
		t.Errorf("%s and %s still talk", n.Host.Name, other.Host.Name)
	}
}

func TestCertificateAuthorityIsRotatedUnderLoad(t *testing.T) {
	forVersions(t, []string{ours, "1.9.5"}, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{Hosts: 3})
		o := lab.DaemonOptions{Peers: s.Hosts, Settings: briskChecks}
		a, b, straggler := s.start(s.Hosts[0], ours, o), s.start(s.Hosts[1], version, o), s.start(s.Hosts[2], version, o)
		a.reach(b, patience)
		a.reach(straggler, patience)
		busy := loadBothWays(a, b)
		next, err := lab.NewCA("next", cert.Curve_CURVE25519)
		check(t, err)
		for _, n := range []node{b, straggler, a} {
			check(t, errors.Join(n.Trust(s.CA, next), n.Reload()))
		}
		time.Sleep(500 * time.Millisecond) // nothing shows when a Nebula daemon has reloaded

		renewing := []node{a, b}
		if version != ours {
			// Nebula 1.9.5 can fail to watch, and so to renew, a tunnel that it answered under load. So it goes first.
			renewing = []node{b, a}
		}
		for _, n := range renewing {
			old := a.peer(b).LocalIndex
			check(t, errors.Join(n.Recertify(lab.CertOptions{CA: next}), n.Reload()))
			eventually(t, patience, func() error {
				if a.peer(b).LocalIndex == old {
					return errors.New("the tunnel still has the old certificate of " + n.Host.Name)
				}
				return nil
			})
		}
		for _, n := range []node{a, b} {
			check(t, errors.Join(n.Trust(next), n.Reload()))
		}
		wantShutOut(t, a, straggler)
		converse(t, a.v4(), b.v4())
		busy.finish()
		busy[0].stallsAtMost(time.Second)
		busy[1].stallsAtMost(time.Second).onceInOrder()
	})
}

func TestCertificateExpires(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{Hosts: 3})
		lax := briskChecks.With(lab.Settings{"pki.disconnect_invalid": false})
		strict := s.start(s.Hosts[0], ours, lab.DaemonOptions{Peers: s.Hosts, Settings: briskChecks})
		lenient := s.start(s.Hosts[1], ours, lab.DaemonOptions{Peers: s.Hosts, Settings: lax})
		software(t, version) // may be slow the first time
		end := time.Now().Add(5 * time.Second).Truncate(time.Second)
		expiring := s.start(s.Hosts[2], version, lab.DaemonOptions{Peers: s.Hosts, Cert: lab.CertOptions{NotAfter: end}})
		strict.reach(expiring, patience)
		lenient.reach(expiring, patience)

		wantShutOut(t, strict, expiring)
		if time.Now().Before(end) {
			t.Error("the tunnel ended before the certificate did")
		}
		converse(t, lenient.v4(), expiring.v4())

		check(t, errors.Join(expiring.Recertify(lab.CertOptions{}), expiring.Reload()))
		converse(t, strict.v4(), expiring.v4())
	})
}

func TestCertificateOnTheBlocklistIsCutOffWhateverDisconnectInvalidSays(t *testing.T) {
	forVersions(t, []string{ours, "1.6.1"}, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{Hosts: 2})
		a := s.start(s.Hosts[0], ours, lab.DaemonOptions{Peers: s.Hosts, Settings: lab.Settings{"pki.disconnect_invalid": false}})
		b := s.start(s.Hosts[1], version, lab.DaemonOptions{Peers: s.Hosts})
		a.reach(b, patience)
		// One string, not a list, which Nebula would ignore.
		check(t, errors.Join(a.Configure(lab.Settings{"pki.blocklist": b.Identity.Fingerprints[0]}), a.Reload()))
		wantShutOut(t, a, b)
		check(t, errors.Join(a.Configure(lab.Settings{"pki.blocklist": nil}), a.Reload()))
		converse(t, a.v4(), b.v4())
	})
}
