package lab

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
)

// Limits confines a process.
type Limits struct {
	CPUs     []int // the only processors it may use; all if empty
	DropCaps []int // capabilities it lacks, such as unix.CAP_BPF
	Nicer    int   // added to this process's nice value
}

// CapsExcept returns every capability but the given ones, for Limits.DropCaps.
func CapsExcept(keep ...int) []int {
	var kept uint64
	for _, c := range keep {
		kept |= 1 << c
	}
	var drop []int
	for c := range unix.CAP_LAST_CAP + 1 {
		if kept&(1<<c) == 0 {
			drop = append(drop, c)
		}
	}
	return drop
}

// apply confines the calling thread, whose children inherit the limits.
func (l Limits) apply() error {
	if len(l.CPUs) > 0 {
		var set unix.CPUSet
		for _, cpu := range l.CPUs {
			set.Set(cpu)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return fmt.Errorf("confine to CPUs %v: %w", l.CPUs, err)
		}
	}
	if l.Nicer != 0 {
		if err := unix.Setpriority(unix.PRIO_PROCESS, 0, netns.Nice()+l.Nicer); err != nil {
			return fmt.Errorf("lower the priority by %d: %w", l.Nicer, err)
		}
	}
	for _, c := range l.DropCaps {
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, uintptr(c), 0, 0, 0); err != nil {
			return fmt.Errorf("drop capability %d: %w", c, err)
		}
	}
	return nil
}

// Process is a command running in a machine.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error // set before done closes
}

// spawn starts cmd in its own process group, out of reach of the terminal's
// Ctrl-C. The kernel kills it when the thread that started it ends, so that
// thread stays to wait for it.
func (m Machine) spawn(cmd *exec.Cmd, limits Limits) (*Process, error) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = new(syscall.SysProcAttr)
	}
	cmd.SysProcAttr.Pdeathsig, cmd.SysProcAttr.Setpgid = syscall.SIGKILL, true
	p, started := &Process{cmd: cmd, done: make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(p.done)
		p.err = m.Do(func() error {
			if err := limits.apply(); err != nil {
				return err
			}
			if err := cmd.Start(); err != nil {
				return err
			}
			close(started)
			return cmd.Wait()
		})
	}()
	select {
	case <-started:
	case <-p.done:
	}
	if cmd.Process == nil {
		return nil, p.err
	}
	return p, nil
}

// Pid returns the process's ID.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Signal sends a signal.
func (p *Process) Signal(s os.Signal) error { return p.cmd.Process.Signal(s) }

// Running reports whether the process has yet to exit.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Wait waits for the process to exit, and returns an error unless it succeeded.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Kill ends the process with SIGKILL, and waits until it has gone.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // fails only if it has gone already
	<-p.done
}

// CPUTime returns the user and system time of all the process's threads so far.
func (p *Process) CPUTime() (time.Duration, error) {
	const schedulerClock = 2 // as clock_getcpuclockid(3) builds it
	var ts unix.Timespec
	if err := unix.ClockGettime(int32(^p.Pid()<<3|schedulerClock), &ts); err != nil {
		return 0, fmt.Errorf("read the CPU clock of process %d: %w", p.Pid(), err)
	}
	return time.Duration(ts.Nano()), nil
}

// CoreWait returns how long the process's threads have been ready to run, and had no processor.
func (p *Process) CoreWait() (wait time.Duration, err error) {
	threads, err := procfs.AllThreads(p.Pid())
	for _, thread := range threads {
		stat, _ := thread.Schedstat() // zero if the thread has just ended
		wait += time.Duration(stat.WaitingNanoseconds)
	}
	return wait, err
}

// RSS returns the process's resident memory, in bytes.
func (p *Process) RSS() (int, error) {
	statm, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.Pid()))
	if err != nil {
		return 0, err
	}
	pages, err := strconv.Atoi(strings.Fields(string(statm))[1])
	return pages * os.Getpagesize(), err
}
