package bench

import (
	"fmt"
	"slices"
)

// Report is the outcome of a run.
type Report struct {
	CPUs     int          `json:"cpus"`
	Subjects []Subject    `json:"subjects"`
	Seeds    []uint64     `json:"seeds"`
	Cases    []CaseReport `json:"cases"`
}

// CaseReport has a row for each subject.
type CaseReport struct {
	Name  string `json:"name"`
	About string `json:"about"`
	// Departures lists the settings that are not the defaults.
	Departures []string `json:"departures,omitempty"`
	// Networks describes what each seed drew, if the case draws anything.
	Networks map[uint64]string `json:"networks,omitempty"`
	Rows     []Row             `json:"rows"`
}

// Row is one subject's results in one case.
type Row struct {
	Subject string   `json:"subject"`
	Metrics []Metric `json:"metrics"`
	// Failures lists the trials whose traffic did not arrive exactly.
	Failures []string `json:"failures,omitempty"`
}

// Metric is one figure over the seeds.
type Metric struct {
	Name   string    `json:"name"`
	Median float64   `json:"median"`
	P5     float64   `json:"p5"` // by nearest rank
	Min    float64   `json:"min"`
	Max    float64   `json:"max"`
	Values []float64 `json:"values"`
	Seeds  []uint64  `json:"seeds"` // of the values
}

func (r *Row) add(t *trial) {
	if t.failure != nil {
		r.Failures = append(r.Failures, fmt.Sprintf("seed %d: %v", t.seed, t.failure))
	}
	for _, f := range t.figures {
		r.metric(f.name).add(t.seed, f.value)
	}
}

func (r *Row) find(metric string) int {
	return slices.IndexFunc(r.Metrics, func(m Metric) bool { return m.Name == metric })
}

func (r *Row) metric(name string) *Metric {
	return findOrAdd(&r.Metrics, Metric{Name: name}, func(m Metric) string { return m.Name })
}

// findOrAdd returns the item of a list that has blank's key, which is blank if there was none.
func findOrAdd[T any](list *[]T, blank T, key func(T) string) *T {
	i := slices.IndexFunc(*list, func(item T) bool { return key(item) == key(blank) })
	if i < 0 {
		i, *list = len(*list), append(*list, blank)
	}
	return &(*list)[i]
}

func (m *Metric) add(seed uint64, value float64) {
	m.Values, m.Seeds = append(m.Values, value), append(m.Seeds, seed)
	sorted, n := slices.Sorted(slices.Values(m.Values)), len(m.Values)
	m.Min, m.P5, m.Median, m.Max = sorted[0], sorted[(n-1)/20], (sorted[(n-1)/2]+sorted[n/2])/2, sorted[n-1]
}

// compare gives each subject's goodput on a seed as a share of each yardstick's.
func (c *CaseReport) compare(subjects []Subject, seed uint64) {
	goodput := func(row int) float64 {
		if i := c.Rows[row].find(goodputFigure); i >= 0 {
			m := c.Rows[row].Metrics[i]
			if j := slices.Index(m.Seeds, seed); j >= 0 {
				return m.Values[j]
			}
		}
		return -1
	}
	for y, yardstick := range subjects {
		if yardstick.Laneway || goodput(y) <= 0 {
			continue
		}
		for i, s := range subjects {
			if goodput(i) >= 0 && i != y && (s.Laneway || yardstick.Ideal) {
				c.Rows[i].metric("% of "+yardstick.Name).add(seed, 100*goodput(i)/goodput(y))
			}
		}
	}
}

// Merge adds another run's trials to r. It refuses a trial that r has already.
func (r *Report) Merge(other *Report) error {
	r.CPUs = max(r.CPUs, other.CPUs)
	r.Seeds = slices.Compact(slices.Sorted(slices.Values(append(r.Seeds, other.Seeds...))))
	for _, s := range other.Subjects {
		findOrAdd(&r.Subjects, s, func(s Subject) string { return s.Name })
	}
	for _, theirs := range other.Cases {
		blank := CaseReport{Name: theirs.Name, About: theirs.About, Departures: theirs.Departures, Networks: map[uint64]string{}}
		ours := findOrAdd(&r.Cases, blank, func(c CaseReport) string { return fmt.Sprint(c.Name, c.Departures) })
		for seed, about := range theirs.Networks {
			ours.Networks[seed] = about
		}
		for _, row := range theirs.Rows {
			if err := findOrAdd(&ours.Rows, Row{Subject: row.Subject}, func(r Row) string { return r.Subject }).merge(row); err != nil {
				return fmt.Errorf("%s, %s: %w", theirs.Name, row.Subject, err)
			}
		}
	}
	return nil
}

func (r *Row) merge(other Row) error {
	r.Failures = append(r.Failures, other.Failures...)
	for _, theirs := range other.Metrics {
		if len(theirs.Seeds) != len(theirs.Values) {
			return fmt.Errorf("%q does not give a seed for each value", theirs.Name)
		}
		ours := r.metric(theirs.Name)
		for i, seed := range theirs.Seeds {
			if slices.Contains(ours.Seeds, seed) {
				return fmt.Errorf("seed %d comes twice", seed)
			}
			ours.add(seed, theirs.Values[i])
		}
	}
	return nil
}

// Failures counts the trials whose traffic did not arrive exactly.
func (r *Report) Failures() (n int) {
	for _, c := range r.Cases {
		for _, row := range c.Rows {
			n += len(row.Failures)
		}
	}
	return n
}
