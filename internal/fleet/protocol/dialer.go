package protocol

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/webproxy"
)

const (
	// stagger is the head start of each address over the next, as in RFC 8305.
	stagger = 250 * time.Millisecond
	// dialTime outlasts two nameservers that are down.
	dialTime = 14 * time.Second

	// A network with many paths may hash a connection onto a dead one. Only a new connection, from another port, gets off it.
	connectTime = 2500 * time.Millisecond
	silenceTime = 6 * time.Second
)

// ErrWrongFleet says that a server lacks the pinned key.
var ErrWrongFleet = errors.New("the server there is not this fleet's authority")

// Network makes connections as net.Dialer.DialContext does. A nil one stands for the kernel's.
type Network func(ctx context.Context, network, address string) (net.Conn, error)

func (n Network) or(kernel *net.Dialer) Network {
	if n == nil {
		return kernel.DialContext
	}
	return n
}

// Dialer connects to one of a fleet's authorities.
type Dialer struct {
	Key       policy.Key
	Addresses func() []config.HostPort
	Mark      uint32 // listen.so_mark, which keeps the underlay's traffic out of the overlay's routes
	Network   Network

	resolver *net.Resolver // nil but in tests
}

// dial races the addresses in a random order, which spreads hosts over the authorities.
// The race includes TLS, because the kernel accepts connections for a process that is frozen.
func (d *Dialer) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	addresses := d.Addresses()
	if len(addresses) == 0 {
		return nil, errors.New("no address of an authority is known")
	}
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	type attempt struct {
		conn net.Conn
		err  error
	}
	results, over := make(chan attempt), make(chan struct{})
	defer close(over)
	var attempts []func() (net.Conn, error)
	for _, i := range rand.Perm(len(addresses)) {
		attempts = append(attempts, func() (net.Conn, error) { return d.connect(ctx, addresses[i]) })
	}
	attempts = append(attempts, func() (net.Conn, error) { return d.connectHere(ctx, addresses) })
	var failures []string
	strangers := 0
	for left := len(attempts); left > 0; {
		if len(attempts) > 0 {
			go func(connect func() (net.Conn, error)) {
				conn, err := connect()
				select {
				case results <- attempt{conn, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}(attempts[0])
			attempts = attempts[1:]
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			if errors.Is(r.err, ErrWrongFleet) {
				strangers++
			}
			if strangers == len(addresses) {
				return nil, r.err
			}
			if left--; !errors.Is(r.err, errNotHere) {
				failures = append(failures, r.err.Error())
			}
		case <-time.After(stagger):
		}
	}
	return nil, errors.New("no authority answers: " + strings.Join(failures, "; "))
}

func (d *Dialer) connect(ctx context.Context, address config.HostPort) (net.Conn, error) {
	conn, err := d.connectTCP(ctx, address)
	if err == nil {
		// The pinned key takes the place of names, dates and chains.
		secured := tls.Client(conn, &tls.Config{MinVersion: tls.VersionTLS13, ServerName: address.Host, InsecureSkipVerify: true, VerifyConnection: d.verify})
		if err = secured.HandshakeContext(ctx); err == nil {
			return secured, nil
		}
		conn.Close()
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		err = failure.Err
	}
	return nil, fmt.Errorf("TCP %s: %w", address, err)
}

// connectTCP keeps the lookup out of connectTime, as one nameserver that is down costs more than that.
func (d *Dialer) connectTCP(ctx context.Context, address config.HostPort) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTime, Control: d.setOptions, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: silenceTime / 2, Interval: time.Second}}
	return webproxy.Dial(ctx, &dialer, address.String(), func() (conn net.Conn, err error) {
		found, err := d.resolver.LookupHost(ctx, address.Host)
		for _, address.Host = range found {
			if conn, err = d.Network.or(&dialer)(ctx, "tcp", address.String()); err == nil {
				break
			}
		}
		return conn, err
	})
}

func (d *Dialer) verify(s tls.ConnectionState) error {
	if !ed25519.PublicKey(d.Key[:]).Equal(s.PeerCertificates[0].PublicKey) {
		return ErrWrongFleet
	}
	return nil
}
