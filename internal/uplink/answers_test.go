package uplink

import (
	"net/netip"
	"testing"

	"laneway/internal/config"
)

// counting is a table that counts its look-ups, and has lost the route to one address.
type counting struct {
	table
	lookUps int
	lost    netip.Addr
}

func (c *counting) LookUp(q Query) Route {
	if c.lookUps++; q.To.Addr() == c.lost {
		return Route{Missing: true}
	}
	return c.table.LookUp(q)
}

func TestAHostWithManyPeersChecksThemInTurn(t *testing.T) {
	router := &counting{table: table{{"0.0.0.0/0", "eth0", 0}}}
	s, peer := New(server()[:2], router, &config.Config{}, addr("0.0.0.0")), addr("172.16.0.0")
	const peers, turns = 2500, 2*2500/maxChecked + 1
	for range peers {
		peer = peer.Next()
		s.Routes(netip.AddrPortFrom(peer, 4242))
	}
	for i := range 2 * renewAfter {
		if router.lookUps = 0; s.Stale() || router.lookUps > maxChecked+8 {
			t.Fatalf("with no change, check %d took %d look-ups or asked for a new Set", i, router.lookUps)
		}
	}
	router.lost = peer
	for range turns {
		if s.Stale() {
			return
		}
	}
	t.Errorf("%d checks missed the last peer's change", turns)
}

func TestOneCheckFindsTheLossOfARouteThatFewOfManyPeersTake(t *testing.T) {
	router := &counting{table: table{{"172.17.0.0/16", "eth0", 0}, {"172.16.0.0/16", "eth0", 0}}}
	s, peer := New(server()[:2], router, &config.Config{}, addr("0.0.0.0")), addr("172.16.0.0")
	for range 10_000 {
		peer = peer.Next()
		s.Routes(netip.AddrPortFrom(peer, 4242))
	}
	s.Routes(netip.MustParseAddrPort("172.17.0.1:4242"))
	if router.table = router.table[1:]; !s.Stale() {
		t.Error("the first check after the route expired found no change")
	}
}

func TestASetHoldsUnlessAChangeTouchesOneOfItsPeers(t *testing.T) {
	router := &counting{table: table{{"0.0.0.0/0", "eth0", 0}}}
	s, peer := New(server()[:2], router, &config.Config{}, addr("0.0.0.0")), addr("172.16.0.0")
	for range 2500 {
		peer = peer.Next()
		s.Routes(netip.AddrPortFrom(peer, 4242))
	}
	if router.table = append(table{{"203.0.113.0/24", "eth0", 0}}, router.table...); !s.Holds(server()[:2], Rules{}) {
		t.Error("a route that no peer takes calls for a new Set")
	}
	if s.Holds(server()[:1], Rules{}) || s.Holds(server()[:2], Rules{Marks: []uint32{1}}) {
		t.Error("the Set outlasts a change of interfaces or rules")
	}
	if router.lost = peer; s.Holds(server()[:2], Rules{}) {
		t.Error("the Set outlasts the loss of the last peer's route")
	}
}

func TestAFewStraysTrialsAreShedThoughTheirLookUpsAreNot(t *testing.T) {
	for _, trial := range []bool{false, true} {
		s := New(server()[:2], table{{"0.0.0.0/0", "eth0", 0}}, &config.Config{}, addr("0.0.0.0"))
		for range renewAfter {
			s.Stale()
		}
		for port := range uint16(100) {
			s.ask(Query{To: netip.AddrPortFrom(addr("172.16.0.1"), port), Trial: trial})
		}
		if renewed := s.Stale(); renewed != trial {
			t.Errorf("trials: %t, but renewed: %t", trial, renewed)
		}
	}
}

func TestWhatIsForeseenIsNotAskedAgain(t *testing.T) {
	router := &counting{table: table{{"0.0.0.0/0", "eth0", 0}}}
	s := New(server()[:2], router, &config.Config{}, addr("0.0.0.0"))
	from := s.Routes(netip.MustParseAddrPort("172.16.0.1:4242"))[0]
	from.Addr = netip.MustParseAddrPort("172.16.0.2:4242")
	s.Foresee(from)
	router.lookUps = 0
	if !s.Permits(s.Answer(from)) || router.lookUps != 0 {
		t.Errorf("the answer is forbidden, or took %d look-ups", router.lookUps)
	}
}

// ruled is a counting table with rules of its own.
type ruled struct {
	counting
	rules Rules
}

func (r *ruled) Rules() Rules { return r.rules }

func TestAPeerIsLookedUpOnceUnlessRulesTellItsPortsOrOurSourceApart(t *testing.T) {
	const ports = 4
	for want, rules := range map[int]Rules{1: {AnyPort: true, AnySource: true}, 2: {AnyPort: true}, ports: {AnySource: true}, 2 * ports: {}} {
		router := &ruled{counting{table: table{{"0.0.0.0/0", "eth0", 0}}}, rules}
		s := New(server()[:2], router, &config.Config{}, addr("0.0.0.0"))
		router.lookUps = 0
		for port := range uint16(ports) {
			if routes := s.Routes(netip.AddrPortFrom(addr("172.16.0.1"), 4242+port)); len(routes) != 1 || routes[0].Addr.Port() != 4242+port {
				t.Errorf("with %+v the routes are %v", rules, routes)
			}
		}
		if router.lookUps != want {
			t.Errorf("with %+v there were %d look-ups, want %d", rules, router.lookUps, want)
		}
	}
}
