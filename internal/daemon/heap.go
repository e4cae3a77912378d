package daemon

import runtimemetrics "runtime/metrics"

const (
	// A sweep period is calm if it allocates less than calmBytes. After calmPeriods of them, the plane has let its idle keys go.
	calmBytes   = 8 << 20
	calmPeriods = 2
	// A collection takes time in proportion to the live heap. It pays for garbage of one part in garbageParts of that, and of minGarbage.
	minGarbage, garbageParts = 12 << 20, 12
)

// trimmer says when to collect the garbage and return its pages. Go collects only when the heap has grown by gcPercent, or every
// two minutes, and keeps that many pages. That suits a burst, such as a crowd's arrival, but a calm host makes next to no garbage.
type trimmer struct {
	// allocated is the process's total at the last period, and trimmed at the last trim.
	allocated, trimmed uint64
	calm               int
	// burst says that the last trim followed more garbage than half the live heap. Only then are the keys in use scattered
	// enough to be expanded anew. That makes garbage itself, so at every trim it would cause the next.
	burst bool
}

// due takes the bytes that the process has ever allocated, and those that are live, once in each sweep period.
func (t *trimmer) due(allocated, live uint64) bool {
	if t.calm++; allocated-t.allocated >= calmBytes {
		t.calm = 0
	}
	t.allocated = allocated
	if t.calm < calmPeriods || allocated-t.trimmed < max(minGarbage, live/garbageParts) {
		return false
	}
	t.burst, t.trimmed = allocated-t.trimmed > live/2, allocated
	return true
}

// readRuntime returns one of Go's own figures. Unlike ReadMemStats, it does not stop the data path.
func readRuntime(name string) uint64 {
	sample := []runtimemetrics.Sample{{Name: name}}
	runtimemetrics.Read(sample)
	return sample[0].Value.Uint64()
}
