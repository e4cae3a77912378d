package certcmd

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/logging"
	"laneway/internal/pki"
)

// replacedFile keeps the certificates that renew has replaced. They stay valid, so revoking a host takes their fingerprints too.
const replacedFile = "replaced.pem"

type renewOptions struct {
	caCert, caKey, oldCA, blocklist string
	duration                        time.Duration
}

func renewCommand() *cobra.Command {
	var o renewOptions
	cmd := &cobra.Command{
		Use:   "renew FILE...",
		Short: "Renew hosts' certificates, with the same name, addresses, groups and key",
		Long: `Replace each host certificate in the files by one with new dates. A file may be a .crt, or a
configuration with its certificate inside. The host keeps its key, so only the certificate has to travel.

Only what this authority or --old-ca signed is renewed. If any file is refused, none is changed.
The old certificates stay valid until they expire, and are added to ` + replacedFile + ` beside each file.
A renewed certificate has a new fingerprint, so pass --blocklist if a revoked host's file may be among them.`,
		Example: `  laneway cert renew --blocklist blocklist.yml *.crt
  laneway cert renew --ca-crt next/ca.crt --ca-key next/ca.key --old-ca ca.crt *.crt`,
		Args: func(_ *cobra.Command, paths []string) error {
			if len(paths) == 0 {
				return errors.New("renew takes the file of each certificate to renew")
			}
			return nil
		},
		RunE: o.run,
	}
	f := cmd.Flags()
	f.StringVar(&o.caCert, "ca-crt", "ca.crt", "the authority's certificate")
	f.StringVar(&o.caKey, "ca-key", "ca.key", "the authority's key")
	f.StringVar(&o.oldCA, "old-ca", "", "the authority that signed the present certificates, if it is another")
	f.StringVar(&o.blocklist, "blocklist", "", "a `FILE` with pki.blocklist in it, or one fingerprint a line: those hosts are left out")
	f.DurationVar(&o.duration, "duration", 0, "how long each is valid (default: as long as it was, but no longer than the authority)")
	return cmd
}

// renewal is one run. It signs each certificate once, so that a host's .crt and .yml stay alike.
type renewal struct {
	ca       *authority
	issuers  []cert.Certificate
	revoked  []string
	now      time.Time
	duration time.Duration
	signed   map[string]cert.Certificate // by the old fingerprint
	summary  strings.Builder
}

// renewedFile is a file's new text, and the certificates that it no longer holds.
type renewedFile struct {
	path     string
	text     []byte
	replaced []cert.Certificate
}

func (o *renewOptions) run(cmd *cobra.Command, paths []string) error {
	r, err := o.begin(cmd)
	if err != nil {
		return err
	}
	var files []renewedFile
	for _, path := range paths {
		f, err := r.renewFile(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		files = append(files, f)
	}
	for _, f := range files {
		if len(f.replaced) == 0 {
			continue
		}
		if err := keepReplaced(filepath.Join(filepath.Dir(f.path), replacedFile), f.replaced); err != nil {
			return err
		}
		if err := replace(f.path, f.text); err != nil {
			return err
		}
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), r.summary.String())
	return err
}

func (o *renewOptions) begin(cmd *cobra.Command) (*renewal, error) {
	ca, err := openAuthority(cmd, o.caCert, o.caKey)
	if err != nil {
		return nil, err
	}
	r := &renewal{ca: ca, issuers: []cert.Certificate{ca.cert}, now: time.Now(), duration: o.duration, signed: map[string]cert.Certificate{}}
	if o.oldCA != "" {
		old, err := readCerts(cmd, o.oldCA)
		if err != nil {
			return nil, err
		}
		r.issuers = append(r.issuers, old...)
	}
	if o.blocklist != "" {
		text, err := readInput(cmd, o.blocklist)
		if err != nil {
			return nil, err
		}
		r.revoked = anyFingerprint.FindAllString(strings.ToLower(strings.NewReplacer(":", "", " ", "").Replace(string(text))), -1)
	}
	return r, nil
}

var (
	anyFingerprint = regexp.MustCompile(`[0-9a-f]{64,}`)
	// certBlock matches a certificate with the indentation that it has in YAML.
	certBlock = regexp.MustCompile(`(?s)([ \t]*)-----BEGIN NEBULA CERTIFICATE.*?-----END NEBULA CERTIFICATE[ V2]*-----`)
	lineBreak = regexp.MustCompile(`[ \t]*\r?\n[ \t]*`)
)

func (r *renewal) renewFile(path string) (renewedFile, error) {
	text, err := config.ReadFile(path)
	if err != nil {
		return renewedFile{}, err
	}
	f := renewedFile{path: path, text: text}
	blocks := certBlock.FindAllSubmatch(text, -1)
	if len(blocks) == 0 {
		return f, errors.New("holds no PEM certificate")
	}
	var trusted []string
	for _, block := range blocks {
		certs, err := pki.ParseCerts(lineBreak.ReplaceAll(bytes.TrimSpace(block[0]), []byte("\n")))
		if err != nil {
			return f, err
		}
		old := certs[0]
		if old.IsCA() {
			trusted = append(trusted, fingerprintOf(old))
			continue
		}
		next, outcome, err := r.renew(old)
		if err != nil {
			return f, fmt.Errorf("%q %w", old.Name(), err)
		}
		fmt.Fprintln(&r.summary, logging.Escape(path+": "+old.Name()+" "+outcome))
		if next == nil {
			continue
		}
		pem, err := next.MarshalPEM()
		if err != nil {
			return f, err
		}
		indent, newline := string(block[1]), "\n"
		if bytes.Contains(block[0], []byte("\r\n")) {
			newline = "\r\n"
		}
		f.text = bytes.Replace(f.text, block[0], []byte(indent+strings.ReplaceAll(strings.TrimSpace(string(pem)), "\n", newline+indent)), 1)
		f.replaced = append(f.replaced, old)
	}
	if len(f.replaced) > 0 && len(trusted) > 0 && !slices.Contains(trusted, fingerprintOf(r.ca.cert)) {
		return f, errors.New("its pki.ca lacks this authority: add it there, on every host, before any host is renewed")
	}
	return f, nil
}

// renew returns old's successor, or nil if it is to stay, and says which.
func (r *renewal) renew(old cert.Certificate) (next cert.Certificate, outcome string, err error) {
	id := fingerprintOf(old)
	if slices.ContainsFunc(r.revoked, func(word string) bool { return strings.Contains(word, id) }) {
		return nil, "is on the blocklist, and is not renewed", nil
	}
	// Otherwise whoever supplies the file would choose its addresses and groups.
	if !slices.ContainsFunc(r.issuers, func(ca cert.Certificate) bool { return old.CheckSignature(ca.PublicKey()) }) {
		return nil, "", errors.New("was not signed by this authority: pass the one that signed it as --old-ca")
	}
	if old.Curve() != r.ca.cert.Curve() {
		return nil, "", fmt.Errorf("has a %s key but the CA is %s: it needs a new key, from 'laneway cert sign'", old.Curve(), r.ca.cert.Curve())
	}
	length := old.NotAfter().Sub(old.NotBefore())
	lifetime := r.duration
	if lifetime == 0 && r.now.Add(length).Before(r.ca.cert.NotAfter()) {
		lifetime = max(length-clockSlack, min(length, clockSlack))
	}
	if next = r.signed[id]; next == nil {
		t := cert.TBSCertificate{
			Version: old.Version(), Name: old.Name(), Networks: old.Networks(), UnsafeNetworks: old.UnsafeNetworks(),
			Groups: old.Groups(), PublicKey: old.PublicKey(),
		}
		if next, err = r.ca.sign(t, r.now, lifetime); err != nil {
			return nil, "", fmt.Errorf("cannot be renewed: %w", err)
		}
		r.signed[id] = next
	}
	until := next.NotAfter().UTC().Format(time.RFC3339)
	switch {
	case next.Issuer() != old.Issuer() || next.NotAfter().Unix() != old.NotAfter().Unix():
		return next, "is renewed until " + until, nil
	case old.NotAfter().Sub(r.now) < length/2:
		return nil, "", fmt.Errorf("already ends with its CA, at %s: make a new one with 'laneway cert ca', and pass this one as --old-ca", until)
	}
	return nil, "is unchanged: it already lasts until " + until, nil
}

// fingerprintOf cannot fail for a certificate that has been parsed.
func fingerprintOf(c cert.Certificate) string {
	fingerprint, _ := c.Fingerprint()
	return fingerprint
}

func keepReplaced(path string, certs []cert.Certificate) error {
	var out outputs
	text := out.pem(certs...)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(out.err, err, f.Sync(), f.Close())
}
