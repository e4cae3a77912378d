package pki

import "github.com/slackhq/nebula/cert"

// Disowns reports whether a certificate that was once verified has since been revoked, or has lost its CA.
// Unlike Recheck it tells Material.Blocked nothing, so it serves for a host that is not asking to be let in.
func (id *Identity) Disowns(c cert.Certificate) bool {
	fingerprint, err := c.Fingerprint()
	if err != nil {
		return true
	}
	twin, err := cert.CalculateAlternateFingerprint(c)
	return err != nil || id.Blocks(fingerprint) || id.Blocks(twin) || id.expels(c) || id.pool.CAs[c.Issuer()] == nil
}
