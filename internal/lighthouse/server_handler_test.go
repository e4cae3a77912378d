package lighthouse

import (
	"net/netip"
	"slices"
	"sync"
	"testing"

	"laneway/internal/wire"
)

func TestHandlersAnswerOnlyQueriesWhileTheTableChanges(t *testing.T) {
	server, asker, sought := newNode(t, 1, 1, serverYAML), newNode(t, 3, 1, clientYAML), newNode(t, 4, 1, clientYAML)
	remote := port("192.0.2.4:4242")
	server.TunnelUp(t0, asker.peer, 1, port("192.0.2.3:4242"))
	server.TunnelUp(t0, sought.peer, 1, remote)
	query := (&wire.Meta{Type: wire.MetaQuery, Host: ip("10.0.0.4")}).Append(nil)
	update := wire.Meta{Type: wire.MetaUpdate, Host: ip("10.0.0.4"), Addrs: []netip.AddrPort{port("198.51.100.4:1")}}

	handler, unexpected := server.NewQueryHandler(), func(netip.Addr, []byte) { t.Error("a message was sent") }
	if handler.Answer(ip("10.0.0.4"), update.Append(nil), unexpected, t0) || handler.Answer(ip("10.0.0.9"), query, unexpected, t0) {
		t.Error("a handler took an update, or a query from a host with no tunnel")
	}
	if n := testing.AllocsPerRun(99, func() { handler.Answer(ip("10.0.0.3"), query, func(netip.Addr, []byte) {}, t0) }); n > 0 {
		t.Errorf("a query allocates %v times", n)
	}

	var threads sync.WaitGroup
	for range 4 {
		handler := server.NewQueryHandler()
		threads.Go(func() {
			for range 500 {
				handler.Answer(ip("10.0.0.3"), query, func(to netip.Addr, message []byte) {
					var m wire.Meta
					if err := m.Parse(message); err != nil || to == ip("10.0.0.3") && !slices.Contains(m.Addrs, remote) {
						t.Errorf("%s was sent %+v: %v", to, m, err)
					}
				}, t0)
			}
		})
	}
	for range 500 {
		server.TunnelDown(t0, sought.peer)
		server.TunnelUp(t0, sought.peer, 1, remote)
		server.Roamed(sought.peer, remote)
		if _, err := server.hear(sought, update); err != nil {
			t.Error(err)
		}
	}
	threads.Wait()
	expect(t, "queries counted", server.Stats().Received[wire.MetaQuery], "2100")
}
