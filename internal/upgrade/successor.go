// Package upgrade is the exchange in which a daemon hands over to a new process.
//
//	old process                            successor
//	Start: passes its descriptors   --->   loads its config, wraps them
//	                                <---   ready
//	stops moving packets
//	Transfer: passes its sessions   --->   installs them, and sends nothing
//	                                <---   restored
//	go                              --->   starts
//	exits                           <---   carrying
//
// No nonce can be used twice, whenever either process dies, because the sessions have
// one owner at a time. The successor uses them only after it has read "go", and exits if
// the line closes first. The old process may take them back only if it has not written "go".
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/handover"
)

const (
	// lineFD is the successor's end of the line. The other descriptors follow it.
	lineFD = 3
	// readyTimeout passes while the old process carries the traffic, and stepTimeout while nobody does.
	readyTimeout = 20 * time.Second
	stepTimeout  = 2 * time.Second
	// perConn adds to stepTimeout for each of the firewall's flows that is passed, and perPeer for each peer.
	perConn = 5 * time.Microsecond
	perPeer = 100 * time.Microsecond
)

// FleetSource says where a program finds what the host has had from its fleet.
type FleetSource int

// Programs before 0.2.0 know no fleets, and that release reads only the disk.
const (
	FleetUnknown FleetSource = iota
	FleetFromDisk
	FleetFromSetup
)

// Successor is the old process's view of the new one.
type Successor struct {
	// Release is the new binary's version.
	Release string
	Fleet   FleetSource
	Process *os.Process

	pidFD  int
	line   *line
	stream *handover.Stream
}

// Start runs a command that has the descriptors in setup, which are this process's, and waits until it is ready.
func Start(ctx context.Context, command []string, setup handover.Setup) (*Successor, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	s := new(Successor)
	if s.line, err = newLine(ends[0]); err != nil {
		return nil, errors.Join(err, unix.Close(ends[1]))
	}
	s.stream = handover.NewStream(s.line)
	files := []uintptr{0, 1, 2, lineFD: uintptr(ends[1])}
	pass := func(fds ...int) (theirs []int) {
		for _, fd := range fds {
			theirs, files = append(theirs, len(files)), append(files, uintptr(fd))
		}
		return theirs
	}
	d := &setup.Descriptors
	d.API, d.Sockets, d.Queues = pass(d.API)[0], pass(d.Sockets...), pass(d.Queues...)
	if d.Restorer != 0 {
		d.Restorer = pass(d.Restorer)[0]
	}
	// systemd waits for a main process to stop only if that was its child when it was named. Any
	// other gets SIGKILL straight after SIGTERM. So under systemd the successor is our sibling.
	sys := &syscall.SysProcAttr{PidFD: &s.pidFD}
	if supervised() {
		sys.Cloneflags = unix.CLONE_PARENT
	}
	// os/exec would make the descriptors blocking, for this process too.
	pid, err := syscall.ForkExec(command[0], command, &syscall.ProcAttr{Env: os.Environ(), Files: files, Sys: sys})
	_ = unix.Close(ends[1])
	if err != nil {
		_ = s.line.Close()
		return nil, fmt.Errorf("run %s: %w", command[0], err)
	}
	s.Process, _ = os.FindProcess(pid) // it never fails on Linux

	defer context.AfterFunc(ctx, func() { _ = s.Process.Kill() })()
	ready, err := s.ask(handover.Message{Step: handover.StepSetup, Setup: &setup}, readyTimeout)
	if err != nil {
		return nil, err
	}
	s.Release = ready.Release
	switch {
	case ready.ReadsFleet:
		s.Fleet = FleetFromSetup
	case ready.ReadsMore: // which was released with fleets
		s.Fleet = FleetFromDisk
	}
	return s, nil
}

// Transfer hands over the sessions, and waits until the successor carries the traffic. After an
// error the successor is dead, and state is Spent if it may have used them.
func (s *Successor) Transfer(state *handover.Saving) error {
	limit := stepTimeout + time.Duration(len(state.Conntrack))*perConn + time.Duration(state.NumPeers())*perPeer
	if state.DNS != nil {
		s.line.outgoing = append(s.line.outgoing, state.DNS.FD)
	}
	for _, socket := range state.SendSockets {
		s.line.outgoing = append(s.line.outgoing, socket.FD)
	}
	if _, err := s.exchange(func() error { return s.stream.SendState(state) }, handover.StepRestored, limit); err != nil {
		return err
	}
	if state.DNS != nil {
		_ = unix.Close(state.DNS.FD) // the successor has its own copy, and a rebuild from here on binds the port anew
		state.DNS = nil
	}
	state.Spend()
	if _, err := s.ask(handover.Message{Step: handover.StepGo}, limit); err != nil {
		return err
	}
	_ = s.line.Close()
	return nil
}

// ask sends a step and reads the next. If that fails, it ends the successor.
func (s *Successor) ask(m handover.Message, limit time.Duration) (handover.Message, error) {
	return s.exchange(func() error { return s.stream.Send(m) }, m.Step+1, limit)
}

func (s *Successor) exchange(send func() error, next handover.Step, limit time.Duration) (handover.Message, error) {
	_ = s.line.SetDeadline(time.Now().Add(limit))
	// A successor that stops reading may still have said why.
	_ = send()
	answer, err := s.stream.Expect(next)
	if err == nil {
		return answer, nil
	}
	end := s.Abort()
	if _, refused := errors.AsType[*handover.Refusal](err); refused {
		return answer, err
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return answer, fmt.Errorf("the new process did not answer within %v", limit.Round(time.Second))
	}
	return answer, fmt.Errorf("the new process ended before it took over (%s)", end)
}

// Abort kills the successor, waits until it has gone, and says how it ended.
func (s *Successor) Abort() string {
	_ = s.Process.Kill()
	defer s.line.Close()
	defer unix.Close(s.pidFD)
	if end, err := s.Process.Wait(); err == nil {
		return end.String()
	}
	// Only its parent learns how a sibling ended.
	for gone := []unix.PollFd{{Fd: int32(s.pidFD), Events: unix.POLLIN}}; s.pidFD >= 0; {
		if _, err := unix.Poll(gone, -1); !errors.Is(err, unix.EINTR) {
			break
		}
	}
	return "see the daemon's log"
}
