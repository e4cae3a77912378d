package fleetcmd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/cli/certcmd"
	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
	"laneway/internal/safefile"
)

const (
	// systemDir is that of the package's laneway-fleet.service.
	systemDir = "/var/lib/laneway-fleet"

	manifestFile   = certcmd.FleetFile
	manifestFormat = 1
	databaseFile   = "fleet.db"

	// A command waits for an authority that was started just before it: firstStart for it to
	// create its database, and firstImport for it to read a large directory into that.
	firstStart  = 3 * time.Second
	firstImport = 20 * time.Second
	pollGap     = 20 * time.Millisecond
)

// manifest is what a directory holds of its fleet, beside the database. "fleet serve" writes it once that is set up.
type manifest struct {
	Format   int    `json:"format"`
	Database string `json:"database,omitempty"` // a PostgreSQL URL, or empty for databaseFile
	// Keys has the fleet's key as keyring wraps it for each later CA, by that CA's fingerprint.
	Keys map[string][]byte `json:"keys,omitempty"`
}

// fleet is a directory with its database.
type fleet struct {
	certcmd.Directory
	admin.Admin
	ctx      context.Context
	manifest manifest
	form     form
	outcome  outcome
}

func newFleet(dir certcmd.Directory) *fleet {
	return &fleet{Directory: dir, Admin: admin.Admin{Now: time.Now, By: operator()}, ctx: dir.Cmd.Context(), manifest: manifest{Format: manifestFormat, Keys: map[string][]byte{}}}
}

// locate finds the directory, and opens nothing.
func locate(cmd *cobra.Command) (*fleet, error) {
	path, _ := cmd.Flags().GetString("dir") // which every fleet command has
	if _, err := os.Stat("ca.key"); err == nil {
		path = cmp.Or(path, ".")
	}
	f := newFleet(certcmd.Directory{Path: cmp.Or(path, systemDir), Cmd: cmd})
	if wanted, _ := cmd.Flags().GetBool("json"); wanted { // as it has this
		f.form = asJSON
	}
	_, err := os.Stat(f.File("ca.crt"))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s has no ca.crt: pass --dir with the directory that 'laneway init' wrote", f.Path)
	}
	return f, err
}

// open opens a fleet that "fleet serve" has set up.
func open(cmd *cobra.Command) (*fleet, error) {
	f, err := locate(cmd)
	if err != nil {
		return nil, err
	}
	err = f.readManifest()
	for began := time.Now(); errors.Is(err, fs.ErrNotExist); err = f.readManifest() {
		if _, none := os.Stat(f.File(databaseFile)); time.Since(began) > firstImport || none != nil && time.Since(began) > firstStart {
			return nil, fmt.Errorf("no authority has run in %s: start 'laneway fleet serve' there", f.Path)
		}
		time.Sleep(pollGap)
	}
	if err != nil {
		return nil, err
	}
	return f, f.openExisting()
}

// awaitMove is for a command that is run while "fleet serve" moves the database to PostgreSQL.
func (f *fleet) awaitMove() error {
	for began := time.Now(); time.Since(began) < firstImport; time.Sleep(pollGap) {
		if err := f.readManifest(); err != nil {
			return err
		} else if f.manifest.Database != "" {
			return f.openStore()
		}
	}
	return store.ErrMoved
}

func (f *fleet) openExisting() error {
	if _, err := os.Stat(f.File(databaseFile)); f.manifest.Database == "" && err != nil {
		return fmt.Errorf("%w: restore a backup, or start 'laneway fleet serve', which rebuilds it from the lighthouses", err)
	}
	if err := f.openStore(); err != nil {
		return err
	}
	if _, err := store.Read(f.ctx, f.Store, (*store.Tx).Serial); errors.Is(err, store.ErrMoved) {
		return errors.Join(f.Store.Close(), f.awaitMove())
	}
	return nil
}

func (f *fleet) openStore() (err error) {
	f.Store, err = store.Open(f.ctx, cmp.Or(f.manifest.Database, f.File(databaseFile)))
	return err
}

func (f *fleet) readManifest() error {
	text, err := config.ReadFile(f.File(manifestFile))
	if err != nil {
		return err
	}
	if err = json.Unmarshal(text, &f.manifest); err == nil && f.manifest.Format != manifestFormat {
		err = fmt.Errorf("has format %d, and this version of Laneway reads %d", f.manifest.Format, manifestFormat)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.File(manifestFile), err)
	}
	return nil
}

func (m manifest) write(path string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return safefile.Write(path, append(text, '\n'))
}

// keys opens the directory's CA, which may take a passphrase.
func (f *fleet) keys() (*keyring.Keyring, *pki.Signer, error) {
	ca, err := f.OpenCA()
	if err != nil {
		return nil, nil, err
	}
	keys, err := keyring.New(ca, f.manifest.Keys[pki.Fingerprint(ca.Cert)])
	return keys, ca, err
}

// importDirectory tells the database of what other tools have changed in the directory.
func (f *fleet) importDirectory() error {
	_, err := f.dropUnlistedCAs()
	return errors.Join(err, f.ShareWithOwner(), f.importRecords())
}

func (f *fleet) importRecords() error {
	stamp, err := f.Stamp()
	if err != nil {
		return err
	}
	if done, err := f.HasImported(f.ctx, stamp); done || err != nil {
		return err
	}
	records, unread := f.Records()
	return errors.Join(f.Import(f.ctx, records), unread)
}

func (f *fleet) say(format string, args ...any) {
	if f.form == asText {
		say(f.Cmd.OutOrStdout(), format, args...)
	} else if line := fmt.Sprintf(format, args...); line != "" {
		f.outcome.Messages = append(f.outcome.Messages, line)
	}
}

func (f *fleet) warn(format string, args ...any) {
	warning := fmt.Sprintf(format, args...)
	f.outcome.Warnings = append(f.outcome.Warnings, warning)
	say(f.Cmd.ErrOrStderr(), "warning: %s", warning)
}

// print writes text that is the command's result, and that the outcome has too.
func (f *fleet) print(text string) (err error) {
	if f.form == asText {
		_, err = io.WriteString(f.Cmd.OutOrStdout(), text)
	}
	return err
}
