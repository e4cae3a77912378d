package daemon

import (
	"context"
	"net/http"
	"path/filepath"
	"runtime"
	"testing"
	"weak"

	"laneway/internal/config"
)

// Each upgrade that fails after the pause serves the socket again, from new parts.
func TestSocketLetsGoOfEarlierHandlers(t *testing.T) {
	s, err := openControlSocket(config.Control{Socket: filepath.Join(t.TempDir(), "s")}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	ended, end := context.WithCancel(t.Context())
	end()
	serve := func() weak.Pointer[http.ServeMux] {
		handler := http.NewServeMux()
		if err := s.serve(ended, handler); err != nil {
			t.Fatal(err)
		}
		return weak.Make(handler)
	}
	first := serve()
	serve()
	s.draining.Wait()
	for range 100 {
		if runtime.GC(); first.Value() == nil {
			return
		}
	}
	t.Error("the first handler is still held")
}
