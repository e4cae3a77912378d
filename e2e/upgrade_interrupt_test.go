package e2e

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/handover"
)

// interruptEnv turns the test binary into a go-between of an upgrade. It holds "old", "new" or "hang", a step, and the real binary.
const interruptEnv = "LANEWAY_TEST_INTERRUPT"

func init() {
	var victim, binary string
	var step handover.Step
	if _, err := fmt.Sscan(os.Getenv(interruptEnv), &victim, &step, &binary); err == nil {
		fmt.Println("interrupted:", interrupt(victim, step, binary))
		os.Exit(1)
	}
}

// interrupt passes messages between the old process and a real new one, and kills
// one of them once a step has been sent, but before it arrives. Or it hangs there.
func interrupt(victim string, last handover.Step, binary string) error {
	const line = 3
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	from, to := handover.NewStream(os.NewFile(line, "old")), handover.NewStream(os.NewFile(uintptr(ends[0]), "new"))
	pids := map[string]int{"old": os.Getppid()}
	for step := handover.StepSetup; ; step, from, to = step+1, to, from {
		m, err := from.Expect(step)
		if err != nil {
			return err
		}
		if step == handover.StepSetup {
			files := []uintptr{0, 1, 2, uintptr(ends[1])}
			for d := m.Setup.Descriptors; len(files) <= slices.Max(d.Queues); {
				files = append(files, uintptr(len(files)))
			}
			if pids["new"], err = syscall.ForkExec(binary, append([]string{binary}, os.Args[1:]...), &syscall.ProcAttr{Files: files}); err != nil {
				return err
			}
		}
		if step < last {
			if err := to.Send(m); err != nil {
				return err
			}
			continue
		}
		if victim == "hang" {
			time.Sleep(time.Hour)
		}
		err = syscall.Kill(pids[victim], syscall.SIGKILL)
		if victim == "old" {
			_ = to.Send(m) // what it wrote before it died still arrives
			time.Sleep(50 * time.Millisecond)
		} else {
			_, _ = unix.Wait4(pids[victim], nil, 0, nil)
		}
		return err
	}
}
