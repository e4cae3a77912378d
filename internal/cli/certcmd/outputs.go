package certcmd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"slices"

	"github.com/skip2/go-qrcode"
	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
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
			return errExists(f.path)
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
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, unix.SIGTERM)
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

func errExists(path string) error {
	return fmt.Errorf("%s already exists, and will not be overwritten", path)
}

// create makes a file that did not exist.
func create(path string, data []byte) error {
	return putInPlace(path, data, func(temp string) error {
		err := unix.Renameat2(unix.AT_FDCWD, temp, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
		if errors.Is(err, unix.EINVAL) { // NFS lacks that flag, and FAT lacks links
			err = os.Link(temp, path)
		}
		if errors.Is(err, fs.ErrExist) {
			return errExists(path)
		}
		return err
	})
}

// replace gives a file new contents, and keeps its owner and mode.
func replace(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var st unix.Stat_t
	if err := unix.Stat(path, &st); err != nil {
		return &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return putInPlace(path, data, func(temp string) error {
		if err := errors.Join(os.Chown(temp, int(st.Uid), int(st.Gid)), os.Chmod(temp, fs.FileMode(st.Mode).Perm())); err != nil {
			return err
		}
		return os.Rename(temp, path)
	})
}

// putInPlace writes data beside path, and has move give it that name, so that path is never half written.
func putInPlace(path string, data []byte, move func(temp string) error) error {
	temp := filepath.Join(filepath.Dir(path), "."+rand.Text()+".tmp")
	f, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		defer os.Remove(temp)
		_, err = f.Write(data)
		if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
			err = move(temp)
		}
	}
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: failure.Op, Path: path, Err: failure.Err}
	}
	return err
}
