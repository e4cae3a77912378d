// Package netns makes anonymous network namespaces and wires them together.
//
// A namespace here has no name and no mount: only a descriptor holds it, so the
// kernel takes it away, with its devices and rules, however this process ends.
package netns

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// NS is one network namespace.
type NS struct{ file *os.File }

// New makes an empty namespace that skips IPv6's start-up delays and chatter.
func New() (*NS, error) {
	ns := new(NS)
	err := onSpareThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); errors.Is(err, unix.EPERM) {
			return fmt.Errorf("the lab needs root (CAP_SYS_ADMIN, CAP_NET_ADMIN and CAP_BPF) to make network namespaces; run it with sudo: %w", err)
		} else if err != nil {
			return fmt.Errorf("make a network namespace: %w", err)
		}
		ns.file, err = os.Open("/proc/thread-self/ns/net")
		return err
	})
	if err != nil {
		return nil, err
	}
	err = ns.Sysctl(
		"net.ipv6.conf.default.accept_dad=0", "net.ipv6.conf.all.accept_dad=0",
		"net.ipv6.conf.default.router_solicitations=0",
		"net.ipv4.conf.default.rp_filter=0", "net.ipv4.conf.all.rp_filter=0",
	)
	if err == nil {
		err = ns.Do(func() error { return setUp("lo") })
	}
	if err != nil {
		return nil, errors.Join(err, ns.Close())
	}
	return ns, nil
}

// Do runs f on a thread inside the namespace. Sockets that f opens stay in the
// namespace and can be used anywhere. Goroutines that f starts are outside it.
// The thread ends with f, so f may change its affinity or capabilities.
func (ns *NS) Do(f func() error) error {
	return onSpareThread(func() error {
		if err := unix.Setns(ns.Fd(), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter a network namespace: %w", err)
		}
		return f()
	})
}

// Sysctl applies settings of the form "net.ipv4.ip_forward=1".
func (ns *NS) Sysctl(settings ...string) error {
	return ns.Do(func() error {
		for _, s := range settings {
			key, value, _ := strings.Cut(s, "=")
			if err := os.WriteFile("/proc/sys/"+strings.ReplaceAll(key, ".", "/"), []byte(value), 0); err != nil {
				return fmt.Errorf("set %s: %w", s, err)
			}
		}
		return nil
	})
}

// AgeRoutes advances the generation of the namespace's IPv4 routes well past the root namespace's.
// When a device is deleted, Linux can check a socket's old route against the root's generation. If the two
// happen to be equal, that socket sends into a blackhole for good, even once a daemon has restarted.
func (ns *NS) AgeRoutes() error {
	return ns.Do(func() error {
		flush, err := os.OpenFile("/proc/sys/net/ipv4/route/flush", os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		for i := 0; i < 1024 && err == nil; i++ {
			_, err = flush.WriteAt([]byte("1"), 0)
		}
		return errors.Join(err, flush.Close())
	})
}

// Forward makes the namespace a router for IPv4 and IPv6.
func (ns *NS) Forward() error {
	return ns.Sysctl("net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1")
}

// Fd returns the descriptor that holds the namespace.
func (ns *NS) Fd() int { return int(ns.file.Fd()) }

// Close lets the namespace go once its last socket and process have gone.
func (ns *NS) Close() error { return ns.file.Close() }

// onSpareThread runs f on a thread that is destroyed afterwards.
func onSpareThread(f func() error) error {
	done := make(chan error, 1)
	go func() {
		err := errors.New("the function left its goroutine without returning")
		defer func() { done <- err }()
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			err = f()
			return
		}
		// The main thread cannot end, and /proc/self describes it. Holding it
		// here forces the second try onto another.
		defer runtime.UnlockOSThread()
		err = onSpareThread(f)
	}()
	return <-done
}
