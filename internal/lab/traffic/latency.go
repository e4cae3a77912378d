package traffic

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/netip"
	"time"
)

// LatencyOptions describes requests and replies, one at a time on one TCP
// connection. They stop after Duration, after Count, or when the context ends.
type LatencyOptions struct {
	Size     int           // of a request and of its reply; default 64, at most 64 KiB
	Interval time.Duration // pause between a reply and the next request
	Duration time.Duration // 0 is no limit
	Count    int           // 0 is no limit
	Grace    time.Duration // how long the last reply may take; default 10 s
}

// LatencyResult holds round-trip times.
type LatencyResult struct {
	Percentiles
	// Error says why the exchange ended early, if it did.
	Error string `json:"error,omitempty"`
}

// Latency times requests to a Server and checks each reply.
func Latency(ctx context.Context, client Endpoint, server netip.AddrPort, o LatencyOptions) (*LatencyResult, error) {
	size := cmp.Or(o.Size, 64)
	if size < 0 || size > 64<<10 {
		return nil, fmt.Errorf("measure latency: size %d is outside 1 to 65536", size)
	}
	asking, stop := context.WithTimeout(ctx, cmp.Or(o.Duration, math.MaxInt64))
	defer stop()
	alive, abandon := withGrace(asking, o.Grace)
	defer abandon()
	c, err := client.ask(alive, server, request{Kind: echo})
	if err != nil {
		return nil, fmt.Errorf("measure latency: %w", err)
	}
	defer func() { _ = c.Close() }()
	context.AfterFunc(alive, func() { _ = c.Close() })

	var times []time.Duration
	reply := make([]byte, size)
	for n := 0; err == nil && n < cmp.Or(o.Count, math.MaxInt) && asking.Err() == nil; n++ {
		question, start := pattern()[phase(uint64(n), 0):][:size], time.Now()
		if _, err = c.Write(question); err == nil {
			_, err = io.ReadFull(c, reply)
		}
		times = append(times, time.Since(start))
		if err == nil && !bytes.Equal(reply, question) {
			err = fmt.Errorf("reply %d differs from its request", n)
		}
		Sleep(asking, o.Interval)
	}
	return &LatencyResult{Percentiles: Summarise(times), Error: errorText(err)}, nil
}
