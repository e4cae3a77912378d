package nebulaapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/logging"
)

var (
	errNotAddr    = errors.New("is not an IP address")
	errTwoHolders = errors.New("is in use by two hosts")
)

// parseAddr also takes a connection's far end as a server prints it: with a port, a zone, or IPv4 inside IPv6.
func parseAddr(text string) (netip.Addr, error) {
	addr, _ := netip.ParseAddr(text)
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		addr = withPort.Addr()
	}
	if !addr.IsValid() {
		return addr, fmt.Errorf("%q %w", text, errNotAddr)
	}
	return addr.WithZone("").Unmap(), nil
}

// holder returns the certificate of whoever holds an overlay address. Programs authorise by it.
func holder(ctx context.Context, host Host, address string) (cert.Certificate, error) {
	addr, err := parseAddr(address)
	switch id := host.Identity(); {
	case err != nil:
		return nil, err
	case id.IsOwn(addr):
		return id.Newest(), nil
	case !id.InOverlay(addr):
		// A peer's certificate may list it, but a connection from it need not have come through the overlay.
		return nil, fmt.Errorf("%w speaks for %s, which is outside this host's networks", errNoTunnel, addr)
	}
	t, err := primary(ctx, host, addr)
	if err != nil {
		return nil, err
	}
	senders, err := host.Senders(ctx, addr)
	if err != nil {
		return nil, err
	}
	other := rivalOf(t.Cert, senders)
	if other == nil {
		return t.Cert, nil
	}
	senders = append(senders, t.Cert)
	for _, c := range senders {
		if rivalOf(c, senders) == nil {
			return c, nil
		}
	}
	return nil, fmt.Errorf("%s %w, %q in the groups %q and %q in %q: if that lasts, blocklist the one that should not have it",
		addr, errTwoHolders, t.Cert.Name(), t.Cert.Groups(), other.Name(), other.Groups())
}

// rivalOf returns a sender that c cannot stand for, or nil. It can for those with its key, and for those to
// which it gives no name, CA or group that they lack.
func rivalOf(c cert.Certificate, senders []cert.Certificate) cert.Certificate {
	for _, s := range senders {
		lacksGroup := slices.ContainsFunc(c.Groups(), func(g string) bool { return !slices.Contains(s.Groups(), g) })
		if !bytes.Equal(c.PublicKey(), s.PublicKey()) && (c.Name() != s.Name() || c.Issuer() != s.Issuer() || lacksGroup) {
			return s
		}
	}
	return nil
}

// view is one way to show a certificate.
type view func(cert.Certificate) (output, error)

// showCert shows the certificate of the operand's holder, or own if there is no operand.
func (c *call) showCert(ctx context.Context, own cert.Certificate, pemFlag string, show view) (output, error) {
	if c.has(pemFlag) {
		show = asPEM
	}
	if len(c.args) == 0 {
		return show(own)
	}
	held, err := holder(ctx, c.host, c.args[0])
	if err != nil {
		return output{}, err
	}
	return show(held)
}

func identify(ctx context.Context, c *call) (output, error) {
	return c.showCert(ctx, c.host.Identity().Newest(), "pem", asIdentity)
}

func printCert(ctx context.Context, c *call) (output, error) {
	return c.showCert(ctx, c.host.Identity().Initiating().Cert, "raw", asCertificate)
}

func asCertificate(c cert.Certificate) (output, error) { return report(c, c.String()+"\n") }

func asPEM(c cert.Certificate) (output, error) {
	pem, err := c.MarshalPEM()
	if err != nil {
		return output{}, err
	}
	return report(map[string]string{"pem": string(pem)}, string(pem))
}

type identity struct {
	Name           string         `json:"name"`
	Addrs          []netip.Addr   `json:"vpnAddrs"`
	Networks       []netip.Prefix `json:"networks"`
	UnsafeNetworks []netip.Prefix `json:"unsafeNetworks"`
	Groups         []string       `json:"groups"`
	Fingerprint    string         `json:"fingerprint"`
	Issuer         string         `json:"issuer"`
	NotBefore      string         `json:"notBefore"`
	NotAfter       string         `json:"notAfter"`
	Version        cert.Version   `json:"certVersion"`
}

func asIdentity(c cert.Certificate) (output, error) {
	fingerprint, err := c.Fingerprint()
	if err != nil {
		return output{}, err
	}
	id := identity{
		Name: c.Name(), Networks: c.Networks(), UnsafeNetworks: nonNil(c.UnsafeNetworks()), Groups: nonNil(c.Groups()),
		Fingerprint: fingerprint, Issuer: c.Issuer(), Version: c.Version(),
		NotBefore: c.NotBefore().Format(time.RFC3339), NotAfter: c.NotAfter().Format(time.RFC3339),
	}
	for _, network := range id.Networks {
		id.Addrs = append(id.Addrs, network.Addr())
	}
	return report(id, row("name", id.Name)+row("vpn addrs", id.Addrs...)+row("networks", id.Networks...)+
		row("unsafe networks", id.UnsafeNetworks...)+row("groups", id.Groups...)+row("fingerprint", id.Fingerprint)+
		row("issuer", id.Issuer)+row("not before", id.NotBefore)+row("not after", id.NotAfter)+row("cert version", id.Version))
}

// row escapes its values, so that a name cannot add a line of groups.
func row[T any](label string, values ...T) string {
	var words []string
	for _, v := range values {
		words = append(words, logging.Escape(fmt.Sprint(v)))
	}
	return label + ": " + strings.Join(words, ", ") + "\n"
}
