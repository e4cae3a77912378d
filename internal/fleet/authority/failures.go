package authority

import (
	"net/netip"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// The requests that one source may have refused in a second.
	failureRate, failureBurst = 10, 100
	maxSources                = 1 << 16
)

// failures limits the sources of bad requests. Good ones are not counted, since a thousand hosts may share a NAT.
type failures struct {
	mu      sync.Mutex
	sources map[netip.Prefix]*rate.Limiter
}

// sourceOf returns an IPv4 address, or the /64 of an IPv6 one.
func sourceOf(addr netip.Addr) netip.Prefix {
	addr = addr.Unmap()
	return netip.PrefixFrom(addr, min(addr.BitLen(), 64)).Masked()
}

func (f *failures) tooMany(addr netip.Addr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	limit := f.sources[sourceOf(addr)]
	return limit != nil && limit.Tokens() < 1
}

func (f *failures) count(addr netip.Addr) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sources == nil || len(f.sources) >= maxSources {
		f.sources = map[netip.Prefix]*rate.Limiter{}
	}
	source := sourceOf(addr)
	if f.sources[source] == nil {
		f.sources[source] = rate.NewLimiter(failureRate, failureBurst)
	}
	f.sources[source].Allow()
}
