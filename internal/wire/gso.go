package wire

// A GSO batch is datagrams of one length that leave in one segmented send. These
// are the most that every kernel with UDP_SEGMENT takes.
const (
	MaxGSOSegments = 64
	// MaxGSOBytes is also worth keeping a super-packet under, with its overhead.
	MaxGSOBytes = 65000
)

// MaxSliced returns the longest super-packet whose slices of that size fit one GSO batch.
func MaxSliced(slice int) int {
	return min(MaxGSOSegments, MaxGSOBytes/(slice+Overhead))*slice - HeadLen
}
