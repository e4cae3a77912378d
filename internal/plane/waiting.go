package plane

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// waitList is the packets for an address that has no tunnel. They leave through the
// queues that they came from, so that each flow keeps its one stamp, and its cap.
type waitList struct {
	packets [][]byte   // each with its virtio header
	queues  []*Ingress // of each packet
	// asked is when EventWanted was first raised, and again when it may be repeated.
	asked, again mono.Time
	hedged       bool
}

// primaryFor returns the tunnel to addr, unless a packet of q would pass others that still wait for it.
func (d *directory) primaryFor(addr netip.Addr, q *Ingress) *Tunnel {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.open(addr, q)
}

func (d *directory) open(addr netip.Addr, q *Ingress) *Tunnel {
	t := d.primaries[addr]
	if w := d.waiting[addr]; t != nil && w != nil && slices.Contains(w.queues, q) {
		return nil
	}
	return t
}

// hedge reports whether a gateway has been awaited for so long that the route's others should be called, and notes that.
func (d *directory) hedge(addr netip.Addr, now mono.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	w := d.waiting[addr]
	if w == nil || now.Sub(w.asked) < gatewayLead {
		return false
	}
	w.hedged = true
	return true
}

// mayYetAnswer reports whether such a gateway's flows still wait for it, though another has answered.
func (d *directory) mayYetAnswer(addr netip.Addr, now mono.Time) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	w := d.waiting[addr]
	return w != nil && w.hedged && now.Sub(w.asked) < gatewayPatience
}

// sendWaiting sends what has waited for addr's new tunnel. A queue that has had its turn adds no more.
func (p *Plane) sendWaiting(addr netip.Addr, now mono.Time) {
	o := p.own.waited
	for q := p.peers.nextQueue(addr); q != nil; q = p.peers.nextQueue(addr) {
		o.lock(q)
		o.admitWaited(q, p.peers.take(addr, q, func([]byte) bool { return true }), now)
		o.Stamp()
		o.send(now)
	}
}

func (o *Outbound) admitWaited(q *Ingress, packets [][]byte, now mono.Time) {
	paced := o.paced
	o.paced = true // or they would join their pacers behind later packets
	for _, b := range packets {
		o.admit(q, b, now)
	}
	o.paced = paced
}

// takeFlow removes one flow's packets for addr.
func (d *directory) takeFlow(addr netip.Addr, q *Ingress, key packet.Flow) [][]byte {
	return d.take(addr, q, func(b []byte) bool {
		var s offload.Super
		return s.Parse(b) == nil && q.fragments.flowOf(&s.Info) == key
	})
}

// nextQueue returns a queue with packets for addr, or else ends the wait.
func (d *directory) nextQueue(addr netip.Addr) *Ingress {
	d.mu.Lock()
	defer d.mu.Unlock()
	if w := d.waiting[addr]; w != nil && len(w.queues) > 0 {
		return w.queues[0]
	}
	delete(d.waiting, addr)
	return nil
}

// take removes those of q's packets for addr that pick chooses.
func (d *directory) take(addr netip.Addr, q *Ingress, pick func([]byte) bool) (taken [][]byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	w := d.waiting[addr]
	if w == nil {
		return nil
	}
	packets, queues := w.packets, w.queues
	w.packets, w.queues = nil, nil
	for i, b := range packets {
		if queues[i] == q && pick(b) {
			taken, d.waitingBytes = append(taken, b), d.waitingBytes-len(b)
		} else {
			w.packets, w.queues = append(w.packets, b), append(w.queues, queues[i])
		}
	}
	return taken
}

// Abandon drops the packets that wait for a tunnel to addr.
func (p *Plane) Abandon(addr netip.Addr) {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	if w := d.waiting[addr]; w != nil {
		delete(d.waiting, addr)
		p.drop(DropNoTunnel, len(w.packets))
		for _, b := range w.packets {
			d.waitingBytes -= len(b)
		}
	}
}

// await asks for a tunnel to addr, and keeps a copy of q's packet b for it unless b is
// nil. If the tunnel has just appeared it returns that instead.
func (p *Plane) await(addr netip.Addr, q *Ingress, b []byte, now mono.Time) *Tunnel {
	d := &p.peers
	d.mu.Lock()
	defer d.mu.Unlock()
	if t := d.open(addr, q); t != nil {
		return t
	}
	w := d.waiting[addr]
	if w == nil {
		if p.Overflows.Full(bound.WaitingPackets, len(d.waiting), maxWaitingAddrs) {
			p.drop(DropNoTunnel, 1)
			return nil
		}
		w = &waitList{}
		d.waiting[addr] = w
	}
	if now >= w.again && d.primaries[addr] == nil && p.notify(Event{Kind: EventWanted, Addr: addr}) {
		w.asked = cmp.Or(w.asked, now)
		w.again = now.Add(max(wantedAgain, 8*now.Sub(w.asked)))
	}
	switch {
	case w.asked == 0: // nobody knows of this entry, so nobody would remove it
		delete(d.waiting, addr)
		p.drop(DropNoTunnel, 1)
	case b == nil:
	case len(w.packets) >= maxWaitingPackets || p.Overflows.Full(bound.WaitingPackets, d.waitingBytes+len(b), maxWaitingBytes):
		p.drop(DropNoTunnel, 1)
	default:
		w.packets, w.queues = append(w.packets, bytes.Clone(b)), append(w.queues, q)
		d.waitingBytes += len(b)
	}
	return nil
}
