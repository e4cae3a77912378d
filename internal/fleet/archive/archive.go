// Package archive keeps the hosts' summaries in a folder of the authority's, apart from its database. Each run appends
// to a file of its own for each hour, and never syncs. Any of the files may be lost, cut short or deleted at any time.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"laneway/internal/fleet/summary"
)

const (
	// Folder is its name in a fleet's directory.
	Folder = "summaries"
	// It keeps what is younger than Retention, in MaxBytes at most.
	Retention = 7 * 24 * time.Hour
	MaxBytes  = 2e9

	// hourLayout begins a file's name, with the hour in which its summaries arrived.
	hourLayout = "2006-01-02T15Z"
	extension  = ".pb"
)

// Host says whose a summary is. It comes from the authority's records, not from the host.
type Host struct {
	Name   string
	Addr   netip.Addr
	Groups []string
	// Underlay is where it called from.
	Underlay netip.Addr
}

// A file is one protobuf message. Each host is described before its first entry.
const (
	hostField = iota + 1
	entryField
)

// The fields of a Host.
const (
	nameField = iota + 1
	addrField
	groupField
	underlayField
)

// The fields of an entry.
const (
	indexField = iota + 1 // among the file's hosts
	endField              // from the file's hour, in endTicks, zigzag
	bodyField
)

const endTick = 100 * time.Millisecond

func (h *Host) append(b []byte) []byte {
	b = summary.AppendBytes(b, nameField, h.Name)
	b = summary.AppendBytes(b, addrField, h.Addr.AsSlice())
	for _, group := range h.Groups {
		b = summary.AppendBytes(b, groupField, group)
	}
	return summary.AppendBytes(b, underlayField, h.Underlay.AsSlice())
}

func (h *Host) parse(b []byte) (err error) {
	for f := (summary.Field{}); len(b) > 0 && err == nil; {
		b, err = f.Next(b)
		switch f.Number {
		case nameField:
			h.Name = string(f.Bytes)
		case addrField:
			h.Addr, _ = netip.AddrFromSlice(f.Bytes)
		case groupField:
			h.Groups = append(h.Groups, string(f.Bytes))
		case underlayField:
			h.Underlay, _ = netip.AddrFromSlice(f.Bytes)
		}
	}
	return err
}

type file struct {
	path string
	hour time.Time
	size int64
}

// list returns the files of some folders, oldest first. A folder need not exist. Of copies of one file, it has the longest.
func list(dirs ...string) (files []file, err error) {
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			name := entry.Name()
			hour, misnamed := time.Parse(hourLayout, name[:min(len(name), len(hourLayout))])
			info, gone := entry.Info()
			if misnamed == nil && gone == nil && filepath.Ext(name) == extension {
				files = append(files, file{filepath.Join(dir, name), hour, info.Size()})
			}
		}
	}
	name := func(f file) string { return filepath.Base(f.path) }
	slices.SortFunc(files, func(a, b file) int { return cmp.Or(cmp.Compare(name(a), name(b)), cmp.Compare(b.size, a.size)) })
	return slices.CompactFunc(files, func(a, b file) bool { return name(a) == name(b) }), nil
}

// Check returns an error unless a folder has summaries.
func Check(dir string) error {
	files, err := list(dir)
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%s has no summaries: give a copy of the folder %q in an authority's directory", dir, Folder)
	}
	return err
}
