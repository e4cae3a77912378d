package cli

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"laneway/internal/api"
)

// peerFilter chooses the peers that status lists. A peer must pass every part that is set.
type peerFilter struct {
	match    []string
	groups   []string
	runs     string
	problems bool
}

func (f *peerFilter) attach(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.match, "match", nil, "only peers whose name or address fits a `PATTERN`, such as 'render-*' or 10.76.1.0/24")
	cmd.Flags().StringSliceVar(&f.groups, "group", nil, "only peers in every `GROUP` given")
	cmd.Flags().StringVar(&f.runs, "runs", "", "only peers whose RUNS is `WHAT`: nebula, laneway, or a version of Laneway")
	cmd.Flags().BoolVar(&f.problems, "problems", false, "only peers that have a problem")
}

func (f *peerFilter) check() error {
	for _, pattern := range f.match {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("--match: %q is not a pattern such as 'render-*'", pattern)
		}
	}
	return nil
}

func (f *peerFilter) drops(p api.Peer) bool {
	return len(f.match) > 0 && !slices.ContainsFunc(f.match, p.Matches) ||
		slices.ContainsFunc(f.groups, func(g string) bool { return !slices.Contains(p.Certificate.Groups, g) }) ||
		f.runs != "" && !strings.EqualFold(f.runs, runs(p.Software)) && f.runs != p.Version ||
		f.problems && p.Problem == ""
}
