package fleetcmd

import (
	"errors"
	"io/fs"
	"os"

	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// setUp opens the database that --database names, or else the one that the directory remembers, and fills it if it is empty.
func (f *fleet) setUp(chosen string) (*keyring.Keyring, *store.Trust, error) {
	err := f.readManifest()
	first := errors.Is(err, fs.ErrNotExist)
	if err != nil && !first {
		return nil, nil, err
	}
	keys, ca, err := f.keys()
	if err != nil {
		return nil, nil, err
	}
	was := f.manifest.Database
	if chosen == databaseFile {
		f.manifest.Database = ""
	} else if chosen != "" {
		f.manifest.Database = chosen
	}
	if err := f.openStore(); err != nil {
		return nil, nil, err
	}
	if chosen == databaseFile {
		err = f.Store.SetEngine(f.ctx, store.InSQLite)
	} else if f.manifest.Database != "" {
		err = f.moveToPostgres(keys, was == "")
	}
	var trust *store.Trust
	if err == nil {
		trust, err = f.found(keys, ca, !first)
	}
	if err == nil && (first || f.manifest.Database != was) {
		err = f.manifest.write(f.File(manifestFile))
	}
	if err != nil {
		return nil, nil, errors.Join(err, f.Store.Close())
	}
	return keys, trust, nil
}

// refill is for a PostgreSQL that has been emptied under a running authority. It does what a start would, and the ledgers bring the rest.
func (f *fleet) refill() error {
	if err := errors.Join(f.readManifest(), f.Store.Migrate(f.ctx)); err != nil {
		return err
	}
	keys, ca, err := f.keys()
	if err == nil {
		err = f.moveToPostgres(keys, false)
	}
	if err == nil {
		_, err = f.found(keys, ca, true)
	}
	return err
}

// trust fails if the database is empty, or another fleet's.
func (f *fleet) trust(keys *keyring.Keyring) (*store.Trust, error) {
	trust, err := store.Read(f.ctx, f.Store, (*store.Tx).Trust)
	if err != nil {
		return nil, err
	}
	return trust, keys.CheckFleet(trust)
}

// found reads the directory into the database, if that is empty.
func (f *fleet) found(keys *keyring.Keyring, ca *pki.Signer, lost bool) (*store.Trust, error) {
	if trust, err := f.trust(keys); !errors.Is(err, store.ErrEmpty) {
		return trust, err
	}
	records, err := f.Records()
	if err != nil {
		return nil, err
	}
	network, err := f.Network(ca, records)
	if err != nil {
		return nil, err
	}
	if err := f.Found(f.ctx, keys, network, records, lost); err != nil {
		return nil, err
	}
	return f.trust(keys)
}

// moveToPostgres gives PostgreSQL what fleet.db has, if it is empty or fleet.db was in use until now.
func (f *fleet) moveToPostgres(keys *keyring.Keyring, inUse bool) error {
	_, err := f.trust(keys)
	empty := errors.Is(err, store.ErrEmpty)
	if err != nil && !empty {
		return err
	}
	if _, missing := os.Stat(f.File(databaseFile)); missing == nil && (empty || inUse) {
		if err := f.mergeSQLite(keys, inUse); err != nil && !errors.Is(err, store.ErrEmpty) {
			return err
		}
	}
	return f.Store.SetEngine(f.ctx, store.InPostgres)
}

func (f *fleet) mergeSQLite(keys *keyring.Keyring, inUse bool) error {
	old, err := store.Open(f.ctx, f.File(databaseFile))
	if err != nil {
		return err
	}
	defer old.Close()
	if err := old.SetEngine(f.ctx, store.InPostgres); err != nil { // first, so that no command writes what the copy would lack
		return err
	}
	snapshot, err := old.Snapshot(f.ctx)
	if err != nil {
		return err
	}
	if err := keys.CheckFleet(snapshot.Trust); err != nil {
		return err
	}
	if !inUse {
		snapshot.MarkAsOld()
	}
	return f.Store.Merge(f.ctx, snapshot)
}
