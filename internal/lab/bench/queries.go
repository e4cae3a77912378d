package bench

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/config"
	"laneway/internal/handshake"
	"laneway/internal/lab"
	"laneway/internal/pki"
	"laneway/internal/wire"
)

// askAgain is the silence after which an asker takes its queries for lost.
const askAgain = 50 * ms

// queries has hosts that speak Nebula's protocol ask the lighthouse about each other, and counts the right answers.
func queries(askers, outstanding int) workload {
	return func(ctx context.Context, t *trial) error { return t.query(ctx, askers, outstanding) }
}

func (t *trial) query(ctx context.Context, askers, outstanding int) error {
	all := make([]*asker, askers)
	for i := range all {
		a, err := newAsker(t.net, netip.AddrFrom4([4]byte{100, 64, 1, byte(i)}))
		if err != nil {
			return fmt.Errorf("join the lighthouse: %w", err)
		}
		defer a.conn.Close()
		all[i] = a
	}
	time.Sleep(100 * ms) // old releases do not acknowledge a report
	var g errgroup.Group
	end, spent := time.Now().Add(t.duration), t.meterRole()
	for i, a := range all {
		g.Go(func() error { return a.ask(ctx, all[(i+1)%askers], outstanding, end) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	var answers, punches int
	for _, a := range all {
		answers, punches = answers+a.answers, punches+a.punches
		t.check(a.wrong)
	}
	if answers == 0 {
		return errors.New("the lighthouse answered no query")
	}
	t.record("thousand queries/s", float64(answers)/t.duration.Seconds()/1000)
	t.record("CPU µs each", float64(spent().Microseconds())/float64(answers))
	t.record("punches each", float64(punches)/float64(answers))
	return nil
}

// asker is the least of a host that a lighthouse will talk to.
type asker struct {
	addr       netip.Addr
	advertised netip.AddrPort
	conn       *net.UDPConn
	lighthouse netip.AddrPort

	seal, open cipher.AEAD
	header     wire.Header
	buf        []byte

	answers, punches int
	wrong            error
}

// newAsker makes a tunnel from the lab's second host to its first, and reports an address.
func newAsker(l *lab.Lab, addr netip.Addr) (*asker, error) {
	issued, err := l.CA.Issue(lab.CertOptions{Name: addr.String(), Networks: []netip.Prefix{netip.PrefixFrom(addr, lab.OverlayNet.Bits())}})
	if err != nil {
		return nil, err
	}
	id, err := pki.Load(config.PKI{CA: string(l.CA.PEM), Cert: string(issued.CertPEM), Key: string(issued.KeyPEM)}, time.Now())
	if err != nil {
		return nil, err
	}
	a := &asker{
		addr: addr, advertised: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, addr.As4()[3]}), lab.Port),
		lighthouse: l.Hosts[0].Endpoint(), buf: make([]byte, 2048),
	}
	if a.conn, err = l.Hosts[1].ListenUDP(0); err != nil {
		return nil, err
	}
	if err = a.shakeHands(id); err == nil {
		err = a.send(&wire.Meta{Type: wire.MetaUpdate, Host: addr, Addrs: []netip.AddrPort{a.advertised}})
	}
	if err != nil {
		return nil, errors.Join(err, a.conn.Close())
	}
	return a, nil
}

func (a *asker) shakeHands(id *pki.Identity) error {
	host, err := handshake.NewHost(id, config.CipherAES)
	if err != nil {
		return err
	}
	attempt, err := host.Start(handshake.StartParams{Time: uint64(time.Now().UnixNano()), Unmarked: true}, rand.Reader)
	if err != nil {
		return err
	}
	if _, err := a.conn.WriteToUDPAddrPort(append(wire.Header{Counter: 1}.Append(nil), attempt.Message...), a.lighthouse); err != nil {
		return err
	}
	_, reply, err := a.read(5 * time.Second)
	if err != nil {
		return err
	}
	tunnel, err := host.Finish(attempt, reply, time.Now())
	if err != nil {
		return err
	}
	a.header = wire.Header{Type: wire.TypeLighthouse, Index: tunnel.PeerIndex, Counter: wire.FirstCounter}
	var sealErr, openErr error
	a.seal, sealErr = newGCM(tunnel.Keys.Send[:])
	a.open, openErr = newGCM(tunnel.Keys.Recv[:])
	return cmp.Or(sealErr, openErr)
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func nonce(h wire.Header) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), h.Counter)
}

func (a *asker) send(m *wire.Meta) error {
	header := a.header.Append(nil)
	_, err := a.conn.WriteToUDPAddrPort(a.seal.Seal(slices.Clip(header), nonce(a.header), m.Append(nil), header), a.lighthouse)
	a.header.Counter++
	return err
}

// read returns the next datagram that has a header. The body lasts until the next call.
func (a *asker) read(wait time.Duration) (wire.Header, []byte, error) {
	for err := a.conn.SetReadDeadline(time.Now().Add(wait)); ; {
		var n int
		if err == nil {
			n, err = a.conn.Read(a.buf)
		}
		if err != nil {
			return wire.Header{}, nil, err
		}
		if h, err := wire.ParseHeader(a.buf[:n]); err == nil {
			return h, a.buf[wire.HeaderLen:n], nil
		}
	}
}

// ask sends a new query about other for each answer, until end.
func (a *asker) ask(ctx context.Context, other *asker, outstanding int, end time.Time) error {
	query, owed := &wire.Meta{Type: wire.MetaQuery, Host: other.addr}, outstanding
	var m wire.Meta
	for time.Now().Before(end) && ctx.Err() == nil {
		for ; owed > 0; owed-- {
			if err := a.send(query); err != nil {
				return err
			}
		}
		h, body, err := a.read(askAgain)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			owed = outstanding
			continue
		} else if err != nil {
			return err
		} else if h.Type != wire.TypeLighthouse {
			continue
		}
		if body, err = a.open.Open(body[:0], nonce(h), body, a.buf[:wire.HeaderLen]); err == nil {
			err = m.Parse(body)
		}
		switch {
		case err != nil:
			a.wrong = fmt.Errorf("the lighthouse sent a bad message: %w", err)
		case m.Type == wire.MetaPunch:
			a.punches++
		case m.Type != wire.MetaReply:
		case m.Host != other.addr || !slices.Contains(m.Addrs, other.advertised):
			a.wrong = fmt.Errorf("asked about %s, and was told that %s is at %v", other.addr, m.Host, m.Addrs)
		default:
			a.answers++
			owed++
		}
	}
	return nil
}
