package bound

import "sync/atomic"

// Memory is what one table of packets may take on a host that has little. The zero value sets no limit, and any goroutine may use it.
type Memory struct{ bytes atomic.Int64 }

// Set takes a number of bytes, or 0 for no limit.
func (m *Memory) Set(bytes int) { m.bytes.Store(int64(bytes)) }

// Limit returns a table's own bound, or less.
func (m *Memory) Limit(own int) int {
	if bytes := int(m.bytes.Load()); bytes > 0 {
		return min(own, bytes)
	}
	return own
}
