package statedir

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"laneway/internal/safefile"
)

// MaxSize is the most that one file holds.
const MaxSize = 64 << 20

// A file begins with one line, which has the version of its format and the CRC-32 of the rest.
const (
	headerFormat = "laneway-state version=%d crc32=%08x\n"
	maxHeader    = 64
)

// The errors that a caller may tell apart, beside fs.ErrNotExist.
var (
	ErrNone    = errors.New("this host has no state directory: set state.dir")
	ErrDamaged = errors.New("the file is damaged")
	ErrVersion = errors.New("another version of Laneway wrote the file")
)

// File names a file in the directory, and the version of its contents' format.
type File struct {
	Name    string // a constant, with no slash or leading dot
	Version int
}

// Path returns where f is kept, for messages.
func (d Dir) Path(f File) string { return filepath.Join(string(d), f.Name) }

// Read returns what Write last stored. If that is nothing, the error is fs.ErrNotExist.
func (d Dir) Read(f File) ([]byte, error) {
	if d == None {
		return nil, fs.ErrNotExist
	}
	file, err := os.Open(d.Path(f))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored, err := io.ReadAll(io.LimitReader(file, maxHeader+MaxSize))
	if err != nil {
		return nil, err
	}
	data, err := f.decode(stored)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.Path(f), err)
	}
	return data, nil
}

// Write replaces f's contents. Once it returns nil they outlast a loss of power.
// However it ends, a reader finds either the old contents or the new.
func (d Dir) Write(f File, data []byte) error {
	if d == None {
		return ErrNone
	}
	if len(data) > MaxSize {
		return fmt.Errorf("%s: %d bytes are over the limit of %d", d.Path(f), len(data), MaxSize)
	}
	return d.change(func() error { return safefile.Overwrite(d.Path(f), f.encode(data)) })
}

// Remove deletes f durably, if it exists.
func (d Dir) Remove(f File) error {
	if d == None {
		return nil
	}
	if err := d.change(func() error { return safefile.Remove(d.Path(f)) }); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f File) encode(data []byte) []byte {
	return append(fmt.Appendf(nil, headerFormat, f.Version, crc32.ChecksumIEEE(data)), data...)
}

func (f File) decode(stored []byte) ([]byte, error) {
	end := bytes.IndexByte(stored[:min(len(stored), maxHeader)], '\n') + 1
	var version int
	var sum uint32
	if _, err := fmt.Sscanf(string(stored[:end]), headerFormat, &version, &sum); err != nil || sum != crc32.ChecksumIEEE(stored[end:]) {
		return nil, ErrDamaged
	}
	if version != f.Version {
		return nil, fmt.Errorf("%w: its format is %d, and this program reads %d", ErrVersion, version, f.Version)
	}
	return stored[end:], nil
}
