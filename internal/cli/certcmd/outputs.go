package certcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/skip2/go-qrcode"
	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/safefile"
)

// outputs gathers a command's files, so that it writes all of them or none.
type outputs struct {
	files []output
	err   error // the first failure to encode one

	// record, if set, runs once nothing stands in the files' way, and before any is written.
	record func() error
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
	var files []output
	var printed []byte
	for _, f := range o.files {
		if f.path == stdio {
			printed = append(printed, f.data...)
		} else if _, err := os.Lstat(f.path); err == nil {
			return safefile.ErrExists(f.path)
		} else {
			files = append(files, f)
		}
	}
	if err := o.createAll(cmd.Context(), files); err != nil {
		return err
	}
	_, err := cmd.OutOrStdout().Write(printed)
	return err
}

// createAll takes back what it has made if a file fails, or a signal asks it to stop.
func (o *outputs) createAll(ctx context.Context, files []output) error {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	if o.record != nil {
		if err := o.record(); err != nil {
			return err
		}
	}
	for i, f := range files {
		err := context.Cause(ctx)
		if err == nil {
			err = create(f.path, f.data)
		}
		if err != nil {
			for _, made := range slices.Backward(files[:i]) { // so that a kill leaves a state that a run passes through
				err = errors.Join(err, os.Remove(made.path))
			}
			return err
		}
	}
	return nil
}
