package e2e

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/handshake"
	"laneway/internal/lab"
	"laneway/internal/pki"
	"laneway/internal/wire"
)

// mockPeer stands in for a daemon that has not started, with its certificate
// and port, to do what no real one can be made to: hold a wrong clock, or seal
// any inner packet.
type mockPeer struct {
	t      *testing.T
	host   *handshake.Host
	conn   *net.UDPConn
	to     netip.AddrPort
	aead   cipher.AEAD
	header wire.Header
}

func newMock(t *testing.T, as *lab.Daemon, to *lab.Host) *mockPeer {
	file, err := config.Load(as.ConfigPath())
	check(t, err)
	id, err := pki.Load(file.Config.PKI, time.Now())
	check(t, err)
	m := &mockPeer{t: t, to: to.Endpoint()}
	m.host, err = handshake.NewHost(id, file.Config.Cipher)
	check(t, err)
	m.conn, err = as.Host.ListenUDP(lab.Port)
	check(t, err)
	t.Cleanup(m.close)
	return m
}

// dialMock makes a base tunnel to a host, with clock as its handshake's time.
func dialMock(t *testing.T, as *lab.Daemon, to *lab.Host, clock time.Time) *mockPeer {
	m := newMock(t, as, to)
	m.dial(handshake.StartParams{Time: uint64(clock.UnixNano()), Unmarked: true})
	return m
}

func (m *mockPeer) dial(params handshake.StartParams) handshake.Result {
	t, host := m.t, m.host
	attempt, err := host.Start(params, rand.Reader)
	check(t, err)
	var tunnel handshake.Result
	eventually(t, patience, func() error {
		m.write(append(wire.Header{Counter: 1}.Append(nil), attempt.Message...))
		check(t, m.conn.SetReadDeadline(time.Now().Add(time.Second)))
		reply := make([]byte, 2048)
		n, err := m.conn.Read(reply)
		if err == nil {
			tunnel, err = host.Finish(attempt, reply[min(n, wire.HeaderLen):n], time.Now())
		}
		return err
	})
	m.use(tunnel)
	return tunnel
}

// use takes a tunnel's key and index for sending.
func (m *mockPeer) use(tunnel handshake.Result) {
	t := m.t
	block, err := aes.NewCipher(tunnel.Keys.Send[:])
	check(t, err)
	m.aead, err = cipher.NewGCM(block)
	check(t, err)
	m.header = wire.Header{Type: wire.TypeData, Index: tunnel.PeerIndex, Counter: wire.FirstCounter}
}

func (m *mockPeer) write(datagram []byte) {
	_, err := m.conn.WriteToUDPAddrPort(datagram, m.to)
	check(m.t, err)
}

// send seals an IP packet.
func (m *mockPeer) send(packet []byte) {
	nonce := binary.BigEndian.AppendUint64(make([]byte, 4), m.header.Counter)
	m.write(m.aead.Seal(m.header.Append(nil), nonce, packet, m.header.Append(nil)))
	m.header.Counter++
}

// close frees the port without a word to the peer, as a crash does.
func (m *mockPeer) close() { _ = m.conn.Close() }

// resend sends datagrams from a lab host's own address, each from the port in
// its Src, although the host's daemon may hold that port.
func resend(t *testing.T, from *lab.Host, datagrams []lab.Datagram) {
	var raw *net.IPConn
	check(t, from.Do(func() (err error) {
		raw, err = net.ListenIP("ip4:17", &net.IPAddr{IP: from.Underlay4().AsSlice()})
		return err
	}))
	defer raw.Close()
	for i, d := range datagrams {
		var udp []byte
		for _, field := range []uint16{d.Src.Port(), d.Dst.Port(), uint16(8 + len(d.Payload)), 0} {
			udp = binary.BigEndian.AppendUint16(udp, field)
		}
		_, err := raw.WriteTo(append(udp, d.Payload...), &net.IPAddr{IP: d.Dst.Addr().AsSlice()})
		check(t, err)
		if i%16 == 15 {
			time.Sleep(time.Millisecond) // a full socket would drop them uncounted
		}
	}
}
