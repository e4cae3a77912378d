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

func TestHandlerAcknowledgesOnlyAnUpdateThatChangesNothing(t *testing.T) {
	server, client := newNode(t, 1, 2, serverYAML), newNode(t, 3, 2, clientYAML)
	connect(t, client, server, "192.0.2.3:4242")
	handler := server.NewQueryHandler()
	settles := func(update Output) bool {
		var sent wire.Meta
		took := handler.Answer(client.peer.Addrs[0], update.Sends[0].Payload, func(_ netip.Addr, b []byte) { _ = sent.Parse(b) }, t0)
		if took != (sent.Type == wire.MetaUpdateAck) {
			t.Errorf("the handler took it: %t, and sent %+v", took, sent)
		}
		return took
	}
	same, other := client.UpdateWith(nil), client.UpdateWith([]netip.AddrPort{port("198.51.100.3:1")})
	if !settles(same) || settles(other) || settles(same) {
		t.Error("a repeat must be settled, but neither a change nor what follows one that has yet to be recorded")
	}
	if deliver(t, other, client, server); !settles(other) {
		t.Error("the new update's repeat was not settled")
	}
	if server.Reload(t0, server.cfg, server.id); settles(other) {
		t.Error("an update was settled after a reload, which may have changed the allow list")
	}
}
