package archive

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/summary"
)

const (
	// maxQueued bounds the summaries that wait for the disk.
	maxQueued = 1 << 14
	// The folder is tidied after tidyGap, or tidyBytes, whichever comes first.
	tidyGap, tidyBytes = time.Minute, 16 << 20
)

// Writer takes summaries from any goroutine, and never makes one wait.
type Writer struct {
	dir      string
	log      *slog.Logger
	maxBytes int64
	quota    quota
	queue    chan arrival

	kept, early, dropped atomic.Uint64
	size                 atomic.Int64

	// These belong to Run.
	open *openFile
	// untidy is the bytes written since the folder was last tidied, and trouble why nothing may be until it is again.
	untidy  int
	trouble error
}

type arrival struct {
	host    Host
	body    []byte
	at, end time.Time
}

type openFile struct {
	*bufio.Writer
	file *os.File
	hour time.Time
	// hosts has the index of each Host, by its encoding.
	hosts map[string]uint64
}

// Stats are a Writer's totals.
type Stats struct {
	// Early counts the summaries that were repeats or over their host's share, and Dropped those that the disk could not take.
	Kept, Early, Dropped uint64
	// Hosts counts those that have lately sent any.
	Hosts int
	Bytes int64
}

// NewWriter returns one for a folder, which it creates when it has something to keep.
func NewWriter(dir string, log *slog.Logger) *Writer {
	return &Writer{dir: dir, log: log, maxBytes: MaxBytes, quota: quota{accounts: map[netip.Addr]*account{}}, queue: make(chan arrival, maxQueued)}
}

// Add takes a summary, and returns how long its host must wait before the next.
func (w *Writer) Add(h Host, sent protocol.Summary, now time.Time) (wait time.Duration, err error) {
	body, age := sent.Body, sent.Age
	var s summary.Summary
	if err := s.Parse(body); err != nil {
		return 0, err
	}
	if age < 0 || age > summary.MaxAge+time.Second-s.Span {
		return 0, fmt.Errorf("it is not of the last %v", summary.MaxAge)
	}
	wait, ok := w.quota.charge(&h, sent.ID, len(body), now)
	if !ok {
		w.early.Add(1)
		return wait, nil
	}
	select {
	case w.queue <- arrival{h, body, now, now.Add(-age)}:
	default:
		w.dropped.Add(1)
	}
	return wait, nil
}

// Stats may be called from any goroutine.
func (w *Writer) Stats() Stats {
	return Stats{Kept: w.kept.Load(), Early: w.early.Load(), Dropped: w.dropped.Load(), Hosts: w.quota.hosts(), Bytes: w.size.Load()}
}

// Run writes until ctx ends.
func (w *Writer) Run(ctx context.Context) {
	defer w.close()
	w.tidy(time.Now())
	for tick := time.Tick(tidyGap); ctx.Err() == nil || len(w.queue) > 0; {
		select {
		case a := <-w.queue:
			w.keep(a)
		case now := <-tick:
			w.tidy(now)
		case <-ctx.Done():
		}
	}
}

func (w *Writer) keep(a arrival) {
	if w.untidy >= tidyBytes {
		w.tidy(a.at)
	}
	if w.trouble == nil {
		w.note(w.write(a))
	}
	if w.trouble == nil {
		w.kept.Add(1)
	} else {
		w.dropped.Add(1)
	}
}

func (w *Writer) note(err error) {
	if w.trouble = err; err != nil {
		w.log.Warn("Hosts' summaries are not being kept, so 'laneway fleet report' will have a gap", "error", err)
		w.close()
	}
}

func (w *Writer) write(a arrival) error {
	if hour := a.at.UTC().Truncate(time.Hour); w.open == nil || hour.After(w.open.hour) {
		if err := w.begin(hour); err != nil {
			return err
		}
	}
	var b []byte
	f, host := w.open, a.host.append(nil)
	index, described := f.hosts[string(host)]
	if !described {
		index = uint64(len(f.hosts))
		f.hosts[string(host)], b = index, summary.AppendBytes(b, hostField, host)
	}
	entry := summary.AppendNumber(nil, indexField, index+1)
	entry = summary.AppendNumber(entry, endField, protowire.EncodeZigZag(int64(a.end.Sub(f.hour)/endTick)))
	n, err := f.Write(summary.AppendBytes(b, entryField, summary.AppendBytes(entry, bodyField, a.body)))
	w.untidy += n
	w.size.Add(int64(n))
	if err == nil && len(w.queue) == 0 {
		return f.Flush()
	}
	return err
}

func (w *Writer) begin(hour time.Time) error {
	w.close()
	if err := os.Mkdir(w.dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	name := fmt.Sprintf("%s-%.8s%s", hour.Format(hourLayout), rand.Text(), extension)
	file, err := os.OpenFile(filepath.Join(w.dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		w.open = &openFile{Writer: bufio.NewWriterSize(file, 64<<10), file: file, hour: hour, hosts: map[string]uint64{}}
	}
	return err
}

func (w *Writer) close() {
	if w.open != nil {
		_ = errors.Join(w.open.Flush(), w.open.file.Close()) // the next write tells of a lasting fault
		w.open = nil
	}
}

// tidy deletes the oldest files until the rest are recent, and have room to grow.
func (w *Writer) tidy(now time.Time) {
	w.untidy = 0
	w.quota.forgetGone(now)
	if w.open != nil && w.open.isDeleted() {
		w.close()
	}
	w.note(errors.Join(w.prune(now), checkDisk(filepath.Dir(w.dir))))
}

func (f *openFile) isDeleted() bool {
	_, err := os.Stat(f.file.Name())
	return err != nil
}

func (w *Writer) prune(now time.Time) error {
	files, err := list(w.dir)
	var size int64
	for _, f := range files {
		size += f.size
	}
	for _, f := range files {
		if now.Sub(f.hour) < Retention+time.Hour && size+tidyBytes <= w.maxBytes {
			break
		}
		if w.open != nil && w.open.file.Name() == f.path {
			w.close()
		}
		size, err = size-f.size, errors.Join(err, os.Remove(f.path))
	}
	w.size.Store(size)
	return err
}
