package trunk

// A full trunk takes something of every leg, and one leg has too few trains to tell that from a fault of its path.
// The trunk has them all. So a leg is held against the trunk's loss, by Page's cumulative sum test.

const (
	// A leg may lose fairExcess, and twice what the trunk does.
	fairExcess = 0.05
	// It is lossy once it has lost lossyAfter more, of which one train counts for mostMishap. That one met a full queue says little.
	lossyAfter, mostMishap = 10 * datagram, 3 * datagram
)

// excessLoss is the bytes that a leg has lately lost beyond what its trunk explains.
type excessLoss float64

// add takes the fate of about one train, on a trunk that loses some share.
func (e *excessLoss) add(t tally, usual float64) {
	excess := float64(t.lost) - (fairExcess+2*usual)*float64(t.acked+t.lost)
	*e = min(max(0, *e+excessLoss(min(excess, mostMishap))), 2*lossyAfter)
}

func (e excessLoss) lossy() bool { return e >= lossyAfter }
