package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/proxy"
)

var errNotUserspace = errors.New("this daemon does not have userspace.enabled, so programs connect to overlay addresses directly")

// newProxy returns nil unless the host runs in user space.
func (b *backend) newProxy() *proxy.Server {
	if b.parts.edge.stack == nil {
		return nil
	}
	return proxy.New(b.parts.edge.stack, b.lookUpForProxy, b.parts.log.Logger)
}

func (b *backend) lookUpForProxy(ctx context.Context, name string) (netip.Addr, error) {
	if id := b.settings.current.Load().id; strings.EqualFold(name, id.Name()) {
		return id.Addrs()[0], nil
	}
	deadline, _ := ctx.Deadline()
	return b.addressOf(context.WithoutCancel(ctx), name, deadline)
}

// connect serves laneway nc.
func (b *backend) connect(ctx context.Context, hostPort string) (func(*api.Stream), error) {
	server := b.settings.proxy
	if server == nil {
		return nil, errNotUserspace
	}
	to, err := config.ParseHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	remote, err := server.Dial(ctx, to)
	if err != nil {
		return nil, err
	}
	return func(local *api.Stream) { server.Join(local, remote) }, nil
}

// offerUserspace adds the remedy to an error that says that this machine or user cannot have a TUN device.
func offerUserspace(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("%w. To run with no TUN device and no privilege, set userspace.enabled: true", err)
	}
	return err
}
