package protocol

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"

	"laneway/internal/config"
)

// DefaultPort is where an authority listens, unless it is told otherwise.
const DefaultPort = 4280

var errNotHere = errors.New("this machine has none of the authorities")

// Template returns that of an authority's certificate. Beside the key, hosts read only the addresses that it advertises.
func Template(advertised []config.HostPort) *x509.Certificate {
	var c x509.Certificate
	for _, address := range advertised {
		c.Subject.Locality = append(c.Subject.Locality, address.String())
	}
	return &c
}

// connectHere looks on loopback for an authority that advertises one of some addresses, since a router may forward
// a port only from outside. One that advertises another, such as a backup that is being tried out, does not count.
func (d *Dialer) connectHere(ctx context.Context, addresses []config.HostPort) (net.Conn, error) {
	var ports []uint16
	for _, address := range addresses {
		if at, _ := address.AddrPort(); !at.Addr().IsLoopback() {
			ports = append(ports, address.Port, DefaultPort)
		}
	}
	slices.Sort(ports)
	for _, port := range slices.Compact(ports) {
		conn, err := d.connect(ctx, config.HostPort{Host: "127.0.0.1", Port: port})
		if err != nil {
			continue
		}
		advertised := conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Subject.Locality
		if slices.ContainsFunc(addresses, func(a config.HostPort) bool { return slices.Contains(advertised, a.String()) }) {
			return conn, nil
		}
		conn.Close()
	}
	return nil, errNotHere
}
