package fleetcmd

import (
	"errors"
	"io/fs"
	"net/netip"

	"laneway/internal/cli/certcmd"
)

// CheckNewHosts keeps "laneway init" from giving out a name or an address that a host of the directory's fleet has.
func CheckNewHosts(dir certcmd.Directory, hosts map[string]netip.Addr) error {
	f := newFleet(dir)
	if err := f.readManifest(); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := f.openExisting(); err != nil {
		return err
	}
	defer f.Store.Close()
	return f.CheckFree(f.ctx, hosts)
}
