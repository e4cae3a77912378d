package certcmd

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/pki"
	"laneway/internal/safefile"
)

// A certificate stays valid when its file is replaced or removed, so revoking a host takes the fingerprints of all
// that it has had. Two ledgers keep them. Nothing prunes those: an expired certificate ties a listed fingerprint to its key.
const (
	issuedFile   = "issued.pem"   // what init, sign and renew have made
	replacedFile = "replaced.pem" // what renew has replaced, whoever made it
)

// addToLedger appends PEM whole or not at all. The caller holds the directory's lock.
func addToLedger(path string, pem []byte) error {
	text, err := os.ReadFile(path)
	switch {
	case len(pem) == 0:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return create(path, pem)
	case err != nil:
		return err
	case !bytes.HasSuffix(text, []byte("\n")):
		text = append(text, '\n')
	}
	return safefile.Replace(path, append(text, pem...))
}

// recordIssued takes a directory's lock, and adds to its issuedFile.
func recordIssued(dir string, pem []byte) error {
	lock, err := safefile.Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return addToLedger(filepath.Join(dir, issuedFile), pem)
}

// dirsOf returns the files' directories, each under one name, in an order that lets two commands lock them with no deadlock.
func dirsOf(paths []string) ([]string, error) {
	names := map[[2]uint64]string{}
	for _, path := range paths {
		id, err := fileID(filepath.Dir(path))
		if err != nil {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
		names[id] = filepath.Dir(path)
	}
	var dirs []string
	for _, id := range slices.SortedFunc(maps.Keys(names), func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) }) {
		dirs = append(dirs, names[id])
	}
	return dirs, nil
}

// onRecord returns, once each, the certificates in a directory's ledgers, .crt files and configurations.
// It returns what it can, with an error for the rest.
func onRecord(dir string) ([]cert.Certificate, error) {
	return onRecordWhere(dir, func([]byte) bool { return true })
}

// onRecordWhere is onRecord with only the configurations whose text counts.
func onRecordWhere(dir string, counts func([]byte) bool) (all []cert.Certificate, unread error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	seen := map[string]bool{}
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(dir, entry.Name())
		ledger, yaml := name == issuedFile || name == replacedFile, config.IsYAML(name)
		if entry.IsDir() || name[0] == '.' || !ledger && !yaml && filepath.Ext(name) != ".crt" {
			continue
		}
		text, err := os.ReadFile(path)
		if unread = errors.Join(unread, err); yaml && !counts(text) {
			continue
		}
		for _, b := range pki.Blocks(text) {
			if seen[string(b.PEM)] && b.Err == nil {
				continue
			}
			c, err := b.Cert()
			switch {
			case err == nil:
				all, seen[string(b.PEM)] = append(all, c), true
			case name == replacedFile && errors.Is(err, pki.ErrCutShort): // the renewal that tore it went no further, so the certificate kept its file
			case yaml, b.Type == "CERTIFICATE": // a key, PEM in a quoted string, or a web server's certificate
			default:
				unread = errors.Join(unread, fmt.Errorf("%s: %w; restore the file from a backup, or delete that block", path, err))
			}
		}
	}
	return all, unread
}

// blocklist is a set of fingerprints.
type blocklist map[string]bool

func readBlocklist(cmd *cobra.Command, path string) (blocklist, error) {
	text, err := readInput(cmd, path, config.MaxSize)
	if err != nil {
		return nil, err
	}
	entries, err := config.ParseBlocklist(path, text)
	list := blocklist{}
	for _, entry := range entries {
		for _, f := range append(pki.FingerprintsIn(entry), entry) {
			list[f] = true
		}
	}
	return list, err
}

// names reports whether a daemon with this list would refuse c. A P-256 signature has a twin, and so two fingerprints.
func (l blocklist) names(c cert.Certificate) bool {
	twin, _ := cert.CalculateAlternateFingerprint(c) // a signature with no twin is one that no daemon accepts
	return l[pki.Fingerprint(c)] || l[twin]
}

// among returns the certificates that the list names.
func (l blocklist) among(certs []cert.Certificate) []cert.Certificate {
	return slices.DeleteFunc(slices.Clone(certs), func(c cert.Certificate) bool { return !l.names(c) })
}
