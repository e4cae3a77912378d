package udp

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// lowestPoolPort keeps the pool above the ports that most services use.
	lowestPoolPort = 10000
	// neighbourhood is how far the pool stays from the listen port, since a
	// second overlay on the host tends to listen just beside the first.
	neighbourhood = 100
)

// Range is the ports from First to Last, inclusive.
type Range struct{ First, Last uint16 }

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// bindPool takes the first free candidates. A busy port costs only itself: the
// rest of the pool is the same as on any other start.
func (p *Ports) bindPool(opts Options) error {
	size := cmp.Or(opts.PoolSize, DefaultPoolSize)
	if size < 0 {
		return nil
	}
	// An operator who names a range may well have reserved it for this pool.
	ranges, margin, reserved := []Range{opts.PoolRange}, 0, []Range(nil)
	if opts.PoolRange == (Range{}) {
		ranges, margin, reserved = rangesAround(ephemeralRange()), neighbourhood, reservedRanges()
	} else if opts.PoolRange.First == 0 || opts.PoolRange.First > opts.PoolRange.Last {
		return fmt.Errorf("%s is not a range of ports", opts.PoolRange)
	}
	err := p.bindFree(opts.Host, size, candidates(opts.PoolSeed, ranges), margin, reserved)
	if err == nil && len(p.numbers) == 1 && reserved != nil {
		p.log.Warn("Every free port is in net.ipv4.ip_local_reserved_ports, so lanes take some of those. Choose which with lanes.ports")
		err = p.bindFree(opts.Host, size, candidates(opts.PoolSeed, ranges), margin, nil)
	}
	if err == nil && len(p.numbers) == 1 {
		return fmt.Errorf("no free port in %v", ranges)
	}
	return err
}

// bindFree binds up to size of ports, but none that is reserved or within margin of the listen port.
func (p *Ports) bindFree(host netip.Addr, size int, ports iter.Seq[uint16], margin int, reserved []Range) error {
	for port := range ports {
		if distance := int(port) - int(p.numbers[0]); max(distance, -distance) <= margin {
			continue
		}
		if slices.ContainsFunc(reserved, func(r Range) bool { return r.First <= port && port <= r.Last }) {
			continue
		}
		err := p.bind(netip.AddrPortFrom(host, port), Pool, len(p.numbers), false)
		if errors.Is(err, unix.EADDRINUSE) {
			continue
		} else if err != nil {
			return fmt.Errorf("port %d: %w", port, err)
		}
		if p.numbers = append(p.numbers, port); len(p.numbers) > size {
			break
		}
	}
	return nil
}

// rangesAround lists where pool ports come from, best first. Above the
// ephemeral range no service is assigned and no client lands by chance. Inside
// it, a client could take one of our ports while we restart.
func rangesAround(ephemeral Range) []Range {
	var ranges []Range
	add := func(first, last int) {
		if first = max(first, lowestPoolPort); first <= last {
			ranges = append(ranges, Range{uint16(first), uint16(last)})
		}
	}
	add(int(ephemeral.Last)+1, math.MaxUint16)
	add(0, int(ephemeral.First)-1)
	add(int(ephemeral.First), int(ephemeral.Last))
	return ranges
}

// ephemeralRange gives Linux's default where a sandbox hides /proc/sys.
func ephemeralRange() Range {
	var r Range
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &r.First, &r.Last); err != nil {
		return Range{32768, 60999}
	}
	return r
}

// reservedRanges returns the ports that the host keeps for services which may not have started yet. The kernel prints them as "1,3-5".
func reservedRanges() (ranges []Range) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_reserved_ports") // none, where a sandbox hides /proc/sys
	for item := range strings.SplitSeq(string(text), ",") {
		var r Range
		if n, _ := fmt.Sscanf(item, "%d-%d", &r.First, &r.Last); n > 0 {
			ranges = append(ranges, Range{r.First, max(r.First, r.Last)})
		}
	}
	return ranges
}

// candidates yields each range's ports in turn, in an order fixed by the seed.
func candidates(seed []byte, ranges []Range) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		random := rand.New(rand.NewChaCha8(sha256.Sum256(append([]byte("laneway port pool "), seed...))))
		for _, r := range ranges {
			for _, offset := range random.Perm(int(r.Last-r.First) + 1) {
				if !yield(r.First + uint16(offset)) {
					return
				}
			}
		}
	}
}
