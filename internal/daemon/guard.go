package daemon

import (
	"net/netip"

	"laneway/internal/config"
	"laneway/internal/pki"
	"laneway/internal/tun"
)

// Guard keeps what is sent to a configuration's overlay on this host while no daemon carries it.
// It reads no key and checks no certificate, as the guard matters most when the daemon cannot start.
func Guard(path string) error {
	file, err := config.Load(path)
	if err != nil {
		return err
	}
	if file.Config.Tun.Disabled {
		return LiftGuard()
	}
	certs, err := pki.ReadCerts(file.Config.PKI.Cert)
	if err != nil {
		return file.Problem("pki.cert", "%v", err)
	}
	var networks []netip.Prefix
	for _, c := range certs {
		networks = append(networks, c.Networks()...)
	}
	return tun.Guard(networks)
}

// LiftGuard undoes Guard.
func LiftGuard() error { return tun.Guard(nil) }
