package crowd

import (
	"fmt"
	"strings"

	"laneway/internal/lab/bench"
)

// Report is the outcome of a run.
type Report struct {
	Seed    uint64   `json:"seed"`
	Peers   int      `json:"peers"`
	Role    Role     `json:"role"`
	Results []Result `json:"results"`
}

// Result is the outcome of one event.
type Result struct {
	Event   Event    `json:"event"`
	Figures []Figure `json:"figures"`
	// Late is set if the crowd fell so far behind that the figures say little about the hub.
	Late bool `json:"late,omitempty"`
	// Megabytes is the hub's memory after each round of churn.
	Megabytes  []float64 `json:"megabytes,omitempty"`
	Violations []string  `json:"violations,omitempty"`
}

// Figure is a measurement. Its name begins with its unit.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

func (r *Result) add(name string, value float64) { r.Figures = append(r.Figures, Figure{name, value}) }

func (r *Result) violate(format string, args ...any) {
	r.Violations = append(r.Violations, fmt.Sprintf(format, args...))
}

func (r *Result) String() string {
	var figures []string
	for _, f := range r.Figures {
		figures = append(figures, bench.Number(f.Value)+" "+f.Name)
	}
	lines := []string{fmt.Sprintf("%-8s %s", r.Event, strings.Join(figures, ", "))}
	if r.Late {
		lines[0] += "\n  The crowd itself ran late. Give it more processors, or fewer peers."
	}
	return strings.Join(append(lines, r.Violations...), "\n  BROKEN ")
}

// Violations counts the checks that failed.
func (r *Report) Violations() (n int) {
	for _, result := range r.Results {
		n += len(result.Violations)
	}
	return n
}
