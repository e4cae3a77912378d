package udp

import (
	"net/netip"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"
)

// maxKnownCards bounds the routes whose card is remembered. At the bound all are looked up again.
const maxKnownCards = 1 << 16

// cards tells by which network card a route leaves. The kernel remembers one transmit ring for a socket whatever the card,
// and chooses anew when a card lacks that ring. So no send socket serves two cards.
type cards struct {
	links []int

	mu    sync.RWMutex
	known map[[2]netip.Addr]int
}

// SetCards takes the interfaces that can carry datagrams. Call it again when they or the routes change.
func (p *Ports) SetCards(links []int) {
	p.sendSockets.cards.Store(&cards{links: links, known: map[[2]netip.Addr]int{}})
	for _, out := range p.sendSockets.all {
		if card := out.card.Load(); !slices.Contains(links, int(card)) {
			out.card.CompareAndSwap(card, 0)
		}
	}
}

// cardOf returns 0 until SetCards has named some. A route by none of them counts as by the first.
func (p *Ports) cardOf(r *Route) int32 {
	c := p.sendSockets.cards.Load()
	if c == nil || len(c.links) == 0 {
		return 0
	}
	link := r.Link
	if link == 0 && len(c.links) > 1 {
		link = c.recall([2]netip.Addr{r.Local, r.To.Addr()}, p)
	}
	return int32(c.links[max(0, slices.Index(c.links, link))])
}

func (c *cards) recall(ends [2]netip.Addr, p *Ports) int {
	c.mu.RLock()
	link, known := c.known[ends]
	c.mu.RUnlock()
	if known {
		return link
	}
	link = p.kernelsLink(ends[0], ends[1])
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.known) >= maxKnownCards {
		clear(c.known)
	}
	c.known[ends] = link
	return link
}

// kernelsLink returns 0 if there is no route.
func (p *Ports) kernelsLink(from, to netip.Addr) int {
	p.sendSockets.mu.Lock()
	query := &netlink.RouteGetOptions{SrcAddr: from.AsSlice(), Mark: p.sendSockets.mark, OifIndex: p.Device()}
	p.sendSockets.mu.Unlock()
	if routes, _ := netlink.RouteGetWithOptions(to.AsSlice(), query); len(routes) > 0 {
		return routes[0].LinkIndex
	}
	return 0
}
