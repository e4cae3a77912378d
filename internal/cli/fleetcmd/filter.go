package fleetcmd

import (
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// hostFilter passes the hosts that have one of its names, and one of its groups. An empty list passes all.
type hostFilter struct{ names, groups []string }

func (h *hostFilter) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&h.names, "name", nil, "only the hosts with one of these names, overlay addresses, or patterns such as 'render-*'")
	cmd.Flags().StringSliceVar(&h.groups, "group", nil, "only the hosts in one of these groups")
}

func (h *hostFilter) check() error {
	for _, pattern := range h.names {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("--name: %q: %w", pattern, err)
		}
	}
	return nil
}

func (h *hostFilter) isSet() bool { return len(h.names)+len(h.groups) > 0 }

func (h *hostFilter) passes(name string, addr netip.Addr, groups []string) bool {
	named := func(pattern string) bool {
		pattern = strings.ToLower(strings.TrimSpace(pattern))
		matches, _ := path.Match(pattern, strings.ToLower(name)) // check has seen to the error
		return name != "" && (matches || pattern == addr.String())
	}
	inGroup := func(group string) bool { return slices.Contains(groups, strings.TrimSpace(group)) }
	return (len(h.names) == 0 || slices.ContainsFunc(h.names, named)) && (len(h.groups) == 0 || slices.ContainsFunc(h.groups, inGroup))
}
