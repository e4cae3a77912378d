package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// TempDir makes a directory that goes when remove is called or this process
// ends. A shell in its own session waits on a pipe to do it, so that even
// SIGKILL leaves no files.
func TempDir() (dir string, remove func() error, err error) {
	if dir, err = os.MkdirTemp("", "lanelab"); err != nil {
		return "", nil, err
	}
	sweeper := exec.Command("/bin/sh", "-c", `read -r _; rm -rf -- "$0"`, dir)
	sweeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	var complaint bytes.Buffer
	sweeper.Stderr = &complaint
	pipe, err := sweeper.StdinPipe()
	if err == nil {
		err = sweeper.Start()
	}
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("start the sweeper of %s: %w", dir, err), os.Remove(dir))
	}
	return dir, func() error {
		if err := errors.Join(pipe.Close(), sweeper.Wait()); err != nil {
			return fmt.Errorf("remove %s: %w: %s", dir, err, bytes.TrimSpace(complaint.Bytes()))
		}
		return nil
	}, nil
}
