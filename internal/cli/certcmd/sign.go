package certcmd

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/logging"
	"laneway/internal/pki"
)

type signOptions struct {
	subject
	open                   OpenFleet
	caCert, caKey, inPub   string
	duration               time.Duration
	versions               []uint
	outCert, outKey, outQR string
}

func signCommand(open OpenFleet) *cobra.Command {
	o := signOptions{open: open}
	cmd := &cobra.Command{
		Use:   "sign --name NAME --networks ADDRESS/BITS",
		Short: "Issue a host's certificate",
		Long: `Issue a host's certificate, and make its key. To keep the key on the host, run "cert keygen"
there and pass the public half as --in-pub.

It warns if a certificate beside the new one, or beside the authority, has the same address.
The certificate is also added to ` + issuedFile + ` beside the authority, where revocation finds it.
In a fleet's directory it is first recorded in the database, which needs 'laneway fleet serve' to be running.`,
		Example: "  laneway cert sign --name render7 --networks 10.76.0.7/16 --groups render",
		Args:    onlyFlags("name", "networks"),
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	f := cmd.Flags()
	takeOldFlags(cmd)
	f.StringVar(&o.name, "name", "", "name of the host (required)")
	f.StringVar(&o.networks, "networks", "", "comma-separated overlay addresses, each with its network's length (required)")
	f.StringVar(&o.unsafeNetworks, "unsafe-networks", "", "comma-separated networks that the host may route for")
	f.StringVar(&o.groups, "groups", "", "comma-separated groups, for firewall rules")
	f.StringVar(&o.caCert, "ca-crt", "ca.crt", "the authority's certificate")
	f.StringVar(&o.caKey, "ca-key", "ca.key", "the authority's key")
	f.StringVar(&o.inPub, "in-pub", "", "sign this public key, or this certificate's, instead of making a key")
	f.DurationVar(&o.duration, "duration", 0, "how long the certificate is valid (default: as long as the authority)")
	f.UintSliceVar(&o.versions, "version", nil, "certificate `format`: 1, 2, or 1,2 for both in one file; the authority's if not given")
	f.StringVar(&o.outCert, "out-crt", "", "where to write the certificate (default NAME.crt)")
	f.StringVar(&o.outKey, "out-key", "", "where to write the private key (default NAME.key)")
	f.StringVar(&o.outQR, "out-qr", "", "also write the certificate as a QR code, in PNG")
	cmd.MarkFlagsMutuallyExclusive("in-pub", "out-key")
	return cmd
}

func (o *signOptions) run(cmd *cobra.Command) error {
	t, err := o.template()
	if err != nil {
		return err
	}
	if len(t.Networks) == 0 {
		return errors.New("--networks lists no address, such as 10.76.0.7/16")
	}
	ca, err := openAuthority(cmd, o.caCert, o.caKey)
	if err != nil {
		return err
	}
	var out outputs
	if t.PublicKey, err = o.publicKey(cmd, ca.Cert.Curve(), &out); err != nil {
		return err
	}
	certs, err := o.signEach(ca, t)
	if err != nil {
		return err
	}
	path := cmp.Or(o.outCert, o.name+".crt")
	for _, dir := range slices.Compact([]string{filepath.Dir(path), filepath.Dir(o.caCert)}) {
		others, _ := neighbours(cmd, dir) // a file that is no certificate has no address to share
		warnOfSharedAddress(cmd, t.Name, t.Networks, others)
	}
	out.addCerts(path, o.outQR, certs...)
	out.record = func() error { return o.record(cmd, certs) }
	return out.write(cmd)
}

// record tells the fleet, and adds to the ledger, beside the authority's certificate, unless that is a pipe or its directory is not ours to change.
func (o *signOptions) record(cmd *cobra.Command, certs []cert.Certificate) error {
	dir := filepath.Dir(o.caCert)
	if info, _ := os.Lstat(o.caCert); info == nil || dir == "/dev" || filepath.Base(dir) == "fd" {
		return nil
	}
	err := o.open.with(Directory{dir, cmd}, func(fleet *admin.Admin) error {
		if fleet == nil {
			return nil
		}
		warnings, err := fleet.Assign(cmd.Context(), certs)
		for _, w := range warnings {
			cmd.PrintErrln("warning:", logging.Escape(w))
		}
		return err
	})
	if err != nil {
		return err
	}
	err = recordIssued(dir, []byte(pki.EncodeCerts(certs...)))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		cmd.PrintErrf("warning: the certificate is not added to %s, so keep it for revocation: %v\n", issuedFile, err)
		return nil
	}
	return err
}

// publicKey reads --in-pub, or makes a key and adds its private half to out.
func (o *signOptions) publicKey(cmd *cobra.Command, curve cert.Curve, out *outputs) ([]byte, error) {
	if o.inPub == "" {
		key, err := pki.NewHostKey(curve, rand.Reader)
		out.add(cmp.Or(o.outKey, o.name+".key"), cert.MarshalPrivateKeyToPEM(curve, key.Private))
		return key.Public, err
	}
	data, err := readInput(cmd, o.inPub, config.MaxSize)
	if err != nil {
		return nil, err
	}
	key, keyCurve, err := parsePublicKey(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.inPub, err)
	}
	if keyCurve != curve {
		return nil, fmt.Errorf("%s: the key is %s but the CA is %s", o.inPub, keyCurve, curve)
	}
	return key, nil
}

func (o *signOptions) signEach(ca *pki.Signer, subject cert.TBSCertificate) ([]cert.Certificate, error) {
	versions := slices.Compact(slices.Sorted(slices.Values(o.versions)))
	if len(versions) == 0 {
		versions = []uint{0}
	}
	var certs []cert.Certificate
	for _, v := range versions {
		t := subject
		var err error
		if t.Version, err = parseVersion(cmp.Or(v, uint(ca.Cert.Version()))); err != nil {
			return nil, err
		}
		if t.Version == cert.Version1 && len(versions) > 1 { // the v2 certificate carries the IPv6
			t.Networks = slices.DeleteFunc(slices.Clone(t.Networks), pki.IsIPv6)
			t.UnsafeNetworks = slices.DeleteFunc(slices.Clone(t.UnsafeNetworks), pki.IsIPv6)
		}
		c, err := ca.Sign(t, time.Now(), o.duration)
		if err != nil {
			return nil, err
		}
		certs = append(certs, c)
	}
	return certs, nil
}
