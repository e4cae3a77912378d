package knownbug

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

type record struct{ logged, failed string }

func (r *record) Helper()                           {}
func (r *record) Logf(format string, args ...any)   { r.logged += fmt.Sprintf(format, args...) }
func (r *record) Errorf(format string, args ...any) { r.failed += fmt.Sprintf(format, args...) }

func TestOnlyTheUnexpectedPassOfASureBugFails(t *testing.T) {
	stalled := errors.New("stalled for 4s")
	for name, c := range map[string]struct {
		mark    func(reporter, string, error)
		symptom error
		fails   bool
	}{
		"always, shown":        {Always, stalled, false},
		"always, not shown":    {Always, nil, true},
		"sometimes, shown":     {Sometimes, stalled, false},
		"sometimes, not shown": {Sometimes, nil, false},
	} {
		var r record
		c.mark(&r, "slow-failover", c.symptom)
		said := r.logged + r.failed
		if (r.failed != "") != c.fails || !strings.Contains(said, "slow-failover") || strings.Contains(said, stalled.Error()) != (c.symptom != nil) {
			t.Errorf("%s: logged %q, and failed with %q", name, r.logged, r.failed)
		}
	}
}
