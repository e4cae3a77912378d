package daemon

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// maxNameQueries bounds those that wait at a lighthouse. What is dropped is asked again.
	maxNameQueries = 64
	// A lookup repeats its query each nameRetry, for up to nameWait.
	nameRetry = 250 * time.Millisecond
	nameWait  = 1500 * time.Millisecond
)

// hostNames lets a host ask its lighthouses for the address of a host with which it has no tunnel.
type hostNames struct {
	queries chan plane.ServiceMessage
	// lookups has, for its keys, the channel on which each lookup awaits replies.
	lookups sync.Map
}

func offer(to chan plane.ServiceMessage, m plane.ServiceMessage) bool {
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

// lookUp returns the first address that any of the lighthouses has for a name.
func (p *parts) lookUp(ctx context.Context, name string, lighthouses []netip.Addr) (netip.Addr, error) {
	replies := make(chan plane.ServiceMessage, maxNameQueries)
	p.hostNames.lookups.Store(replies, nil)
	defer p.hostNames.lookups.Delete(replies)
	silent := slices.Clone(lighthouses)
	ctx, cancel := context.WithTimeout(ctx, nameWait)
	defer cancel()
	for ask := time.After(0); len(silent) > 0 && len(name) <= wire.MaxNameLen && ctx.Err() == nil; {
		select {
		case <-ask:
			ask = time.After(nameRetry)
			_ = p.control.call(ctx, func(now mono.Time) { // a failure leaves the lighthouses silent
				for _, addr := range silent {
					p.plane.SendService(plane.ServiceMessage{Peer: addr, Service: wire.ServiceNameQuery, Body: []byte(name)}, now)
				}
			})
		case m := <-replies:
			reply, err := wire.ParseNameReply(m.Body)
			if i := slices.Index(silent, m.Peer); err == nil && reply.Name == name && i >= 0 {
				if reply.Addr.IsValid() {
					return reply.Addr, nil
				}
				silent = slices.Delete(silent, i, i+1)
			}
		case <-ctx.Done():
		}
	}
	if len(silent) < len(lighthouses) {
		return netip.Addr{}, fmt.Errorf("no tunnel to a peer named %q, and no lighthouse knows that name", name)
	}
	return netip.Addr{}, fmt.Errorf("no tunnel to a peer named %q, and no lighthouse answers for names, as Nebula's do not: try its overlay address", name)
}
