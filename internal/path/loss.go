package path

import "math"

const (
	// lossIntervals is how many of the latest losses are remembered.
	lossIntervals = 24
	// A rate is taken over the last rateWindow datagrams. Fewer are padded with arrivals to minRateSample, so that one loss is not a high rate.
	rateWindow    = 256
	minRateSample = 64
	// A comparison takes its reference to lose at least minReference, which no sample of this size tells from nothing, and at most maxReference.
	minReference = 0.5 / rateWindow
	maxReference = 0.3
	// decisive is the logarithm of the odds that end a comparison: 22,000 to 1. Against a clean reference, that takes 188 arrivals in a row.
	decisive = 10
	// A run that should have had missingLosses has none once in 55 times.
	missingLosses = 4
)

// Loss is the recent fate of what was sent one way, as the intervals between its losses (RFC 5348, section 5.3). Its zero value has no sample.
type Loss struct {
	// arrivals[0] counts those since the latest loss, and arrivals[i] those just before the ith latest.
	arrivals [lossIntervals + 1]uint16
	losses   uint8
}

// Add takes the fate of the next datagrams. Their order is not known, so the losses are spread evenly, each before its share of the arrivals.
func (l *Loss) Add(lost, arrived int) {
	if lost == 0 {
		l.arrive(arrived)
	}
	for i := max(0, lost-lossIntervals-1); i < lost; i++ {
		copy(l.arrivals[1:], l.arrivals[:])
		l.arrivals[0], l.losses = 0, min(l.losses+1, lossIntervals)
		l.arrive(arrived*(i+1)/lost - arrived*i/lost)
	}
}

func (l *Loss) arrive(n int) { l.arrivals[0] = uint16(min(int(l.arrivals[0])+n, math.MaxUint16)) }

// Rate returns the share that has lately been lost.
func (l *Loss) Rate() float64 {
	lost, sample := 0, int(l.arrivals[0])
	for lost < int(l.losses) && sample < rateWindow {
		lost++
		sample += 1 + int(l.arrivals[lost])
	}
	return float64(lost) / float64(min(max(sample, minRateSample), rateWindow))
}

// Comparison is what a Loss shows, beside a reference.
type Comparison uint8

// The comparisons.
const (
	// Undecided calls for more samples.
	Undecided Comparison = iota
	// AsGood: it loses about as much as the reference, or less.
	AsGood
	// Worse: it loses more than would be tolerated of a path in use.
	Worse
)

// Against compares the loss with a reference rate, by Wald's sequential test. It reads back from the latest sample
// only until the odds are decisive, so that it follows a change, and yet no lucky run outweighs the losses before it.
func (l *Loss) Against(reference float64) Comparison {
	good := min(max(reference, minReference), maxReference)
	return l.between(good, tolerance(good))
}

// mayBeHeavy reports whether anything has been lost, and the arrivals have yet to rule out a rate of maxReference. That takes 33 in a row.
func (l *Loss) mayBeHeavy() bool { return l.losses > 0 && l.between(FairLoss, maxReference) != AsGood }

// beats reports whether its arrivals since the latest loss would have had missingLosses at some rate.
func (l *Loss) beats(rate float64) bool {
	return l.arrivals[0] > ProofRun && float64(l.arrivals[0])*rate >= missingLosses
}

// between tests whether the loss is more like a good rate or a bad one.
func (l *Loss) between(good, bad float64) Comparison {
	perArrival, perLoss := math.Log((1-good)/(1-bad)), math.Log(good/bad)
	odds := -perLoss
	for _, arrivals := range l.arrivals[:l.losses+1] {
		if odds += perLoss; odds <= -decisive {
			return Worse
		}
		if odds += perArrival * float64(arrivals); odds >= decisive {
			return AsGood
		}
	}
	return Undecided
}
