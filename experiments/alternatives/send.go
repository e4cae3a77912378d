package main

import (
	"encoding/binary"
	"time"

	"laneway/internal/mono"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

const (
	paths          = 8
	flowsPerThread = 2
	flows          = paths * flowsPerThread
	payloadLen     = 64
	datagramLen    = payloadLen + wire.Overhead
	// The lab's delayed paths carry 2 Mpps only as super-packets, so every design
	// sends GSO batches of this many. A round is one GSO batch for each path, if sprayed.
	batchLen = 16
	roundLen = paths * batchLen
)

// payload stands for an inner packet. It holds its flow, its number in that flow, and when it was sent.
type payload [payloadLen]byte

func (p *payload) set(flow int, number uint64, sent mono.Time) {
	p[0] = byte(flow)
	binary.BigEndian.PutUint64(p[1:], number)
	binary.BigEndian.PutUint64(p[9:], uint64(sent))
}

func (p *payload) flow() int       { return int(p[0]) }
func (p *payload) number() uint64  { return binary.BigEndian.Uint64(p[1:]) }
func (p *payload) sent() mono.Time { return mono.Time(binary.BigEndian.Uint64(p[9:])) }

// send is one sending thread. It offers its share of the rate, and returns how many datagrams that made.
func (t *trial) send(thread int) (sent uint64) {
	s, writer := t.sessions[thread], t.ports[0].NewWriter()
	var n nonce
	var p payload
	var sealed [paths][]byte
	var batches []udp.GSOBatch
	gap := time.Duration(float64(paths*roundLen) / t.rate * float64(time.Second))
	start := mono.Now()
	for due := start.Add(gap * time.Duration(thread) / paths); mono.Now().Sub(start) < t.duration; due = due.Add(gap) {
		sleepUntil(due)
		now, counter := mono.Now(), uint64(0)
		if !t.eachPacket {
			counter = s.next.Add(roundLen) - roundLen
		}
		for i := range roundLen {
			if t.eachPacket {
				counter = s.next.Add(1) - 1
			}
			path := thread
			if t.spray {
				path = i % paths
			}
			p.set(thread*flowsPerThread+i*flowsPerThread/roundLen, sent, now)
			h := wire.Header{Type: wire.TypeData, Counter: counter}
			b := h.Append(sealed[path])
			sealed[path] = s.aead.Seal(b, n.of(counter), p[:], b[len(b)-wire.HeaderLen:])
			counter++
			sent++
		}
		for path, b := range sealed {
			for batches = batches[:0]; len(b) > 0; b = b[batchLen*datagramLen:] {
				batches = append(batches, udp.GSOBatch{Data: b[:batchLen*datagramLen], Segment: datagramLen})
			}
			if len(batches) > 0 {
				writer.Write(t.routes[path].out, batches) // what it drops shows as lost
			}
			sealed[path] = sealed[path][:0]
		}
	}
	return sent
}
