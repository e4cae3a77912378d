package pump

import (
	"fmt"
	"time"

	"laneway/internal/mono"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

// A link hands over a train's datagrams one by one, at its own rate. To deliver each as it comes would cost a wake-up, a write
// and an acknowledgement for each. So a worker with nothing else to do waits for the rest, and a busy one leaves the socket alone for a while.

const (
	// trainSlots is how many messages may be read at once, if they are of trains.
	trainSlots = 64
	// The wait for the rest of a train follows what earlier ones took, within these bounds. It is made up to trainWaits times.
	minTrainWait, maxTrainWait = 100 * time.Microsecond, 3 * time.Millisecond
	trainWaits                 = 2
	// trainTicks is for how long a busy worker leaves a socket that brings trains.
	trainTicks = 3
)

// trainPlace says where in a train a message ends, by its own claim.
type trainPlace uint8

const (
	noTrain trainPlace = iota
	midTrain
	endOfTrain
)

func placeOf(m *udp.Message) trainPlace {
	if m.Segment == 0 {
		return noTrain
	}
	switch h := wire.ClaimedChunkHeader(m.Data[(len(m.Data)-1)/m.Segment*m.Segment:]); {
	case h&wire.ChunkTrain == 0:
		return noTrain
	case h.Asks():
		return endOfTrain
	default:
		return midTrain
	}
}

// read returns a socket's next messages, and whether it may have more.
func (w *worker) read(s *source, into *udp.Reader) (messages []udp.Message, backlog bool) {
	defer into.Keep(0)
	for limit, waits, size := s.limit, 0, 0; ; limit = min(trainSlots-len(messages), 1+(readBytes-size)*len(messages)/size) {
		all, err := s.socket.Read(into, limit)
		if err != nil {
			w.fail(fmt.Errorf("read from a socket: %w", err))
		}
		if len(all) > len(messages) {
			for i := len(messages); i < len(all); i++ {
				size += len(all[i].Data)
			}
			messages, backlog = all, len(all)-len(messages) == limit
		} else if backlog { // the last read took just what had come so far
			backlog = false
		} else {
			return messages, false
		}
		place := placeOf(&messages[len(messages)-1])
		if place == endOfTrain && waits == 1 {
			s.trainWait -= s.trainWait / 32
		}
		if place == noTrain || len(messages) == trainSlots || size >= readBytes {
			return messages, backlog
		}
		if !backlog {
			if place == endOfTrain || waits == trainWaits || !w.awaitTrain(s, waits) {
				return messages, false
			}
			waits++
		}
		into.Keep(len(messages))
	}
}

// awaitTrain reports whether it has waited for the rest of a train, undisturbed by other work.
func (w *worker) awaitTrain(s *source, waits int) bool {
	if !w.free {
		return false
	}
	if waits > 0 {
		s.trainWait += s.trainWait / 2
	}
	s.trainWait = min(max(s.trainWait, minTrainWait), maxTrainWait)
	start := mono.Now()
	defer func() { w.waited += mono.Now().Sub(start) }()
	return staysEmpty(w.epoll, s.trainWait)
}
