package wire

// A train is datagrams of one length that leave in one segmented send. These
// are the most that every kernel with UDP_SEGMENT takes.
const (
	MaxTrainDatagrams = 64
	// MaxTrainBytes is also worth keeping a super-packet under, with its overhead.
	MaxTrainBytes = 65000
)
