package plan

import "time"

// Payload is the most that a sealed datagram can carry, as a share of its size: 1,440 bytes in 1,500.
const Payload = 1440.0 / 1500

// Outage is the first Paths of every trunk between sites dying for good, After a phase has begun. The zero Outage is none.
type Outage struct {
	Paths int // fewer than a trunk has
	After time.Duration
}

// Load returns the bytes that the jobs put on each trunk.
func Load(jobs []Job) map[Trunk]int64 {
	load := map[Trunk]int64{}
	for _, j := range jobs {
		load[j.Trunk()] += j.Bytes()
	}
	return load
}

// Limit returns the least time that the jobs could take, and the trunk that needs it: that trunk's bytes over its
// rate. It allows nothing for round trips or acknowledgements.
func (f Farm) Limit(jobs []Job, o Outage) (limit time.Duration, busiest Trunk) {
	load := Load(jobs)
	for _, t := range f.Trunks() {
		if least := f.Least(t, load[t], o); least > limit {
			limit, busiest = least, t
		}
	}
	return limit, busiest
}

// Least returns how long a trunk needs for some bytes of payload.
func (f Farm) Least(t Trunk, bytes int64, o Outage) time.Duration {
	bits, whole := float64(bytes)*8/Payload, f.Capacity(t)
	before := min(bits, whole*o.After.Seconds())
	return time.Duration((before/whole + (bits-before)/f.Surviving(t, o)) * float64(time.Second))
}

// Surviving returns a trunk's capacity after an outage.
func (f Farm) Surviving(t Trunk, o Outage) float64 {
	capacity := f.Capacity(t)
	if t.From != t.To {
		for _, rate := range f.Rates(t)[:o.Paths] {
			capacity -= rate
		}
	}
	return capacity
}
