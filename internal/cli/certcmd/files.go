package certcmd

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"laneway/internal/config"
	"laneway/internal/pki"
)

const stdio = "-"

// maxCertsSize bounds a file of certificates, which may be a ledger: it is room for three million.
const maxCertsSize = 1 << 30

// readInput reads all of a file or of standard input, or fails.
func readInput(cmd *cobra.Command, path string, limit int64) ([]byte, error) {
	in := cmd.InOrStdin()
	if path != stdio {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		in = f
	}
	data, err := io.ReadAll(io.LimitReader(in, limit+1))
	if int64(len(data)) > limit {
		return nil, fmt.Errorf("%s: larger than %d MiB", path, limit>>20)
	}
	return data, err
}

// readCerts fails if a block is damaged, and still returns the others.
func readCerts(cmd *cobra.Command, path string) ([]cert.Certificate, error) {
	return readCertsWith(cmd, path, pki.ParseCerts)
}

// readUsableCerts leaves out certificates of a newer kind, with a warning, as a daemon does.
func readUsableCerts(cmd *cobra.Command, path string) ([]cert.Certificate, error) {
	return readCertsWith(cmd, path, func(data []byte) ([]cert.Certificate, error) {
		certs, skipped, err := pki.UsableCerts(data)
		for _, why := range skipped {
			cmd.PrintErrf("warning: %s: %v\n", path, why)
		}
		return certs, err
	})
}

func readCertsWith(cmd *cobra.Command, path string, parse func([]byte) ([]cert.Certificate, error)) ([]cert.Certificate, error) {
	data, err := readInput(cmd, path, maxCertsSize)
	if err != nil {
		return nil, err
	}
	certs, err := parse(data)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return certs, err
}

// readKey returns the one key of a file, as PEM.
func readKey(cmd *cobra.Command, path string) ([]byte, error) {
	data, err := readInput(cmd, path, config.MaxSize)
	if err != nil {
		return nil, err
	}
	key, err := oneKey(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

func oneKey(data []byte) ([]byte, error) {
	keys, err := pki.Keys(data)
	if err != nil {
		return nil, err
	}
	if len(keys) > 1 {
		return nil, fmt.Errorf("holds %d keys: leave the one that is meant", len(keys))
	}
	return keys[0], nil
}

// parsePublicKey reads one public key, or takes it from a host's certificates.
func parsePublicKey(data []byte) ([]byte, cert.Curve, error) {
	if certs, err := pki.ParseCerts(data); err == nil {
		key := certs[0].PublicKey()
		if slices.ContainsFunc(certs, func(c cert.Certificate) bool { return c.IsCA() || !bytes.Equal(c.PublicKey(), key) }) {
			return nil, 0, errors.New("holds more than the certificates of one host")
		}
		return key, certs[0].Curve(), nil
	}
	text, err := oneKey(data)
	if err != nil {
		return nil, 0, err
	}
	key, _, curve, err := cert.UnmarshalPublicKeyFromPEM(text)
	return key, curve, err
}

const passphraseVariable = "NEBULA_CA_PASSPHRASE"

func readPassphrase(cmd *cobra.Command, prompt string) ([]byte, error) {
	if p := os.Getenv(passphraseVariable); p != "" {
		return []byte(p), nil
	}
	in, ok := cmd.InOrStdin().(*os.File)
	if !ok || !term.IsTerminal(int(in.Fd())) {
		return nil, errors.New("the CA key needs a passphrase: set " + passphraseVariable + " or use a terminal")
	}
	cmd.PrintErr(prompt)
	p, err := term.ReadPassword(int(in.Fd()))
	cmd.PrintErrln()
	if err == nil && len(p) == 0 {
		err = errors.New("the passphrase is empty")
	}
	return p, err
}
