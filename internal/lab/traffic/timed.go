package traffic

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"
)

// TimedResult is the record of datagrams that were each timed one way.
type TimedResult struct {
	Sent  int         `json:"sent"`
	Lost  int         `json:"lost"`
	Delay Percentiles `json:"delay"`
}

// TimedUDP sends datagrams of a size to a port, one in each gap, for a span. Both ends are in this process, and so share a clock.
func TimedUDP(ctx context.Context, from, to Endpoint, port uint16, size int, gap, span time.Duration) (r TimedResult, err error) {
	const linger = 300 * time.Millisecond
	var in, out *net.UDPConn
	far := net.UDPAddrFromAddrPort(netip.AddrPortFrom(to.Addr, port))
	if err := to.do(func() (err error) { in, err = net.ListenUDP("udp", far); return err }); err != nil {
		return r, err
	}
	defer in.Close()
	if err := from.do(func() (err error) { out, err = net.DialUDP("udp", nil, far); return err }); err != nil {
		return r, err
	}
	defer out.Close()

	start, received := time.Now(), make(chan []time.Duration)
	go func() {
		var delays []time.Duration
		for b := make([]byte, size); ; {
			if _, err := in.Read(b); err != nil {
				received <- delays
				return
			}
			delays = append(delays, time.Since(start)-time.Duration(binary.BigEndian.Uint64(b)))
		}
	}()
	for b := make([]byte, size); err == nil && time.Since(start) < span && Sleep(ctx, time.Duration(r.Sent)*gap-time.Since(start)); r.Sent++ {
		binary.BigEndian.PutUint64(b, uint64(time.Since(start)))
		_, err = out.Write(b)
	}
	err = errors.Join(err, in.SetReadDeadline(time.Now().Add(linger)))
	delays := <-received
	r.Lost, r.Delay = r.Sent-len(delays), Summarise(delays)
	return r, err
}
