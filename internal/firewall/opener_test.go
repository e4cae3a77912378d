package firewall

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/knownbug"
	"laneway/internal/pki/pkitest"
)

const prodMayLogIn = "inbound: [{proto: any, port: 22, group: prod}], " + outboundOnly

func TestAFlowThatLostItsRuleIsNotReopenedByItsReplies(t *testing.T) {
	guest := webHost
	guest.Groups = nil
	for name, revoke := range map[string]func(*rig) *Peer{
		"renewal": func(*rig) *Peer { return PeerOf(ca.Peer(guest)) },
		"reload":  func(r *rig) *Peer { r.reload(plainHost, outboundOnly); return web },
		"upgrade": func(r *rig) *Peer {
			saved := r.Save(r.now)
			*r = *newRig(t, plainHost, outboundOnly)
			r.Inherit(saved, r.now)
			return web
		},
	} {
		for _, proto := range []string{"tcp", "udp"} {
			t.Run(name+"/"+proto, func(t *testing.T) {
				in, out := proto+" 10.0.0.2:999 10.0.0.1:22", proto+" 10.0.0.1:22 10.0.0.2:999"
				r := newRig(t, plainHost, prodMayLogIn)
				r.expect(Allow, Inbound, web, "syn 10.0.0.2:999 10.0.0.1:22")
				r.expect(Allow, Inbound, web, in)
				r.expect(Allow, Outbound, web, out)
				peer := revoke(r)
				for range 20 { // longer than any timeout
					r.expect(NoRule, Inbound, peer, "syn 10.0.0.2:999 10.0.0.1:22")
					r.expect(NoRule, Inbound, peer, in)
					r.expect(Allow, Outbound, peer, out)
					r.expect(NoRule, Inbound, peer, in)
					r.now = r.now.Add(time.Minute)
					r.Sweep(r.now)
				}
			})
		}
	}
}

func TestOurOwnSYNOpensAFlowThatLostItsRule(t *testing.T) {
	r := newRig(t, plainHost, prodMayLogIn)
	r.expect(Allow, Inbound, web, "syn 10.0.0.2:999 10.0.0.1:22")
	r.reload(plainHost, outboundOnly)
	r.expect(Allow, Outbound, web, "synack 10.0.0.1:22 10.0.0.2:999")
	r.expect(NoRule, Inbound, web, "tcp 10.0.0.2:999 10.0.0.1:22")
	r.expect(Allow, Outbound, web, "syn 10.0.0.1:22 10.0.0.2:999")
	r.expect(Allow, Inbound, web, "synack 10.0.0.2:999 10.0.0.1:22")
}

func TestAPingAdmitsNoPingBack(t *testing.T) {
	for _, c := range []struct {
		local, remote string
		by            *Peer
	}{{"10.0.0.1", "10.0.0.2", web}, {"[fd00::1]", "[fd00::2]", web}, {"10.0.0.1", "192.168.0.1", twin}} {
		out, in := c.local+":7 "+c.remote+":0", c.remote+":7 "+c.local+":0"
		r := newRig(t, plainHost, outboundOnly)
		r.expect(Allow, Outbound, web, "ping "+out)
		for range 2 {
			r.expect(NoRule, Inbound, c.by, "ping "+in)
			r.expect(Allow, Inbound, c.by, "pong "+in)
		}
		r.reload(plainHost, "inbound: [{proto: icmp, port: any, host: any}], "+outboundOnly)
		r.expect(Allow, Inbound, c.by, "ping "+in)
	}
}

func TestARemovedCAMatchesNoName(t *testing.T) {
	const rules, open = "inbound: [{proto: tcp, port: 22, ca_name: main}]", "tcp 10.0.0.2:999 10.0.0.1:22"
	r := newRig(t, plainHost, rules)
	r.expect(Allow, Inbound, web, open)
	if err := r.Reload(settings(t, rules), plainHost, []cert.Certificate{otherCA.Cert}); err != nil {
		t.Fatal(err)
	}
	r.expect(NoRule, Inbound, web, open)
	r.expect(NoRule, Inbound, web, "syn 10.0.0.2:998 10.0.0.1:22")
}

func TestAnUpgradeRevivesNoFlowThatAReloadEndedAtOtherGateways(t *testing.T) {
	old := newRig(t, plainHost, outboundOnly)
	old.expect(Allow, Outbound, web, "udp 10.0.0.1:1 192.168.0.1:2")
	old.reload(plainHost, prodMayLogIn)
	old.expect(Allow, Outbound, web, "udp 10.0.0.1:3 192.168.0.1:2")
	next := newRig(t, plainHost, prodMayLogIn)
	next.Inherit(old.Save(old.now), next.now)
	for _, r := range []*rig{old, next} {
		r.expect(NoRule, Inbound, twin, "udp 192.168.0.1:2 10.0.0.1:1")
		r.expect(Allow, Inbound, twin, "udp 192.168.0.1:2 10.0.0.1:3")
	}
}

// After a restart or a long silence, whichever end speaks first seems to have opened the connection.
func TestAConnectionFirstSeenMidwayLastsWhileEitherEndCouldOpenIt(t *testing.T) {
	const in, out = "tcp 10.0.0.2:80 10.0.0.1:999", "tcp 10.0.0.1:999 10.0.0.2:80"
	old := newRig(t, plainHost, "inbound: ["+anyRule+"], "+outboundOnly)
	old.expect(Allow, Inbound, web, in)
	next := newRig(t, plainHost, outboundOnly)
	next.Inherit(old.Save(old.now), next.now)
	old.reload(plainHost, outboundOnly)
	for _, r := range []*rig{old, next} {
		r.expect(Allow, Outbound, web, out)
		r.expect(Allow, Inbound, web, in)
	}
}

// Such a release does not say which connections it first saw midway.
func TestAnEarlierReleasesOpenerIsOnlyAGuess(t *testing.T) {
	const in, out = "tcp 10.0.0.2:2049 10.0.0.1:999", "tcp 10.0.0.1:999 10.0.0.2:2049"
	old, next := newRig(t, plainHost, "inbound: ["+anyRule+"], "+outboundOnly), newRig(t, plainHost, outboundOnly)
	old.expect(Allow, Inbound, web, in)
	saved := old.Save(old.now)
	saved[0].Closed = 0
	next.Inherit(saved, next.now)
	next.expect(Allow, Outbound, web, out)
	next.expect(Allow, Inbound, web, in)
}

// All later fragments between two addresses share one entry.
func TestALostRuleShutsNoOtherFlowsFragments(t *testing.T) {
	r := newRig(t, plainHost, "inbound: ["+anyRule+"], "+outboundOnly)
	r.expect(Allow, Inbound, web, "udp 10.0.0.2:1 10.0.0.1:2 later")
	r.reload(plainHost, outboundOnly)
	r.expect(Allow, Outbound, web, "udp 10.0.0.1:3 10.0.0.2:4 later")
	r.expect(Allow, Inbound, web, "udp 10.0.0.2:4 10.0.0.1:3 later")
}

func TestTheKernelTellsWhoOpenedAConnectionFirstSeenMidway(t *testing.T) {
	const in, out = "tcp 10.0.0.2:999 10.0.0.1:22", "tcp 10.0.0.1:22 10.0.0.2:999"
	guest := webHost
	guest.Groups = nil
	for name, beforeDemotion := range map[string]func(*rig){
		"unseen":         func(*rig) {},
		"the peer spoke": func(r *rig) { r.expect(Allow, Inbound, web, in) },
		"we spoke":       func(r *rig) { r.expect(Allow, Outbound, web, out) },
		"inherited": func(r *rig) {
			old := newRig(t, plainHost, prodMayLogIn)
			old.expect(Allow, Outbound, web, out)
			r.Inherit(old.Save(old.now), r.now)
			r.expect(Allow, Inbound, web, in)
		},
	} {
		for accepted, want := range map[bool]Verdict{true: NoRule, false: Allow} {
			t.Run(name+"/"+want.String(), func(t *testing.T) {
				r, demoted, asked := newRig(t, plainHost, prodMayLogIn), PeerOf(ca.Peer(guest)), ""
				r.useSockets(func(local, remote netip.AddrPort) (bool, bool) {
					asked += "tcp " + local.String() + " " + remote.String()
					return accepted, true
				})
				beforeDemotion(r)
				for range 2 {
					r.expect(Allow, Outbound, demoted, out)
					r.expect(want, Inbound, demoted, in)
					r.now = r.now.Add(time.Minute)
				}
				questions := out
				if name == "we spoke" && !accepted { // at first sight, and at the demotion
					questions += out
				}
				if asked != questions {
					t.Errorf("asked about %q, want %q", asked, questions)
				}
			})
		}
	}
}

// Nebula admits what comes back by the gateway that our server's replies take.
func TestAServersRepliesOpenTheGatewayThatTheyLeaveBy(t *testing.T) {
	r := newRig(t, plainHost, "inbound: [{proto: tcp, port: 22, host: "+webHost.Name+"}], "+outboundOnly)
	r.useSockets(func(_, _ netip.AddrPort) (bool, bool) { return true, true })
	r.expect(Allow, Inbound, web, "syn 192.168.0.1:999 10.0.0.1:22")
	r.expect(Allow, Outbound, twin, "synack 10.0.0.1:22 192.168.0.1:999")
	r.expect(Allow, Inbound, twin, "tcp 192.168.0.1:999 10.0.0.1:22")
}

// The kernel has no socket for a connection to a container, or to a machine behind this host.
func TestADemotedPeerLosesAConnectionFirstSeenMidway(t *testing.T) {
	const rules = prodMayLogIn + ", default_local_cidr_any: true"
	guest := webHost
	guest.Groups = nil
	for _, server := range []string{"10.0.0.1:22", "172.16.0.1:22"} {
		packets := []string{Inbound: "tcp 10.0.0.2:999 " + server, Outbound: "tcp " + server + " 10.0.0.2:999"}
		for first, text := range packets {
			r, renewed, demoted := newRig(t, gatewayHost, rules), PeerOf(ca.Peer(webHost)), PeerOf(ca.Peer(guest))
			r.useSockets(func(_, _ netip.AddrPort) (bool, bool) { return false, false })
			r.expect(Allow, Direction(first), web, text)
			r.expect(Allow, Inbound, renewed, packets[Inbound])
			for range 2 { // before and after an upgrade
				r.expect(NoRule, Inbound, demoted, packets[Inbound])
				r.expect(Allow, Outbound, demoted, packets[Outbound])
				r.expect(NoRule, Inbound, demoted, packets[Inbound])
				saved := r.Save(r.now)
				r = newRig(t, gatewayHost, rules)
				r.Inherit(saved, r.now)
			}
		}
	}
}

func TestADemotedPeerThatSpeaksFirstLosesAnInheritedConnection(t *testing.T) {
	const in, out = "tcp 10.0.0.2:999 10.0.0.1:22", "tcp 10.0.0.1:22 10.0.0.2:999"
	guest := webHost
	guest.Groups = nil
	old, next, demoted, asked := newRig(t, plainHost, prodMayLogIn), newRig(t, plainHost, prodMayLogIn), PeerOf(ca.Peer(guest)), 0
	next.useSockets(func(_, _ netip.AddrPort) (bool, bool) { asked++; return true, true })
	old.expect(Allow, Outbound, web, out)
	next.Inherit(old.Save(old.now), next.now)
	next.expect(Allow, Inbound, web, in)
	for range 3 {
		next.expect(NoRule, Inbound, demoted, in)
	}
	if asked != 1 {
		t.Errorf("the kernel was asked %d times", asked)
	}
}

// By the time of the demotion the listener has closed, and for an address behind a gateway the kernel is not asked then.
func TestAServerThatSpeaksFirstIsKnownFromThenOn(t *testing.T) {
	guest := webHost
	guest.Groups = nil
	for _, client := range []string{"10.0.0.2:999", "192.168.0.1:999"} {
		r, demoted, listening := newRig(t, plainHost, prodMayLogIn), PeerOf(ca.Peer(guest)), true
		r.useSockets(func(_, _ netip.AddrPort) (bool, bool) { return listening, true })
		r.expect(Allow, Outbound, web, "tcp 10.0.0.1:22 "+client)
		listening = false
		r.expect(Allow, Outbound, demoted, "tcp 10.0.0.1:22 "+client)
		r.expect(NoRule, Inbound, demoted, "tcp "+client+" 10.0.0.1:22")
	}
}

func TestAGatewayCarriesNoFlowThatItsNewCertificateIsRefused(t *testing.T) {
	const out = "tcp 10.0.0.1:999 192.168.0.1:80"
	narrowed, demoted, renewed := webHost, webHost, webHost
	narrowed.UnsafeNetworks, demoted.Groups, renewed.Groups = nil, nil, []string{"prod"}
	r := newRig(t, plainHost, "outbound: [{proto: any, port: any, group: prod}]")
	r.expect(Allow, Outbound, web, "syn 10.0.0.1:999 192.168.0.1:80")
	r.expect(Allow, Inbound, web, "synack 192.168.0.1:80 10.0.0.1:999")
	for host, want := range map[*pkitest.Host]bool{&narrowed: false, &demoted: false, &renewed: true} {
		if open, answered := r.Carries(PeerOf(ca.Peer(*host)), build(t, out), r.now); open != want || answered != want {
			t.Errorf("%+v: open is %v, and answered %v", *host, open, answered)
		}
	}
}

func (r *rig) useSockets(ask func(local, remote netip.AddrPort) (accepted, found bool)) {
	r.UseSockets(func(local, remote netip.AddrPort, _ bool) (bool, bool) { return ask(local, remote) }, new(Served))
}

// With no conntrack the kernel knows nothing of a forwarded connection, and takes a closed listener's for a call.
func TestADemotedPeerLosesAConnectionThatWasIdleMeanwhile(t *testing.T) {
	const rules = "inbound: [{proto: any, port: any, group: prod}], default_local_cidr_any: true, " + outboundOnly
	guest := webHost
	guest.Groups = nil
	for server, hasSocket := range map[string]bool{"10.0.0.1": true, "172.16.0.1": false} {
		for _, client := range []string{"10.0.0.2", "192.168.0.1"} {
			served := new(Served)
			start := func() *rig {
				r := newRig(t, gatewayHost, rules)
				r.UseSockets(func(_, _ netip.AddrPort, listened bool) (bool, bool) { return hasSocket && listened, hasSocket }, served)
				return r
			}
			in, out := client+":999 "+server+":22", server+":22 "+client+":999"
			r := start()
			r.expect(Allow, Inbound, web, "syn "+in)
			r.expect(Allow, Outbound, web, "synack "+out)

			r, demoted := start(), PeerOf(ca.Peer(guest))
			r.expect(Allow, Outbound, demoted, "tcp "+out)
			r.expect(NoRule, Inbound, demoted, "tcp "+in)
			// An idle mount of the peer's own files goes on.
			r.expect(Allow, Outbound, demoted, "tcp "+server+":800 "+client+":2049")
			r.expect(Allow, Inbound, demoted, "tcp "+client+":2049 "+server+":800")
		}
	}
}

func TestADownloadOutlastsARestart(t *testing.T) {
	const in = "10.0.0.2:80 10.0.0.1:999"
	for name, c := range map[string]struct {
		rules, packet   string
		after           time.Duration
		accepted, found bool
		want            Verdict
	}{
		"our call":              {outboundOnly, "tcp ", 0, false, true, Allow},
		"the peer's call":       {outboundOnly, "tcp ", 0, true, true, NoRule},
		"no connection":         {outboundOnly, "tcp ", 0, false, false, NoRule},
		"a new connection":      {outboundOnly, "syn ", 0, false, true, NoRule},
		"no outbound rule":      {"outbound: []", "tcp ", 0, false, true, NoRule},
		"after the TCP timeout": {outboundOnly, "tcp ", time.Hour, false, true, Allow},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, plainHost, c.rules)
			r.useSockets(func(_, _ netip.AddrPort) (bool, bool) { return c.accepted, c.found })
			r.now = r.now.Add(c.after)
			r.expect(c.want, Inbound, web, c.packet+in)
		})
	}
}

func TestAnIdleConnectionLastsAsLongAsItsSocket(t *testing.T) {
	const out, in = "10.0.0.1:999 10.0.0.2:80", "10.0.0.2:80 10.0.0.1:999"
	for name, c := range map[string]struct {
		rules       string
		opener      Direction
		call, reply string
	}{
		"our call":        {outboundOnly, Outbound, out, in},
		"the peer's call": {"inbound: [{port: any, proto: any, host: any}]", Inbound, in, out},
	} {
		for _, swept := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				r, open := newRig(t, plainHost, c.rules), true
				r.useSockets(func(_, _ netip.AddrPort) (bool, bool) { return open && c.opener == Inbound, open })
				r.expect(Allow, c.opener, web, "syn "+c.call)
				for _, want := range []Verdict{Allow, NoRule} {
					if r.now = r.now.Add(time.Hour); swept {
						r.Sweep(r.now)
					}
					r.expect(want, c.opener.opposite(), web, "tcp "+c.reply)
					open = false
				}
			})
		}
	}
}

func TestAFloodOfStraySegmentsPutsFewQuestionsToTheKernel(t *testing.T) {
	r, asked := newRig(t, plainHost, outboundOnly), 0
	r.useSockets(func(_, _ netip.AddrPort) (bool, bool) { asked++; return false, false })
	for range 2 * questionBurst {
		r.expect(NoRule, Inbound, web, "tcp 10.0.0.2:80 10.0.0.1:999")
	}
	if asked != questionBurst {
		t.Errorf("the kernel was asked %d times", asked)
	}
}

func TestADemotedPeerLosesAForwardedConnectionThatNoLanewaySawOpening(t *testing.T) {
	guest := webHost
	guest.Groups = nil
	r, demoted := newRig(t, gatewayHost, "inbound: [{proto: any, port: any, group: prod}], default_local_cidr_any: true, "+outboundOnly), PeerOf(ca.Peer(guest))
	r.UseSockets(func(_, _ netip.AddrPort, _ bool) (bool, bool) { return false, false }, new(Served))
	r.expect(Allow, Outbound, demoted, "tcp 172.16.0.1:22 10.0.0.2:999")
	var symptom error
	if r.Check(Inbound, build(t, "tcp 10.0.0.2:999 172.16.0.1:22"), demoted, r.now) == Allow {
		symptom = errors.New("the server's segment let the peer back in")
	}
	knownbug.Always(t, "demoted-peer-keeps-flows", symptom)
}
