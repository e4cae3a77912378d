package fileserver

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"

	"laneway/internal/lab"
	"laneway/internal/nldump"
)

// fileName is the one file that is served.
const fileName = "scene.cache"

// Share is a running server, and its file of random bytes.
type Share struct {
	service Service
	addr    netip.Addr
	want    []byte
}

// Serve starts the server in dir, and waits until it listens. It ends with the lab, and its mounts with it.
// As the first process of a PID namespace, it has gone only when all its children have.
func (s Service) Serve(ctx context.Context, h *lab.Host, addr netip.Addr, dir string, size int, limits lab.Limits) (*Share, error) {
	share, files := &Share{s, addr, make([]byte, size)}, filepath.Join(dir, "frames")
	_, _ = rand.Read(share.want) // it never fails
	if err := errors.Join(os.MkdirAll(files, 0o755), os.WriteFile(filepath.Join(files, fileName), share.want, 0o644)); err != nil {
		return nil, err
	}
	var log bytes.Buffer
	cmd := exec.Command("sh", shellArgs(dir, addr, s.server)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS}
	cmd.Stderr = &log
	p, err := h.Spawn(cmd, limits)
	if err != nil {
		return nil, err
	}
	for ; p.Running() && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if conn, err := h.Dial(ctx, netip.AddrPortFrom(addr, s.port)); err == nil {
			return share, conn.Close()
		}
	}
	p.Kill()
	return nil, fmt.Errorf("the server never listened (has scripts/unpack-file-servers run?): %w\n%s", p.Wait(), &log)
}

// Fetch copies the file to dir, which must be directly inside the server's.
func (s *Share) Fetch(ctx context.Context, h *lab.Host, dir string) error {
	_, err := h.Run(ctx, "sh", shellArgs(dir, s.addr, s.service.fetch)...)
	return err
}

// Check returns an error unless the copy in dir is exact.
func (s *Share) Check(dir string) error {
	got, err := os.ReadFile(filepath.Join(dir, fileName))
	if err != nil || !bytes.Equal(got, s.want) {
		return errors.Join(fmt.Errorf("the copy in %s differs", dir), err)
	}
	return nil
}

// SetCongestion chooses TCP's algorithm for all programs on a host. It works by the routes that the host has now,
// since a namespace's default can only be one of the algorithms that the whole machine allows to ordinary users.
func SetCongestion(h *lab.Host, name string) error {
	return h.Do(func() error {
		routes, err := nldump.Whole(func() ([]netlink.Route, error) { return netlink.RouteList(nil, netlink.FAMILY_V4) })
		for _, route := range routes {
			route.Congctl = name
			err = errors.Join(err, netlink.RouteReplace(&route))
		}
		return err
	})
}
