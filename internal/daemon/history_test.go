package daemon

import (
	"log/slog"
	"net/netip"
	"testing"

	"laneway/internal/firewall"
	"laneway/internal/statedir"
)

var someService = firewall.Service{Peer: netip.MustParseAddr("10.0.0.2"), Server: netip.MustParseAddrPort("[fd00::1]:22")}

func someHistory() *history {
	h := new(history)
	h.Served.Put(someService, struct{}{})
	h.Certs.Put("key", "certificate")
	return h
}

func TestTheHistoryOutlastsARestartAndAnUpgrade(t *testing.T) {
	dir, log := statedir.Dir(t.TempDir()), slog.New(slog.DiscardHandler)
	var restarted, upgraded history
	someHistory().save(dir, log)
	restarted.recall(nil, dir, log)
	upgraded.recall(someHistory().encode(), statedir.None, log)
	for _, h := range []*history{&restarted, &upgraded} {
		_, served := h.Served.Get(someService)
		if text, _ := h.Certs.Get("key"); !served || text != "certificate" {
			t.Errorf("it has %s", h.encode())
		}
	}
}

func FuzzHistory(f *testing.F) {
	f.Add(someHistory().encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var h history
		if h.recall(data, statedir.None, slog.New(slog.DiscardHandler)); h.encode() == nil {
			t.Error("what was read cannot be written")
		}
	})
}
