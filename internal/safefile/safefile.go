// Package safefile writes files whole or not at all, for their owner alone, and lets writers take turns in a directory.
package safefile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrExists is the error for a file that is in the way. It matches fs.ErrExist.
func ErrExists(path string) error { return existsError(path) }

type existsError string

func (e existsError) Error() string {
	return string(e) + " already exists, and will not be overwritten"
}
func (existsError) Unwrap() error { return fs.ErrExist }

// Create makes a file that did not exist.
func Create(path string, data []byte) error {
	return PutInPlace(path, data, func(temp string) error { return renameToNew(temp, path) })
}

func renameToNew(temp, path string) error {
	err := renameNoReplace(temp, path)
	if errors.Is(err, fs.ErrExist) {
		return ErrExists(path)
	}
	return err
}

// Replace gives a file new contents, and keeps its owner and mode.
func Replace(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	return PutInPlace(path, data, func(temp string) error {
		if err := errors.Join(chownLike(temp, old), os.Chmod(temp, old.Mode().Perm())); err != nil {
			return err
		}
		return os.Rename(temp, path)
	})
}

// Write is Create or Replace, whichever applies.
func Write(path string, data []byte) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return Create(path, data)
	}
	return Replace(path, data)
}

// PutInPlace writes data beside path, and has move give it that name, so that path is never half written.
// The name is on disk as it returns, so that several files keep their order through a power cut.
func PutInPlace(path string, data []byte, move func(temp string) error) error {
	return put(path, filepath.Join(filepath.Dir(path), "."+rand.Text()+".tmp"), data, move)
}

// Overwrite is PutInPlace for a caller that holds the directory's Lock. Writers that are killed leave one temporary file at most.
func Overwrite(path string, data []byte) error {
	temp := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".tmp")
	_ = os.Remove(temp) // if it stays, the next step says so
	return put(path, temp, data, func(temp string) error { return os.Rename(temp, path) })
}

// Remove deletes a file, and puts that on disk.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

func put(path, temp string, data []byte, move func(temp string) error) error {
	f, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		defer os.Remove(temp)
		_, err = f.Write(data)
		if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
			err = move(temp)
		}
	}
	if err == nil {
		err = syncDir(filepath.Dir(path))
	}
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: failure.Op, Path: path, Err: failure.Err}
	}
	return err
}

// MkdirAll makes a directory and its parents, and puts their names on disk.
func MkdirAll(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDir(parent)
}
