//go:build linux

package fleetcmd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"laneway/internal/fleet/store"
	"laneway/internal/safefile"
)

func backupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup NEW_DIR",
		Short: "Make a consistent copy of the directory and its database, while the authority runs",
		Long: `Copy the directory's files, with the CA's key, and its database, as SQLite, into a new directory.
To restore it, run 'laneway fleet serve' on the copy. That learns from the lighthouses what has happened since.
The copy of a fleet in PostgreSQL goes back to that, and fills it if it is empty.`,
		Example: "  laneway fleet backup /mnt/safe/fleet-$(date +%F)",
		Args:    arguments(1, 1, "the directory to create"),
		RunE:    onFleet(func(f *fleet, args []string) error { return f.backUp(filepath.Clean(args[0])) }),
	}
}

// backUp fills a directory of another name first, so that a backup is whole if it exists.
func (f *fleet) backUp(to string) error {
	if _, err := os.Lstat(to); err == nil {
		return safefile.ErrExists(to)
	}
	partial, err := os.MkdirTemp(filepath.Dir(to), "."+filepath.Base(to)+".")
	if err != nil {
		return err
	}
	defer os.RemoveAll(partial)
	if err := f.copyFiles(partial); err != nil {
		return err
	}
	if err := f.copyDatabase(filepath.Join(partial, databaseFile)); err != nil {
		return err
	}
	dir, err := os.Open(partial)
	if err != nil {
		return err
	}
	defer dir.Close()
	flush := func() error { return os.NewSyscallError("syncfs", unix.Syncfs(int(dir.Fd()))) }
	if err := flush(); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(partial, to), flush()); err != nil {
		return err
	}
	f.outcome.Backup = to
	f.say("%s has a copy of the fleet. Keep it safe: it holds the CA's key.", to)
	return nil
}

func (f *fleet) copyDatabase(to string) error {
	snapshot, err := f.Store.Snapshot(f.ctx)
	if err != nil {
		return err
	}
	snapshot.MarkAsOld()
	copied, err := store.Open(f.ctx, to)
	if err != nil {
		return err
	}
	return errors.Join(copied.Merge(f.ctx, snapshot), copied.Close())
}

// copyFiles leaves out folders, which may be earlier backups.
func (f *fleet) copyFiles(to string) error {
	lock, err := safefile.Lock(f.Path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := f.readManifest(); err != nil { // which must go with this ca.key
		return err
	}
	entries, err := os.ReadDir(f.Path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		if info, err := os.Stat(f.File(name)); strings.HasPrefix(name, databaseFile) || name[0] == '.' || err == nil && !info.Mode().IsRegular() {
			continue
		}
		data, err := os.ReadFile(f.File(name))
		if err == nil {
			err = os.WriteFile(filepath.Join(to, name), data, 0o600)
		}
		if err != nil {
			return fmt.Errorf("copying the directory: %w", err)
		}
	}
	return nil
}
