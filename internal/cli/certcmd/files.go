package certcmd

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/skip2/go-qrcode"
	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"laneway/internal/config"
	"laneway/internal/pki"
)

const stdio = "-"

func readInput(cmd *cobra.Command, path string) (data []byte, err error) {
	if path == stdio {
		data, err = io.ReadAll(io.LimitReader(cmd.InOrStdin(), config.MaxSize))
	} else {
		data, err = config.ReadFile(path)
	}
	return pki.TrimBOM(data), err
}

func readCerts(cmd *cobra.Command, path string) ([]cert.Certificate, error) {
	data, err := readInput(cmd, path)
	if err != nil {
		return nil, err
	}
	certs, err := pki.ParseCerts(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certs, nil
}

// outputs gathers a command's files, so that it writes all of them or none.
type outputs struct {
	files []output
	err   error // the first failure to encode one
}

type output struct {
	path string
	data []byte
}

func (o *outputs) add(path string, data []byte) { o.files = append(o.files, output{path, data}) }

// addCerts adds certificates as PEM at path and as a QR code at qrPath. Either may be empty.
func (o *outputs) addCerts(path, qrPath string, certs ...cert.Certificate) {
	text := o.pem(certs...)
	if path != "" {
		o.add(path, text)
	}
	if qrPath != "" {
		const pixelsPerModule = -5
		png, err := qrcode.Encode(string(text), qrcode.Medium, pixelsPerModule)
		if err != nil {
			o.err = errors.Join(o.err, fmt.Errorf("--out-qr: %w", err))
		}
		o.add(qrPath, png)
	}
}

func (o *outputs) pem(certs ...cert.Certificate) []byte {
	var text []byte
	for _, c := range certs {
		block, err := c.MarshalPEM()
		text, o.err = append(text, block...), errors.Join(o.err, err)
	}
	return text
}

func (o *outputs) write(cmd *cobra.Command) error {
	if o.err != nil {
		return o.err
	}
	var created []string
	var printed []byte
	for _, f := range o.files {
		if f.path == stdio {
			printed = append(printed, f.data...)
			continue
		}
		if err := create(f.path, f.data); err != nil {
			for _, path := range created {
				err = errors.Join(err, os.Remove(path))
			}
			return err
		}
		created = append(created, f.path)
	}
	_, err := cmd.OutOrStdout().Write(printed)
	return err
}

func create(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists, and will not be overwritten", path)
	} else if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// replace gives a file new contents in one step, and keeps its owner and mode.
func replace(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var st unix.Stat_t
	if err := unix.Stat(path, &st); err != nil {
		return &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	next := path + "." + rand.Text()
	if err := create(next, data); err != nil {
		return err
	}
	if err = errors.Join(os.Chown(next, int(st.Uid), int(st.Gid)), os.Chmod(next, fs.FileMode(st.Mode).Perm())); err == nil {
		err = os.Rename(next, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(next))
	}
	return nil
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
