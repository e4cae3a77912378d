package daemon

import (
	"runtime/debug"

	"laneway/internal/repair"
)

const (
	// One table of packets may take a part in tableParts of the daemon's memory, since several can fill at once, and leave garbage.
	tableParts = 8
	// leastTable has room for some of the longest packets.
	leastTable = 1 << 20
)

// givenLimit is GOMEMLIMIT, or as good as none.
var givenLimit = uint64(debug.SetMemoryLimit(-1))

// fitMemory keeps the heap within what the daemon may have, as Go cannot recover from a refused mapping. A limit can change at any time.
func (p *parts) fitMemory() {
	limit := p.edge.memory.Limit(readRuntime("/memory/classes/total:bytes"))
	debug.SetMemoryLimit(int64(min(limit/4*3, givenLimit))) // the rest is for the kernel's share, and for growth during a collection
	limit = min(limit, givenLimit)
	table := int(min(max(limit/tableParts, leastTable), repair.MaxBytes)) / leastTable * leastTable
	if table == p.tableBytes {
		return
	}
	p.tableBytes = table
	p.plane.LimitTables(table)
	if table < repair.MaxBytes {
		p.log.Info("Tables are cut to fit the memory", "memory_mib", limit>>20, "table_mib", table>>20)
	}
}
