package e2e

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"laneway/internal/lab"
)

func TestDaemonOutlivesItsLogsReader(t *testing.T) {
	t.Parallel()
	for _, reader := range []string{"stalls", "exits"} {
		t.Run(reader, func(t *testing.T) {
			l := lab.ForTest(t, lab.Options{Hosts: 1})
			d, err := l.Hosts[0].Prepare(software(t, ours))
			check(t, err)
			r, w, err := os.Pipe()
			check(t, err)
			defer r.Close()
			defer w.Close()
			check(t, w.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			if _, _ = w.Write(make([]byte, 1<<20)); reader == "exits" {
				check(t, r.Close())
			}
			cmd := exec.Command(d.Binary(), "-config", d.ConfigPath())
			cmd.Stdout = w
			p, err := d.Host.Spawn(cmd, lab.Limits{})
			check(t, err)
			eventually(t, patience, func() error { _, err := d.API().Reload(t.Context()); return err })
			check(t, p.Signal(os.Interrupt))
			defer time.AfterFunc(patience, p.Kill).Stop()
			check(t, p.Wait())
		})
	}
}
