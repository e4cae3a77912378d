package certcmd

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

// listedCAsFile has the fingerprint of each CA of others that this directory has ever listed. Another authority's copy
// may never have had one, so only that tells a CA which has been taken out.
const listedCAsFile = "other-cas.seen"

// TrustedCAs returns those that the directory's files list, its own among them.
func (d Directory) TrustedCAs() (cas []cert.Certificate, err error) {
	for _, name := range []string{"ca.crt", trustFile, otherCAsFile} {
		certs, err := readCertsWith(d.Cmd, d.File(name), func(text []byte) (certs []cert.Certificate, err error) {
			if len(pki.Blocks(text)) > 0 { // or the last has been taken out
				certs, _, err = pki.UsableCerts(text)
			}
			return certs, err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		cas = append(cas, slices.DeleteFunc(certs, func(c cert.Certificate) bool { return !c.IsCA() })...)
	}
	return cas, nil
}

// TakenOut returns the fingerprints of those of some CAs that the directory has listed, and lists no longer. It notes the ones that it does.
func (d Directory) TakenOut(cas []cert.Certificate) (fingerprints []string, err error) {
	listed, err := d.TrustedCAs()
	if err != nil {
		return nil, err
	}
	once, err := os.ReadFile(d.File(listedCAsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var unnoted []byte
	for _, ca := range cas {
		fingerprint := pki.Fingerprint(ca)
		switch is, was := pki.Among(listed, ca), strings.Contains(string(once), fingerprint); {
		case is && !was:
			unnoted = append(unnoted, fingerprint+"\n"...)
		case was && !is:
			fingerprints = append(fingerprints, fingerprint)
		}
	}
	if err = addToLedger(d.File(listedCAsFile), unnoted); errors.Is(err, fs.ErrExist) { // another command has just noted the same
		err = nil
	}
	return fingerprints, err
}
