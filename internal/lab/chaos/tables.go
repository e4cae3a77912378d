package chaos

import (
	"context"
	"maps"
	"slices"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// outlivesTunnels names the tables in a daemon's status that do not belong to
// a tunnel: the firewall's connections, discovery's cache of where hosts were, and a
// lighthouse's DNS names. Every other table, including any added later, must empty.
var outlivesTunnels = []string{"conntrack", "address_hints", "dns_names"}

// reportsFailure names the table that holds the timer for a failed handshake's report.
const reportsFailure = "timers"

const (
	// cleanupLimit covers a liveness check, and then a handshake that times out.
	cleanupLimit = 45 * time.Second
	// reportLimit also covers the minute for which status reports that handshake.
	reportLimit = 90 * time.Second
)

// AwaitEmpty waits until a daemon holds nothing for any tunnel, or should do,
// and returns the sizes of its tables then.
func AwaitEmpty(ctx context.Context, d *lab.Daemon) Remainder {
	for start := time.Now(); ; {
		status, err := d.API().Status(context.WithoutCancel(ctx))
		if err != nil {
			return Remainder{Host: d.Host.Name, Error: err.Error()}
		}
		left := Remainder{Host: d.Host.Name, Tables: map[string]int{"listed peers": len(status.Peers)}}
		maps.Copy(left.Tables, status.Tables)
		maps.DeleteFunc(left.Tables, func(name string, _ int) bool { return slices.Contains(outlivesTunnels, name) })
		held, limit := len(left.Violations()), cleanupLimit
		if held == 1 && left.Tables[reportsFailure] == 1 && len(status.Pending) > 0 {
			limit = reportLimit
		}
		if held == 0 || time.Since(start) > limit || !traffic.Sleep(ctx, 100*time.Millisecond) {
			return left
		}
	}
}
