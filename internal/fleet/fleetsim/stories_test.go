package fleetsim

import (
	"fmt"
	"strings"
	"testing"
)

// Changes then succeeded with no second copy, and after a restore the authority waited for a ledger that nobody had.
func TestTheLastLedgerStaysInTheRules(t *testing.T) {
	t.Parallel()
	mustBeRight(t, shape{lighthouses: 1, most: 2}, 1, func(w *world) {
		stop(w.candidates[1])
		_ = w.setRules(w.candidates)
		if err := w.setRules(w.candidates[1:]); !strings.Contains(fmt.Sprint(err), "none of those that stay has a copy") {
			w.fail("the rules name only a lighthouse that has never run: %v", err)
		}
	})
}
