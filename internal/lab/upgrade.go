package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
)

// Upgrade has a Laneway daemon hand over to the binary that is now at its path, and from
// then on follows the new process. If the old one dies first, the new one is killed too,
// as a supervisor would do, and the daemon needs a Restart.
func (d *Daemon) Upgrade(ctx context.Context) (*api.Upgrade, error) {
	old := d.Process()
	group, err := unix.Getpgid(old.Pid())
	// The new process is the old one's child, and becomes ours when that exits.
	if err := cmp.Or(err, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)); err != nil {
		return nil, fmt.Errorf("upgrade the daemon of %s: %w", d.Host.Name, err)
	}
	// It has no death signal, so as in TempDir a shell ends it if this process goes.
	sweeper := exec.Command("/bin/sh", "-c", `read -r _ || kill -KILL "-$0"`, strconv.Itoa(group))
	sweeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := sweeper.StdinPipe()
	if err := cmp.Or(err, sweeper.Start()); err != nil {
		return nil, fmt.Errorf("start a sweeper: %w", err)
	}
	dismiss := func() { _, _ = pipe.Write([]byte("\n")); _ = sweeper.Wait() }

	reply, err := d.API().Upgrade(context.WithoutCancel(ctx))
	if _, refused := errors.AsType[*api.Error](err); refused || errors.Is(err, api.ErrFrozen) {
		dismiss()
		return nil, err
	} else if err != nil {
		_, _ = pipe.Close(), sweeper.Wait()
		<-old.done
		for waitErr := error(nil); !errors.Is(waitErr, unix.ECHILD); {
			_, waitErr = unix.Wait4(-group, nil, 0, nil)
		}
		return nil, err
	} else if reply.NeedsRestart != "" {
		dismiss()
		return nil, errors.New(reply.NeedsRestart)
	}

	successor, _ := os.FindProcess(reply.PID) // it never fails on Linux
	p := &Process{cmd: &exec.Cmd{Process: successor}, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		defer dismiss()
		<-old.done
		p.err = p.cmd.Wait()
	}()
	d.process.Store(p)
	return reply, nil
}
