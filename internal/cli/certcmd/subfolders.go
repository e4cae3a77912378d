package certcmd

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

// maxDepth reaches sites/SITE/HOST, and keeps the search short if the directory holds much else.
const maxDepth = 3

// nestedFiles returns the .crt files in a directory's subfolders. It passes over what is hidden or cannot be listed.
func nestedFiles(dir string) (names []string) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch depth := strings.Count(name, "/"); {
		case err != nil || name == ".":
		case entry.IsDir() && (entry.Name()[0] == '.' || depth >= maxDepth || hasFleet(filepath.Join(dir, name))): // the last is a backup
			return fs.SkipDir
		case depth > 0 && entry.Type().IsRegular() && filepath.Ext(name) == ".crt":
			names = append(names, name)
		}
		return nil
	})
	return names
}

// nestedCerts returns the certificates in subfolders that a CA in ca.crt has signed. Anything else there may be another network's.
func (d Directory) nestedCerts() (found []cert.Certificate, unread error) {
	cas, _ := readCerts(d.Cmd, d.File("ca.crt"))
	for _, name := range nestedFiles(d.Path) {
		text, err := os.ReadFile(d.File(name))
		unread = errors.Join(unread, err)
		certs, _ := pki.ParseCerts(text)
		for _, c := range certs {
			if slices.ContainsFunc(cas, func(ca cert.Certificate) bool { return c.Issuer() == pki.Fingerprint(ca) }) {
				found = append(found, c)
			}
		}
	}
	return found, unread
}
