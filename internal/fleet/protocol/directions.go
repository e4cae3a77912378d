package protocol

import (
	"context"
	"net"
	"sync"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/wire"
)

// directionsTime is how long a lighthouse has to answer. One that has the same directions does not.
const directionsTime = time.Second

// Query is what a host shows at one real address of a lighthouse.
type Query struct {
	At    config.HostPort
	Shown []byte // see policy.Signed.Query
}

// Ask returns the sum of the directions that lighthouses have, if those differ from what they are shown.
func (d *Dialer) Ask(ctx context.Context, queries []Query) policy.Directions {
	found := make([]policy.Directions, len(queries))
	var all sync.WaitGroup
	for i, q := range queries {
		all.Go(func() {
			if theirs, err := policy.OpenDirections(d.askOne(ctx, q.At, q.Shown), d.Key); err == nil {
				found[i] = *theirs
			}
		})
	}
	all.Wait()
	sum := policy.Directions{Grants: policy.Grants{}}
	for _, theirs := range found {
		sum.Authorities = append(sum.Authorities, theirs.Authorities...)
		sum.Grants.Merge(theirs.Grants)
	}
	return sum
}

// askOne returns nil for want of an answer, whatever the cause.
func (d *Dialer) askOne(ctx context.Context, at config.HostPort, own []byte) []byte {
	dialer := net.Dialer{Timeout: dialTime, Resolver: d.resolver, Control: d.setMark}
	conn, err := d.Network.or(&dialer)(ctx, "udp", at.String())
	if err != nil {
		return nil
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, directionsTime)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	datagram := wire.DirectionsQuery(own)
	if _, err := conn.Write(datagram); err != nil {
		return nil
	}
	n, _ := conn.Read(datagram)
	return wire.ParseDirectionsAnswer(datagram[:n])
}
