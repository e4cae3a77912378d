package statedir

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

var notes = File{Name: "notes", Version: 1}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func created(t *testing.T) Dir {
	t.Helper()
	d := Dir(filepath.Join(t.TempDir(), "a", "b"))
	must(t, d.Create())
	return d
}

func wantError(t *testing.T, d Dir, f File, want error) {
	t.Helper()
	if data, err := d.Read(f); !errors.Is(err, want) {
		t.Errorf("read %q and %v, want %v", data, err, want)
	}
}

func TestEachConfigurationHasItsOwn(t *testing.T) {
	parent := t.TempDir()
	t.Setenv("STATE_DIRECTORY", parent+":/elsewhere")
	t.Chdir("/etc")
	if a, b := Find("", "laneway/"), Find("", "/etc/laneway"); a != b || !strings.HasPrefix(string(a), parent+"/etc-laneway-") {
		t.Errorf("one configuration has %q and %q", a, b)
	}
	paths := []string{"/etc/a/b", "/etc/a-b", strings.Repeat("/é", 500)}
	for _, path := range paths {
		must(t, Find("", path).Create())
	}
	if made, _ := os.ReadDir(parent); len(made) != len(paths) {
		t.Errorf("%d configurations made %v", len(paths), made)
	}
	if d := Find("/srv/state", "/etc/laneway"); d != "/srv/state" {
		t.Errorf("the configured directory became %q", d)
	}
}

func TestHostWithNone(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", filepath.Join(t.TempDir(), "missing"))
	d := Find("", "/etc/laneway")
	must(t, errors.Join(d.Create(), d.Remove(notes)))
	if err := d.Write(notes, nil); !errors.Is(err, ErrNone) {
		t.Errorf("Write returned %v", err)
	}
	wantError(t, d, notes, fs.ErrNotExist)
}

func TestSharedDirectoryIsRefused(t *testing.T) {
	d := created(t)
	must(t, os.Chmod(string(d), 0o777))
	if d.Create() == nil {
		t.Error("a directory that all can write to was accepted")
	}
}

func TestADirectoryThatWasOpenedToItsGroupIsShutAgain(t *testing.T) {
	d := created(t)
	mode := func() fs.FileMode {
		info, err := os.Stat(string(d))
		must(t, err)
		return info.Mode().Perm()
	}
	must(t, errors.Join(d.Write(notes, []byte("kept")), os.Chmod(string(d), 0o770), d.Create()))
	if data, err := d.Read(notes); string(data) != "kept" || mode() != 0o700 {
		t.Errorf("read %q and %v, with the mode %o", data, err, mode())
	}
	must(t, errors.Join(os.Chmod(string(d), 0o770), os.Chown(d.Path(notes), 4321, -1)))
	if err := d.Create(); err == nil || mode() != 0o770 {
		t.Errorf("with another user's file: %v, and the mode %o", err, mode())
	}
}

func TestReadTellsWhatIsWrong(t *testing.T) {
	d := created(t)
	must(t, os.WriteFile(filepath.Join(string(d), ".notes.tmp"), []byte("left by a killed writer"), 0o600))
	must(t, d.Write(notes, []byte("one\ntwo")))
	wantError(t, d, File{Name: notes.Name, Version: 2}, ErrVersion)
	stored, err := os.ReadFile(d.Path(notes))
	must(t, err)
	for n := range stored {
		must(t, os.WriteFile(d.Path(notes), stored[:n], 0o600))
		wantError(t, d, notes, ErrDamaged)
	}
	must(t, errors.Join(d.Remove(notes), d.Remove(notes)))
	wantError(t, d, notes, fs.ErrNotExist)
	if left, _ := os.ReadDir(string(d)); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestWritersAtOnceLeaveWholeFiles(t *testing.T) {
	d := created(t)
	var writers sync.WaitGroup
	for i := range byte(4) {
		writers.Go(func() {
			for range 10 {
				written := d.Write(notes, bytes.Repeat([]byte{i}, 1<<16))
				data, err := d.Read(notes)
				if err = errors.Join(written, err); err != nil || bytes.Count(data, data[:1]) != 1<<16 {
					t.Errorf("read %d bytes: %v", len(data), err)
				}
			}
		})
	}
	writers.Wait()
}

func FuzzDecode(f *testing.F) {
	f.Add(notes.encode([]byte("text\n")))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if body, err := notes.decode(data); err == nil && !bytes.HasSuffix(data, body) {
			t.Errorf("%q gave %q", data, body)
		}
		if again, err := notes.decode(notes.encode(data)); err != nil || !bytes.Equal(again, data) {
			t.Errorf("%q came back as %q: %v", data, again, err)
		}
	})
}
