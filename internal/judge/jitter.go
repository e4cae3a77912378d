package judge

import "time"

const (
	// Jitter reaches swings times its usual swing above its mean. Up to burstReach of that is put down to senders' bursts.
	swings, burstReach = 12, 1500 * time.Microsecond
	// The swing is a mean over swingMemory samples, and is too unsure to keep before there are firstSamples.
	swingMemory, firstSamples = 16, 32
)

// jitter measures how far a delay goes back and forth from one sample to the next. A queue that fills or drains goes one way.
type jitter struct {
	// previous is the last sample, and step how far it was from the one before.
	previous, step time.Duration
	// swing is the mean of the smaller of two steps in a row, or of 0 where they went the same way.
	swing time.Duration
	// samples counts up to firstSamples.
	samples int
}

func (j *jitter) add(delay time.Duration) {
	if j.samples > 0 {
		step, turn := delay-j.previous, time.Duration(0)
		if (step < 0) != (j.step < 0) {
			turn = min(step.Abs(), j.step.Abs())
		}
		j.swing, j.step = j.swing+(turn-j.swing)/time.Duration(min(j.samples, swingMemory)), step
	}
	j.previous, j.samples = delay, min(j.samples+1, firstSamples)
}

func (j *jitter) settled() bool { return j.samples == firstSamples }

// reach returns how far above its present mean such jitter could hold every datagram, at a higher rate.
func (j *jitter) reach() time.Duration { return max(0, swings*j.swing-burstReach) }
