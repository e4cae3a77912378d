package certcmd

import (
	"os"
	"path/filepath"

	"laneway/internal/fleet/admin"
	"laneway/internal/safefile"
)

// FleetFile is in the directory of a network that has an authority.
const FleetFile = "fleet.json"

// OpenFleet opens the database of a directory that has a FleetFile. Every command that signs records that there before it writes a file.
type OpenFleet func(Directory) (*admin.Admin, error)

// with calls f with the directory's fleet, or with nil if it has none.
func (open OpenFleet) with(dir Directory, f func(*admin.Admin) error) error {
	if !hasFleet(dir.Path) {
		return f(nil)
	}
	fleet, err := open(dir)
	if err != nil {
		return err
	}
	defer fleet.Store.Close()
	return f(fleet)
}

func hasFleet(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, FleetFile))
	return err == nil
}

// create makes a file. In a fleet's directory the authority must be able to read it, though root runs the command.
func create(path string, data []byte) error {
	if hasFleet(filepath.Dir(path)) {
		return safefile.CreateForDirOwner(path, data)
	}
	return safefile.Create(path, data)
}
