package plane

import (
	"maps"
	"net/netip"
	"sync"

	"laneway/internal/offload"
	"laneway/internal/packet"
)

const (
	watchShards = 64
	// maxWatched bounds a shard. A busy flow comes early, so those that find no room are light ones.
	maxWatched = 256
)

// FlowKey names one direction of a flow with a peer.
type FlowKey struct {
	packet.Flow
	Peer     netip.Addr
	Outbound bool
}

// FlowCount is what a flow carried, as inner packets, and on which lane last.
type FlowCount struct {
	Bytes, Packets uint64
	Lane           int
}

// watch counts each flow's traffic. There is one only while an operator looks.
type watch [watchShards]struct {
	sync.Mutex
	flows map[FlowKey]FlowCount
}

// CountFlows counts flows until its result is called. One goroutine at a time may use it.
func (p *Plane) CountFlows() (stop func() map[FlowKey]FlowCount) {
	w := new(watch)
	for i := range w {
		w[i].flows = map[FlowKey]FlowCount{}
	}
	p.watch.Store(w)
	return func() map[FlowKey]FlowCount {
		p.watch.Store(nil)
		all := map[FlowKey]FlowCount{}
		for i := range w {
			w[i].Lock()
			maps.Copy(all, w[i].flows)
			w[i].Unlock()
		}
		return all
	}
}

func (w *watch) count(flow *packet.Flow, outbound bool, l *Lane, packets, bytes int) {
	shard := &w[(flow.SrcPort+flow.DstPort+uint16(flow.Src[15])+uint16(flow.Dst[15]))%watchShards]
	key := FlowKey{*flow, l.tunnel.addrs[0], outbound}
	shard.Lock()
	defer shard.Unlock()
	c, known := shard.flows[key]
	if !known && len(shard.flows) >= maxWatched {
		return
	}
	c.Bytes, c.Packets, c.Lane = c.Bytes+uint64(bytes), c.Packets+uint64(packets), l.number
	shard.flows[key] = c
}

// packetLen is the length of a write to the device, without its virtio header.
func packetLen(parts [][]byte) int {
	n := -offload.HeaderLen
	for _, part := range parts {
		n += len(part)
	}
	return n
}
