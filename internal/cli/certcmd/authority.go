package certcmd

import (
	"encoding/pem"
	"errors"
	"fmt"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/pki"
)

const defaultCALifetime = 365 * 24 * time.Hour

// openAuthority reads a CA's key, and picks its certificate from a file that may hold several.
func openAuthority(cmd *cobra.Command, certPath, keyPath string) (*pki.Signer, error) {
	certs, err := readCerts(cmd, certPath)
	if err != nil {
		return nil, err
	}
	data, err := readKey(cmd, keyPath)
	if err != nil {
		return nil, err
	}
	key, _, curve, err := cert.UnmarshalSigningPrivateKeyFromPEM(data)
	if errors.Is(err, cert.ErrPrivateKeyEncrypted) {
		var passphrase []byte
		if passphrase, err = readPassphrase(cmd, "Passphrase for "+keyPath+": "); err != nil {
			return nil, err
		}
		curve, key, _, err = cert.DecryptAndUnmarshalSigningPrivateKey(passphrase, data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: reading the CA's key: %w", keyPath, err)
	}
	for _, c := range certs {
		if c.IsCA() && c.VerifyPrivateKey(curve, key) == nil {
			return &pki.Signer{Cert: c, Key: key}, nil
		}
	}
	return nil, fmt.Errorf("%s is not the key of a CA in %s", keyPath, certPath)
}

// protectLike returns a CA's key as PEM, encrypted as the key in model is.
func protectLike(cmd *cobra.Command, model []byte, ca *pki.Signer) ([]byte, error) {
	if _, _, _, err := cert.UnmarshalSigningPrivateKeyFromPEM(model); !errors.Is(err, cert.ErrPrivateKeyEncrypted) {
		return cert.MarshalSigningPrivateKeyToPEM(ca.Cert.Curve(), ca.Key), err
	}
	block, _ := pem.Decode(model)
	encrypted, err := cert.UnmarshalNebulaEncryptedData(block.Bytes)
	if err != nil {
		return nil, err
	}
	return (&caOptions{argon: encrypted.EncryptionMetadata.Argon2Parameters}).encryptKey(cmd, ca)
}
