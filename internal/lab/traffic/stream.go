package traffic

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Tick is the width of one entry of a timeline.
const Tick = 100 * time.Millisecond

// StreamResult is the record of one TCP stream.
type StreamResult struct {
	Sent     int64 `json:"sent_bytes"`
	Received int64 `json:"received_bytes"`
	// Corrupt is set if any byte was wrong, and CorruptAt is the first.
	Corrupt     bool          `json:"corrupt,omitempty"`
	CorruptAt   int64         `json:"corrupt_at,omitempty"`
	Error       string        `json:"error,omitempty"`
	Elapsed     time.Duration `json:"elapsed_ns"`
	Retransmits uint32        `json:"retransmits"`
	// Port is the receiver's, or 0 if no connection was made.
	Port uint16 `json:"port,omitempty"`
	// Timeline holds the bytes received in each Tick.
	Timeline []int64 `json:"timeline,omitempty"`
	Gaps
}

// Err is nil if the stream finished byte-exact.
func (r *StreamResult) Err() error {
	switch {
	case r.Corrupt:
		return fmt.Errorf("byte %d is wrong", r.CorruptAt)
	case r.Error != "":
		return fmt.Errorf("after %d of %d bytes: %s", r.Received, r.Sent, r.Error)
	case r.Received != r.Sent:
		return fmt.Errorf("received %d bytes of %d", r.Received, r.Sent)
	}
	return nil
}

var readBuffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

// receive checks the seed's stream until the sender closes it.
func (r *StreamResult) receive(s socket, seed uint64, start time.Time) error {
	buf := readBuffers.Get().(*[128 << 10]byte)
	defer readBuffers.Put(buf)
	r.Port = s.port()
	for {
		n, err := unix.Read(int(s), buf[:])
		if errors.Is(err, unix.EINTR) {
			continue
		}
		r.Elapsed = time.Since(start)
		r.mark(r.Elapsed)
		if n <= 0 {
			return err
		}
		if i := firstWrong(seed, r.Received, buf[:n]); i >= 0 && !r.Corrupt {
			r.Corrupt, r.CorruptAt = true, r.Received+int64(i)
		}
		r.Received += int64(n)
		r.Timeline = addAt(r.Timeline, int(r.Elapsed/Tick), int64(n))
	}
}

func addAt(timeline []int64, tick int, n int64) []int64 {
	for len(timeline) <= tick {
		timeline = append(timeline, 0)
	}
	timeline[tick] += n
	return timeline
}

// minChunk is the least that a paced stream writes at once.
const minChunk = 4096

// sendStream sends the seed's stream until limit bytes are out or ctx ends,
// then closes its direction. A rate is in bits a second.
func sendStream(ctx context.Context, s socket, seed uint64, limit int64, rate float64) (sent int64, err error) {
	defer func() { _ = unix.Shutdown(int(s), unix.SHUT_WR) }() // the receiver's count shows a failure
	file, err := patternFile()
	if err != nil {
		return 0, err
	}
	chunk, pause := min(maxChunk, int64(rate/8/50)), time.Duration(0)
	switch {
	case rate == 0:
		chunk = maxChunk
	case chunk < minChunk:
		// The kernel would send a backlog as one super-packet, and then nothing for seconds.
		chunk, pause = minChunk, time.Duration(8*minChunk/rate*float64(time.Second))
	default:
		// Little is queued ahead, so that a slow stream ends when told to.
		if err := errors.Join(
			unix.SetsockoptUint64(int(s), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, uint64(rate/8)),
			unix.SetsockoptInt(int(s), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, int(chunk)),
		); err != nil {
			return 0, fmt.Errorf("set the rate: %w", err)
		}
	}
	for fd := int(file.Fd()); sent < limit && ctx.Err() == nil; Sleep(ctx, pause) {
		offset := int64(phase(seed, sent))
		n, err := unix.Sendfile(int(s), fd, &offset, int(min(chunk, limit-sent)))
		if err != nil && !errors.Is(err, unix.EINTR) {
			return sent, fmt.Errorf("send: %w", err)
		}
		sent += int64(max(n, 0))
	}
	return sent, nil
}
