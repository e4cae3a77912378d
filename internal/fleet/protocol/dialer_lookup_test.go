package protocol

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"laneway/internal/config"
)

// answerLate gives loopback for any name, as late as a second nameserver does.
func answerLate(conn net.Conn) {
	defer conn.Close()
	query := make([]byte, 512)
	n, err := conn.Read(query)
	var m dnsmessage.Message
	if err != nil || m.Unpack(query[2:n]) != nil {
		return
	}
	time.Sleep(connectTime + time.Second)
	if m.Response, m.Authoritative = true, true; m.Questions[0].Type == dnsmessage.TypeA {
		header := dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}
		m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
	}
	if reply, err := m.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
	}
}

func TestASlowLookupLeavesTimeToConnect(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	d := Dialer{resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answerLate(far)
		return near, nil
	}}}
	port := netip.MustParseAddrPort(server.Listener.Addr().String()).Port()
	if _, err := d.connect(t.Context(), config.HostPort{Host: "fleet.test.", Port: port}); !errors.Is(err, ErrWrongFleet) {
		t.Errorf("it did not get as far as the server's key: %v", err)
	}
}
