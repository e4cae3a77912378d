package nebulaservice

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/svc"
	"golang.org/x/sys/windows/svc/mgr"
)

// DefaultName is what "nebula -service install" calls it.
const DefaultName, DefaultDir = "Nebula", `C:\ProgramData\Nebula`

const stopPoll = 100 * time.Millisecond

// Named returns a service of Windows.
func Named(name string) Service { return service(name) }

// ByPIDFile is for Linux.
func ByPIDFile(string) (Service, error) { return nil, errors.New("is for Linux: use --service") }

type service string

func (name service) with(use func(*mgr.Service) error) error {
	manager, err := mgr.Connect()
	if err != nil {
		return fmt.Errorf("the service manager: %w", err)
	}
	defer manager.Disconnect() //nolint:errcheck // it only frees a handle
	s, err := manager.OpenService(string(name))
	if err == nil {
		err = errors.Join(use(s), s.Close())
	}
	if err != nil {
		return fmt.Errorf("the service %s: %w", name, err)
	}
	return nil
}

func (name service) Find(context.Context) (p Process, err error) {
	err = name.with(func(s *mgr.Service) error {
		status, err := s.Query()
		if err != nil || status.State == svc.Stopped {
			return err
		}
		config, err := s.Config()
		if err != nil {
			return err
		}
		args, err := windows.DecomposeCommandLine(config.BinaryPathName)
		p = Process{ID: int(status.ProcessId), Config: configIn(args)}
		return err
	})
	return p, err
}

// Reload restarts it, as Windows has no SIGHUP.
func (name service) Reload(ctx context.Context, _ Process) error { return name.Restart(ctx) }

// Restart outlasts ctx, or the agent's end could leave Nebula stopped.
func (name service) Restart(context.Context) error {
	return name.with(func(s *mgr.Service) error {
		status, err := s.Control(svc.Stop)
		for deadline := time.Now().Add(commandTime); err == nil && status.State != svc.Stopped && time.Now().Before(deadline); {
			time.Sleep(stopPoll)
			status, err = s.Query()
		}
		if err != nil {
			return err
		}
		return s.Start()
	})
}
