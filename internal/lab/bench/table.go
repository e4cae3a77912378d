package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// WriteTable prints each case's medians, with the range over the seeds.
func (r *Report) WriteTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	for _, c := range r.Cases {
		var columns []string
		for _, row := range c.Rows {
			for _, m := range row.Metrics {
				if !slices.Contains(columns, m.Name) {
					columns = append(columns, m.Name)
				}
			}
		}
		fmt.Fprintf(table, "\n%s: %s\n", c.Name, c.About)
		if len(c.Departures) > 0 {
			fmt.Fprintf(table, "  not the defaults: %s\n", strings.Join(c.Departures, "; "))
		}
		fmt.Fprintf(table, "\t%s\n", strings.Join(columns, "\t"))
		for _, row := range c.Rows {
			cells := []string{"  " + row.Subject}
			for _, name := range columns {
				cells = append(cells, row.cell(name))
			}
			fmt.Fprintln(table, strings.Join(cells, "\t"))
		}
		for _, row := range c.Rows {
			for _, m := range row.Metrics {
				if len(c.Networks) > 0 && m.Name != "% of capacity" && strings.HasPrefix(m.Name, "% of") && len(m.Values) > 0 {
					worst := m.Seeds[slices.Index(m.Values, m.Min)]
					fmt.Fprintf(table, "  worst of %s, %s%s, seed %d: %s\n", row.Subject, Number(m.Min), m.Name, worst, c.Networks[worst])
				}
			}
			for _, failure := range row.Failures {
				fmt.Fprintf(table, "  FAILED %s, %s\n", row.Subject, failure)
			}
		}
	}
	return table.Flush()
}

func (r *Row) cell(metric string) string {
	i := r.find(metric)
	if i < 0 {
		return "-"
	}
	m := r.Metrics[i]
	if m.Min == m.Max {
		return Number(m.Median)
	}
	if len(m.Values) >= 20 && strings.HasPrefix(m.Name, "% of") {
		return fmt.Sprintf("%s (%s–%s, p5 %s)", Number(m.Median), Number(m.Min), Number(m.Max), Number(m.P5))
	}
	return fmt.Sprintf("%s (%s–%s)", Number(m.Median), Number(m.Min), Number(m.Max))
}

// Number keeps three digits or so, and never uses an exponent.
func Number(v float64) string {
	decimals := 2
	if v > 0 && v < 0.1 {
		decimals = 3
	} else if v >= 100 || v == math.Trunc(v) {
		decimals = 0
	} else if v >= 10 {
		decimals = 1
	}
	return strconv.FormatFloat(v, 'f', decimals, 64)
}
