package certcmd

import (
	"bytes"
	"errors"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/pki"
)

type caOptions struct {
	subject
	duration               time.Duration
	version                uint
	curve                  string
	outCert, outKey, outQR string
	encrypt                bool
	argon                  cert.Argon2Parameters
}

func caCommand() *cobra.Command {
	var o caOptions
	cmd := &cobra.Command{
		Use:   "ca --name NAME",
		Short: "Create a certificate authority",
		Long: `Create a certificate authority. Every host gets its certificate. Its key signs hosts into the
network, so keep that off the hosts.`,
		Example: `  laneway cert ca --name "Render farm"`,
		Args:    onlyFlags("name", "out-crt", "out-key"),
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	f := cmd.Flags()
	takeOldFlags(cmd)
	f.StringVar(&o.name, "name", "", "name of the authority (required)")
	f.StringVar(&o.networks, "networks", "", "comma-separated networks that hosts' addresses must lie in")
	f.StringVar(&o.unsafeNetworks, "unsafe-networks", "", "comma-separated networks that hosts' unsafe networks must lie in")
	f.StringVar(&o.groups, "groups", "", "comma-separated groups that hosts are limited to")
	f.DurationVar(&o.duration, "duration", defaultCALifetime, "how long the authority is valid")
	f.UintVar(&o.version, "version", 2, "certificate format; Nebula 1.9 and earlier need 1")
	f.StringVar(&o.curve, "curve", "25519", "25519 or P256")
	f.StringVar(&o.outCert, "out-crt", "ca.crt", "where to write the certificate")
	f.StringVar(&o.outKey, "out-key", "ca.key", "where to write the private key")
	f.StringVar(&o.outQR, "out-qr", "", "also write the certificate as a QR code, in PNG")
	f.BoolVar(&o.encrypt, "encrypt", false, "encrypt the key with a passphrase, from the terminal or "+passphraseVariable)
	f.Uint32Var(&o.argon.Memory, "argon-memory", 2<<20, "Argon2 memory for --encrypt, in KiB")
	f.Uint32Var(&o.argon.Iterations, "argon-iterations", 1, "Argon2 iterations for --encrypt")
	f.Uint8Var(&o.argon.Parallelism, "argon-parallelism", 4, "Argon2 threads for --encrypt")
	return cmd
}

func (o *caOptions) run(cmd *cobra.Command) error {
	t, err := o.template()
	if err != nil {
		return err
	}
	if t.Version, err = parseVersion(o.version); err != nil {
		return err
	}
	if t.Curve, err = parseCurve(o.curve); err != nil {
		return err
	}
	ca, err := pki.NewSigner(t, time.Now(), o.duration)
	if err != nil {
		return err
	}
	key := cert.MarshalSigningPrivateKeyToPEM(t.Curve, ca.Key)
	if o.encrypt {
		if key, err = o.encryptKey(cmd, ca); err != nil {
			return err
		}
	}
	var out outputs
	out.add(o.outKey, key)
	out.addCerts(o.outCert, o.outQR, ca.Cert)
	return out.write(cmd)
}

func (o *caOptions) encryptKey(cmd *cobra.Command, ca *pki.Signer) ([]byte, error) {
	if o.argon.Memory == 0 || o.argon.Iterations == 0 || o.argon.Parallelism == 0 {
		return nil, errors.New("--argon-memory, --argon-iterations and --argon-parallelism must be positive")
	}
	passphrase, err := readPassphrase(cmd, "New passphrase: ")
	if err != nil {
		return nil, err
	}
	again, err := readPassphrase(cmd, "Once more: ")
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(passphrase, again) {
		return nil, errors.New("the passphrases differ")
	}
	params := cert.NewArgon2Parameters(o.argon.Memory, o.argon.Parallelism, o.argon.Iterations)
	return cert.EncryptAndMarshalSigningPrivateKey(ca.Cert.Curve(), ca.Key, passphrase, params)
}
