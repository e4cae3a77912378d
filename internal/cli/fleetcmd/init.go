package fleetcmd

import (
	"laneway/internal/cli/certcmd"
	"laneway/internal/fleet/admin"
)

// OpenToSign is the certcmd.OpenFleet of "init", "cert sign" and "cert renew".
func OpenToSign(dir certcmd.Directory) (*admin.Admin, error) {
	f := newFleet(dir)
	if err := f.readManifest(); err != nil {
		return nil, err
	}
	if err := f.openExisting(); err != nil {
		return nil, err
	}
	if err := f.importDirectory(); err != nil {
		f.warn("%v", err)
	}
	return &f.Admin, nil
}
