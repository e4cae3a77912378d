package chaos

import (
	"context"
	"maps"
	"slices"
	"time"

	"laneway/internal/lab"
)

// outlivesTunnels names the tables in a daemon's status that do not belong to
// a tunnel: the firewall's connections, and discovery's cache of where hosts
// were. Every other table, including any added later, must empty.
var outlivesTunnels = []string{"conntrack", "address_hints"}

// cleanupLimit covers a liveness check, a handshake that times out, and the
// minute for which status reports that handshake.
const cleanupLimit = 90 * time.Second

// AwaitEmpty waits until a daemon holds nothing for any tunnel, or for 90 s,
// and returns the sizes of its tables then.
func AwaitEmpty(ctx context.Context, d *lab.Daemon) Remainder {
	ctx, cancel := context.WithTimeout(ctx, cleanupLimit)
	defer cancel()
	for {
		status, err := d.API().Status(context.WithoutCancel(ctx))
		if err != nil {
			return Remainder{Host: d.Host.Name, Error: err.Error()}
		}
		left := Remainder{Host: d.Host.Name, Tables: map[string]int{"listed peers": len(status.Peers)}}
		maps.Copy(left.Tables, status.Tables)
		maps.DeleteFunc(left.Tables, func(name string, _ int) bool { return slices.Contains(outlivesTunnels, name) })
		if len(left.Violations()) == 0 || !sleep(ctx, 100*time.Millisecond) {
			return left
		}
	}
}
