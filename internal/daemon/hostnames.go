package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// maxNameQueries bounds those that wait at a lighthouse. What is dropped is asked again.
	maxNameQueries = 64
	// A lookup asks each lighthouse up to nameTries times, nameRetry apart, once there is a tunnel to it.
	nameRetry = 250 * time.Millisecond
	nameTries = 6
)

// hostNames lets a host ask its lighthouses for the address of a host with which it has no tunnel.
type hostNames struct {
	queries chan plane.ServiceMessage
	// lookups has, for its keys, the channel on which each lookup awaits replies.
	lookups sync.Map
}

func offer[T any](to chan T, m T) bool {
	select {
	case to <- m:
		return true
	default:
		return false
	}
}

func (n *hostNames) deliver(reply plane.ServiceMessage) {
	for replies := range n.lookups.Range {
		offer(replies.(chan plane.ServiceMessage), reply)
	}
}

// answerNames runs until ctx ends. Only a lighthouse knows any name.
func (p *parts) answerNames(ctx context.Context) {
	for {
		select {
		case q := <-p.hostNames.queries:
			name := string(q.Body[:min(len(q.Body), wire.MaxNameLen)])
			reply := plane.ServiceMessage{Peer: q.Peer, Service: wire.ServiceNameReply, Body: wire.NameReply{Addr: p.dns.Lookup(name), Name: name}.Append(nil)}
			_ = p.control.call(ctx, func(now mono.Time) { p.plane.SendService(reply, now) }) // it fails only as the daemon stops
		case <-ctx.Done():
			return
		}
	}
}

// askName sends a query to each of the lighthouses, and returns those to which there is a tunnel.
func (p *parts) askName(ctx context.Context, name string, lighthouses []netip.Addr) []netip.Addr {
	asked := slices.Clone(lighthouses)
	if err := p.control.call(ctx, func(now mono.Time) {
		asked = slices.DeleteFunc(asked, func(addr netip.Addr) bool {
			return !p.plane.SendService(plane.ServiceMessage{Peer: addr, Service: wire.ServiceNameQuery, Body: []byte(name)}, now)
		})
	}); err != nil {
		return nil
	}
	return asked
}

// lookUp returns the first address that any of the lighthouses has for a name, or says why there is none.
// It waits until ctx ends for a lighthouse to which there is no tunnel yet.
func (p *parts) lookUp(ctx context.Context, name string, lighthouses []netip.Addr) (netip.Addr, error) {
	if addr := p.dns.Lookup(name); addr.IsValid() { // this host is one of them
		return addr, nil
	}
	if len(lighthouses) == 0 {
		return netip.Addr{}, errors.New("this host has no lighthouse to ask: try the peer's overlay address")
	}
	if len(name) > wire.MaxNameLen {
		return netip.Addr{}, errors.New("that name is too long to ask a lighthouse for")
	}
	replies := make(chan plane.ServiceMessage, maxNameQueries)
	p.hostNames.lookups.Store(replies, nil)
	defer p.hostNames.lookups.Delete(replies)
	awaited, tries, denied := slices.Clone(lighthouses), map[netip.Addr]int{}, false
	for ask := time.After(0); len(awaited) > 0 && ctx.Err() == nil; {
		select {
		case <-ask:
			ask = time.After(nameRetry)
			awaited = slices.DeleteFunc(awaited, func(addr netip.Addr) bool { return tries[addr] >= nameTries })
			for _, addr := range p.askName(ctx, name, awaited) {
				tries[addr]++
			}
		case m := <-replies:
			reply, err := wire.ParseNameReply(m.Body)
			if i := slices.Index(awaited, m.Peer); err == nil && reply.Name == name && i >= 0 {
				if reply.Addr.IsValid() {
					return reply.Addr, nil
				}
				awaited, denied = slices.Delete(awaited, i, i+1), true
			}
		case <-ctx.Done():
		}
	}
	switch {
	case denied:
		return netip.Addr{}, errors.New("no lighthouse knows that name")
	case len(awaited) > 0:
		return netip.Addr{}, fmt.Errorf("the lighthouse %s does not answer: run 'laneway doctor'", awaited[0])
	default:
		return netip.Addr{}, errors.New("no lighthouse answers for names, as Nebula's do not: try its overlay address")
	}
}

// weighNames tells a lighthouse's names which of their rival hosts have stopped answering, until ctx ends.
func (p *parts) weighNames(ctx context.Context) {
	for p.chores.Await(ctx, sweepPeriod, p.dns.HasRivals) {
		p.dns.WeighRivals(func(peer *pki.Peer) (silent bool, err error) {
			err = p.control.call(ctx, func(mono.Time) { silent = p.mesh.IsSilent(peer.Addrs[0]) })
			return silent, err
		})
	}
}

// storeNames keeps a lighthouse's names on disk until ctx ends. Nobody waits for it, as a slow disk would lengthen an upgrade's pause.
func (p *parts) storeNames(ctx context.Context) {
	for {
		written := p.dns.Store(p.edge.state)
		select {
		case <-time.After(time.Duration(written) * closesByteTime):
		case <-ctx.Done():
		}
		if !p.chores.Await(ctx, sweepPeriod, p.dns.Unstored) {
			return
		}
	}
}
