package archive

import (
	"errors"
	"io/fs"
	"iter"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"laneway/internal/fleet/summary"
)

// File is the summaries that one authority took in one hour, or in a part of it.
type File struct {
	Hour  time.Time
	Hosts []Host
	// data is the whole fields at its start. The rest is still being written, or was lost in a crash.
	data []byte
}

// Entry is a summary, whose Body is yet to be parsed.
type Entry struct {
	Host int // in File.Hosts
	End  time.Time
	Body []byte
}

// Files reads, oldest first, those of some folders that may have summaries of a time. It includes the hour before, in which every host that reports has.
func Files(dirs []string, since, until time.Time) iter.Seq2[*File, error] {
	return func(yield func(*File, error) bool) {
		files, err := list(dirs...)
		if err != nil {
			yield(nil, err)
			return
		}
		files = slices.DeleteFunc(files, func(f file) bool { return since.Sub(f.hour) >= 2*time.Hour || f.hour.Sub(until) > summary.MaxAge })
		for _, f := range files {
			data, err := os.ReadFile(f.path)
			if errors.Is(err, fs.ErrNotExist) { // it has just expired
				continue
			}
			if !yield(parseFile(f.hour, data), err) {
				return
			}
		}
	}
}

func parseFile(hour time.Time, data []byte) *File {
	f := &File{Hour: hour}
	var field summary.Field
	for rest := data; len(rest) > 0; f.data = data[:len(data)-len(rest)] {
		var err error
		if rest, err = field.Next(rest); err != nil {
			break
		}
		if field.Number != hostField {
			continue
		}
		var h Host
		if h.parse(field.Bytes) != nil {
			break
		}
		f.Hosts = append(f.Hosts, h)
	}
	return f
}

// Entries leaves out any that is damaged.
func (f *File) Entries(yield func(Entry) bool) {
	var field summary.Field
	for rest := f.data; len(rest) > 0; {
		rest, _ = field.Next(rest) // as it did in parseFile
		if field.Number != entryField {
			continue
		}
		if e, ok := f.parseEntry(field.Bytes); ok && !yield(e) {
			return
		}
	}
}

func (f *File) parseEntry(b []byte) (e Entry, ok bool) {
	var index uint64
	var end int64
	var err error
	for field := (summary.Field{}); len(b) > 0 && err == nil; {
		b, err = field.Next(b)
		switch field.Number {
		case indexField:
			index = field.Value
		case endField:
			end = protowire.DecodeZigZag(field.Value)
		case bodyField:
			e.Body = field.Bytes
		}
	}
	e.Host, e.End = int(index)-1, f.Hour.Add(time.Duration(end)*endTick)
	return e, err == nil && index >= 1 && index <= uint64(len(f.Hosts))
}
