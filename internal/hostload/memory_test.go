package hostload

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
)

func TestAMemoryLimitIsReadFromEitherKindOfCgroup(t *testing.T) {
	mount := t.TempDir()
	for file, text := range map[string]string{
		"system.slice/memory.max": "300", "system.slice/laneway.service/memory.max": "max",
		"system.slice/slowed.service/memory.high": "200", "memory/memory.limit_in_bytes": "100",
	} {
		file = filepath.Join(mount, file)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte(text+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for want, group := range map[uint64]procfs.Cgroup{
		300:            {Path: "/system.slice/laneway.service"},
		200:            {Path: "/system.slice/slowed.service"},
		100:            {HierarchyID: 2, Controllers: []string{"memory"}, Path: "/docker/1"},
		math.MaxUint64: {Path: "/user.slice"},
	} {
		if got := lowestLimit(limitFiles(mount, []procfs.Cgroup{group})); got != want {
			t.Errorf("%+v: got %d, want %d", group, got, want)
		}
	}
}
