package plane

import (
	"sync"

	"laneway/internal/seal"
	"laneway/internal/single"
	"laneway/internal/tail"
)

// sendBatch is sealed datagrams with consecutive sequence numbers, for one path. It leaves as one or more GSO batches.
type sendBatch struct {
	first  uint64
	count  int
	path   Path
	pacer  *single.Pacer[*sender] // nil for a Laneway peer
	leg    *sender
	tails  []tail.Note
	drains bool // it holds the tests of Tunnel.Drain
	seal.Batch
}

var sendBatches = sync.Pool{New: func() any { return new(sendBatch) }}

func (c *sendBatch) reset() {
	c.Reset()
	c.tails, c.path, c.pacer, c.leg, c.drains = c.tails[:0], Path{}, nil, nil, false
}
