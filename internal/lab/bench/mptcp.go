package bench

import (
	"context"
	"fmt"
	"strconv"
)

// subflows is the most that Linux's path manager makes. The first has the connection's own ports.
const subflows, firstSubflowPort = 8, 900

// offerSubflows has each host announce more ports of its one address. A client joins each from a new port, which the network hashes like any other.
func (t *trial) offerSubflows(ctx context.Context) error {
	if !t.subject.MPTCP {
		return nil
	}
	more := strconv.Itoa(subflows - 1)
	for _, h := range t.net.Hosts {
		if err := h.Sysctl("net.mptcp.enabled=1"); err != nil { // of its own namespace. Some kernels start with it off
			return err
		}
		commands := [][]string{{"mptcp", "limits", "set", "subflows", more, "add_addr_accepted", more}}
		for i := range subflows - 1 {
			commands = append(commands, []string{"mptcp", "endpoint", "add", h.Underlay().String(), "port", strconv.Itoa(firstSubflowPort + i), "signal"})
		}
		for _, args := range commands {
			if _, err := h.Run(ctx, "ip", args...); err != nil {
				return fmt.Errorf("set up MPTCP: %w", err)
			}
		}
	}
	return nil
}
