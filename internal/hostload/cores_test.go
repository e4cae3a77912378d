package hostload

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestWaitingIsAShortageOnlyWithNoCoreToSpare(t *testing.T) {
	for after, want := range map[cores]bool{{idle: 0.7}: false, {idle: 0.02}: true, {idle: 0.7, throttled: 3}: true} {
		r := reading{at: time.Time{}.Add(time.Second), used: 600 * time.Millisecond, waited: 400 * time.Millisecond, cores: after}
		if got := r.since(new(reading)).ShortOfCPU; got != want {
			t.Errorf("%+v: short of CPU is %v", after, got)
		}
	}
}

func TestThrottlingIsReadFromEitherKindOfCgroup(t *testing.T) {
	mount := t.TempDir()
	for dir, n := range map[string]string{"system.slice": "1", "system.slice/laneway.service": "2", "cpu": "4"} {
		dir = filepath.Join(mount, dir)
		if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(dir+"/cpu.stat", []byte("nr_periods 9\nnr_throttled "+n+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for want, group := range map[uint64]procfs.Cgroup{
		3: {Path: "/system.slice/laneway.service"},
		4: {HierarchyID: 2, Controllers: []string{"cpu", "cpuacct"}, Path: "/docker/1"},
		0: {HierarchyID: 3, Controllers: []string{"memory"}, Path: "/system.slice"},
	} {
		if got := throttled(mount, []procfs.Cgroup{group}); got != want {
			t.Errorf("%+v: got %d, want %d", group, got, want)
		}
	}
}

const twoCores = "cpu  9 9 9 9000 900 0 0\ncpu0 1 2 3 4000 500 0 0\ncpu2 1 2 3 100 100 0 0\ncpu3 1 2 3 300 100 0 0\nintr 2 3 4 5 6 7\n"

func TestOnlyTheDaemonsCoresCountAsIdle(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(2)
	allowed.Set(3)
	if got := meanIdle(twoCores, &allowed); got != 3 {
		t.Errorf("they were idle for %v s, want 3", got)
	}
}

func FuzzMeanIdle(f *testing.F) {
	f.Add(twoCores)
	f.Fuzz(func(t *testing.T, stat string) {
		var allowed unix.CPUSet
		allowed.Set(0)
		if got := meanIdle(stat, &allowed); !(got >= 0) {
			t.Errorf("idle for %v s", got)
		}
	})
}
