package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Draft is a directory's configuration in memory, so that a command can try a change before it writes that.
type Draft struct {
	Dir   string
	Files map[string][]byte // by path
}

// ReadDraft reads the YAML files below a directory, which may have none.
func ReadDraft(dir string) (Draft, error) {
	d := Draft{dir, map[string][]byte{}}
	paths, err := findFiles(&report{}, dir)
	if err != nil && !errors.Is(err, errNoFiles) {
		return d, err
	}
	sources, err := readFiles(dir, paths)
	for _, s := range sources {
		d.Files[s.name] = s.data
	}
	return d, err
}

// Load returns what the function Load would, once the files were written.
func (d Draft) Load() (*File, error) {
	size := 0
	for _, data := range d.Files {
		size += len(data)
	}
	if size > MaxSize {
		return nil, fmt.Errorf("%s: the files would be larger than %d MiB together", d.Dir, MaxSize>>20)
	}
	return load(&report{}, d.Dir, d.sources())
}

// LoadPart is Load for files that need not make a whole configuration.
func (d Draft) LoadPart() (*File, error) {
	r := &report{}
	f, err := read(r, d.Dir, d.sources())
	if err != nil {
		return nil, err
	}
	return f, r.err()
}

func (d Draft) sources() []source {
	all := []source{{name: d.Dir}} // as there may be no file
	for _, path := range slices.Sorted(maps.Keys(d.Files)) {
		all = append(all, source{path, d.Files[path]})
	}
	return all
}
