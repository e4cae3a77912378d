package traffic

import (
	"errors"
	"net/netip"
	"testing"
	"time"
)

func TestASessionChecksEachFileBothWays(t *testing.T) {
	here := Endpoint{Addr: netip.MustParseAddr("127.0.0.1")}
	server, err := Serve(here, 0, "")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	sessions, err := here.Sessions(1, "cubic")
	if err != nil {
		t.Fatal(err)
	}
	s := sessions[0]
	defer s.Close()
	const size = 3*maxChunk + 1
	connectErr := s.Connect(t.Context(), server.Addr)
	_, getErr := s.Get(1, size)
	_, putErr := s.Put(2, size)
	served, err := s.Served()
	if err := errors.Join(connectErr, getErr, putErr, err); err != nil || s.Received.Load() != size || served.Segments == 0 {
		t.Fatalf("received %d bytes in %d segments: %v", s.Received.Load(), served.Segments, err)
	}

	// Each end is given another file than the one that it expects.
	if err := s.ask(request{get, 1, size}); err != nil {
		t.Fatal(err)
	}
	if _, err := receiveFile(s.conn, 2, size, time.Now(), &s.Received); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the client found %v", err)
	}
	if err := errors.Join(s.ask(request{put, 1, size}), sendFile(s.conn, 2, size)); err != nil {
		t.Fatal(err)
	}
	if _, err := s.awaitReceipt(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the server found %v", err)
	}
}
