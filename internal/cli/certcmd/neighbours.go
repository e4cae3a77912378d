package certcmd

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"
)

// neighbour is a host's certificate that lies in a directory.
type neighbour struct {
	cert.Certificate
	path string
}

// neighbours reads the .crt files of a directory. It returns what it can, with an error for the rest.
func neighbours(cmd *cobra.Command, dir string) (found []neighbour, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		certs, unreadable := readCerts(cmd, path)
		err = errors.Join(err, unreadable)
		for _, c := range certs {
			if !c.IsCA() && len(c.Networks()) > 0 {
				found = append(found, neighbour{c, path})
			}
		}
	}
	return found, err
}

// warnOfSharedAddress tells of each address of a new certificate that another host's unexpired one has too.
func warnOfSharedAddress(cmd *cobra.Command, name string, networks []netip.Prefix, others []neighbour) {
	warned := map[string]bool{}
	for _, other := range others {
		for _, network := range networks {
			same := func(p netip.Prefix) bool { return p.Addr() == network.Addr() }
			if other.Name() != name && !warned[other.path] && time.Now().Before(other.NotAfter()) && slices.ContainsFunc(other.Networks(), same) {
				warned[other.path] = true
				cmd.PrintErrf("warning: %s is already the address of %q, in %q. Peers will reach only one of the two.\n", network.Addr(), other.Name(), other.path)
			}
		}
	}
}
