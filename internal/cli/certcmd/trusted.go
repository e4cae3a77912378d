package certcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
	"laneway/internal/safefile"
)

// listedCAsFile has, by fingerprint, each CA of others that this directory has ever listed, with the time at which it was taken out, or
// the zero time. Another authority's copy may never have had one, and a backup may lack one that has been trusted again since.
const listedCAsFile = "other-cas.json"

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

// TakenOut says when each CA that the directory has listed was first missed. It notes what has changed since the last call.
func (d Directory) TakenOut(trust *store.Trust, now time.Time) (policy.Drops, error) {
	notes, path := policy.Drops{}, d.File(listedCAsFile)
	text, err := config.ReadFile(path) // before the lists, or a CA that is being put back could pass for taken out
	if err == nil {
		if err := json.Unmarshal(text, &notes); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listed, err := d.TrustedCAs()
	if err != nil {
		return nil, err
	}
	next := policy.Drops{}
	for fingerprint, at := range notes {
		if next[fingerprint] = at; at.IsZero() {
			next[fingerprint] = store.Later(now, trust.Added(fingerprint))
		}
	}
	drops := maps.Clone(next)
	for _, ca := range listed {
		if fingerprint := pki.Fingerprint(ca); pki.Among(trust.Foreign(), ca) {
			next[fingerprint] = time.Time{}
			delete(drops, fingerprint)
		}
	}
	if maps.EqualFunc(next, notes, time.Time.Equal) {
		return drops, nil
	}
	text, _ = json.Marshal(next) // it holds nothing that could fail
	if err = create(path, text); errors.Is(err, fs.ErrExist) {
		err = safefile.Replace(path, text)
	}
	return drops, err
}
