package daemon

import runtimemetrics "runtime/metrics"

const (
	// A sweep period is calm if it allocates less than calmBytes. After calmPeriods of them, the plane has let its idle keys go.
	calmBytes   = 8 << 20
	calmPeriods = 3
	// A burst allocates at least burstBytes in periods that are not calm.
	burstBytes = 64 << 20
)

// burstWatch finds the end of a burst of allocation, such as a crowd's arrival. Go collects only as more is allocated, or
// every two minutes, and returns pages more slowly still. A host that has gone quiet would keep its peak for minutes.
type burstWatch struct {
	total, burst uint64
	calm         int
}

// ended takes the bytes that the process has ever allocated, once in each sweep period.
func (w *burstWatch) ended(total uint64) bool {
	if w.calm++; total-w.total >= calmBytes {
		w.calm, w.burst = 0, w.burst+total-w.total
	}
	if w.total = total; w.calm < calmPeriods {
		return false
	}
	burst := w.burst
	w.burst = 0
	return burst >= burstBytes
}

// readRuntime returns one of Go's own figures. Unlike ReadMemStats, it does not stop the data path.
func readRuntime(name string) uint64 {
	sample := []runtimemetrics.Sample{{Name: name}}
	runtimemetrics.Read(sample)
	return sample[0].Value.Uint64()
}
