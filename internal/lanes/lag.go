package lanes

import (
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

const (
	// The lag rises by one part in lagSamples toward each longer wait, and fades with lagMemory. A tunnel gives one sample of each kind in each lagSampleGap.
	// So it takes many peers to raise it: a few can afford needless searches, and their failovers should not wait.
	lagSamples   = 64
	lagMemory    = 5 * time.Second
	lagSampleGap = 500 * time.Millisecond
)

// hostLag is about the longest that control messages have lately waited to be read or answered, by this host and by its peers.
// One tunnel cannot tell a late answer from a dead path, but lateness that other tunnels have just met is likely to be its own.
type hostLag struct {
	mu   sync.Mutex
	peak time.Duration
	at   mono.Time
	// woke is when the first late message of this spell was read. recurred says that one which came afterwards was late too.
	woke     mono.Time
	recurred bool
}

func (h *hostLag) sample(wait time.Duration, now mono.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	peak := h.faded(now)
	switch came := now.Add(-wait); {
	case came >= h.woke && came.Sub(h.woke) <= path.MaxPTO && wait > max(peak/2, path.MaxAckDelay):
		h.recurred = true
	case wait > path.MaxPTO && peak <= path.MaxAckDelay:
		h.woke, h.recurred = now, false
	case h.wasOnePause(now):
		h.woke = 0
	}
	h.peak, h.at = peak+max(min(wait, path.MaxPTO)-peak, 0)/lagSamples, now
}

// wasOnePause reports whether the lag is all due to one long stop, which every tunnel has sampled, and which says nothing of the time since.
func (h *hostLag) wasOnePause(now mono.Time) bool {
	return h.woke != 0 && !h.recurred && now.Sub(h.woke) > path.MaxPTO
}

func (h *hostLag) faded(now mono.Time) time.Duration {
	if h.wasOnePause(now) {
		return 0
	}
	return time.Duration(float64(h.peak) * (1 - path.Gain(max(now.Sub(h.at), 0), lagMemory)))
}

// delay returns how much longer than usual to wait for an answer: twice what a timeout does not allow for already.
func (h *hostLag) delay(now mono.Time) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return min(max(2*(h.faded(now)-path.MaxAckDelay), 0).Truncate(path.ReportInterval), wire.MaxReportDelay)
}

// echoWait returns how long the peer took to answer the newest probe that a message echoes, if it is an answer.
func echoWait(msg wire.LaneMessage) time.Duration {
	if report, ok := msg.(*wire.Report); ok && len(report.Echoes) > 0 {
		return max(time.Duration(report.Sent-report.Echoes[len(report.Echoes)-1].Arrived), 0)
	}
	return 0
}
