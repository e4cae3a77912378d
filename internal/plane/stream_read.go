package plane

const (
	// bulkFrom is about what a TLB covers in small pages.
	bulkFrom = 4 << 20
	// bulkMemory is the least that streams must be allowed for it, since one buffer in use keeps all that it came with.
	bulkMemory = 128 << 20
)

// BulkIO is an IO with memory that is quicker to use in large amounts, but comes in those too.
type BulkIO interface {
	BulkBuffer(size int) []byte
}

func (o *Outbound) allocate(size int) []byte {
	kept := &o.plane.streams.kept
	if io, ok := o.io.(BulkIO); ok && kept.Used() >= bulkFrom && kept.Memory.Limit(bulkMemory) == bulkMemory {
		return io.BulkBuffer(size)
	}
	return make([]byte, size)
}
