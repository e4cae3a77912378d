package fleetsim

import (
	"os"
	"path/filepath"
	"strings"
	"testing/synctest"
)

// image is the files of a directory at one instant.
type image map[string][]byte

// imageOf may be called while programs run, since none is in the middle of a write while all are waiting.
func imageOf(dir string) image {
	synctest.Wait()
	files := image{}
	for _, entry := range must(os.ReadDir(dir)) {
		if !strings.HasSuffix(entry.Name(), "-shm") { // which SQLite makes again
			files[entry.Name()] = must(os.ReadFile(filepath.Join(dir, entry.Name())))
		}
	}
	return files
}

// overwrite keeps the files' identities, as the snapshot of a whole disk does. No program can tell that it has gone back.
func (files image) overwrite(dir string) {
	for _, entry := range must(os.ReadDir(dir)) {
		if files[entry.Name()] == nil {
			must(0, os.Remove(filepath.Join(dir, entry.Name())))
		}
	}
	for name, data := range files {
		must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
}

// copyTo makes new files, as cp and tar do.
func (files image) copyTo(dir string) {
	image{}.overwrite(dir)
	files.overwrite(dir)
}
