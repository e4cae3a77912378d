package fabric

import (
	"cmp"
	"fmt"
	"time"

	"github.com/vishvananda/netlink"

	"laneway/internal/lab/netns"
)

// Port is the wire between the router and one link of a host.
type Port struct {
	// Router is the router's end, on which the caller routes the addresses behind Edge.
	Router, Edge netns.Device

	fabric *Fabric
	number uint32
}

// Ports returns the router, in which the devices from some index up are the ports.
func (f *Fabric) Ports() (router *netns.NS, firstIndex uint32) { return f.router, portBase }

// Attach makes the device edge, wired to the router, as a link of a host.
// If super-packets are split, it receives on so many queues, or on 64 if that is 0.
func (f *Fabric) Attach(host, link, queues int, edge netns.Device) (*Port, error) {
	if host >= MaxPorts || link >= MaxLinks {
		return nil, fmt.Errorf("a fabric has room for %d hosts of %d links", MaxPorts, MaxLinks)
	}
	number := host*MaxLinks + link
	p := &Port{Router: netns.Device{NS: f.router, Name: fmt.Sprint("port", number)}, Edge: edge, fabric: f, number: uint32(number)}
	wire := netns.Wire{
		A: p.Router, B: edge, IndexA: portBase + number, MTU: f.options.MTU,
		Split: f.options.Split || f.options.Plain, SplitQueues: queues, Inline: f.options.Inline,
	}
	if f.options.FlowCap > 0 {
		wire.Queues, wire.Qdisc = capBuckets, func(attrs netlink.QdiscAttrs) netlink.Qdisc {
			return tokenBucket(attrs, f.options.FlowCap, defaultQueue, f.options.MTU)
		}
	}
	if err := wire.Connect(); err != nil {
		return nil, err
	}
	return p, cmp.Or(attach(edge, netlink.HANDLE_MIN_EGRESS, f.stamp), attach(p.Router, netlink.HANDLE_MIN_EGRESS, f.steer))
}

// SetRate limits the wire in each direction, in place of any FlowCap. What the
// host sends waits on its own device, and so counts against the socket's buffer.
func (p *Port) SetRate(rate Rate, queue time.Duration) error {
	mtu := p.fabric.options.MTU
	return cmp.Or(shape(p.Edge, rate, queue, mtu), shape(p.Router, rate, queue, mtu))
}

// SetDead drops, or passes again, all that the port sends and is sent.
func (p *Port) SetDead(dead bool) error {
	if err := p.fabric.tables.deadPorts.Put(p.number, dead); err != nil {
		return fmt.Errorf("write the state of %s: %w", p.Router.Name, err)
	}
	return nil
}
