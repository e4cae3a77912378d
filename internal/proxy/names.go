package proxy

import (
	"context"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"laneway/internal/config"
)

const (
	// nameLife is how long an answer is kept. It spares the control goroutine and the lighthouses a program's many connections.
	nameLife = 5 * time.Second
	// lookUpTime allows for a first tunnel to a lighthouse.
	lookUpTime = 5 * time.Second
)

// names keeps only those that a host has, so the fleet's size and the rate of lookups bound it.
type names struct {
	lookUp  func(context.Context, string) (netip.Addr, error)
	asking  singleflight.Group
	answers sync.Map // of names, to their netip.Addr
}

func (n *names) resolve(ctx context.Context, to config.HostPort) (netip.AddrPort, error) {
	if addr, ok := to.AddrPort(); ok {
		return addr, nil
	}
	name := strings.ToLower(strings.TrimSuffix(to.Host, "."))
	if addr, ok := n.answers.Load(name); ok {
		return netip.AddrPortFrom(addr.(netip.Addr), to.Port), nil
	}
	select {
	case answer := <-n.asking.DoChan(name, func() (any, error) { return n.ask(name) }):
		return netip.AddrPortFrom(answer.Val.(netip.Addr), to.Port), answer.Err
	case <-ctx.Done():
		return netip.AddrPort{}, context.Cause(ctx)
	}
}

// ask outlasts the client that it is for, as others may wait for it too.
func (n *names) ask(name string) (netip.Addr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookUpTime)
	defer cancel()
	addr, err := n.lookUp(ctx, name)
	if err == nil {
		n.answers.Store(name, addr)
		time.AfterFunc(nameLife, func() { n.answers.Delete(name) })
	}
	return addr, err
}
