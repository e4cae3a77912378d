// Package page writes a report as one HTML file. It has no script, and refers to nothing outside itself.
package page

import (
	_ "embed"
	"html/template"
	"io"
	"strings"
	"sync"
	"unicode"

	"laneway/internal/fleet/report"
)

const (
	// maxPlotted bounds the pairs that have plots, and maxListed the rows of any table.
	maxPlotted, maxListed = 12, 200
	timeRows              = 24
)

//go:embed page.html
var source string

// parsed is not a plain variable, or every daemon would parse it as it starts.
var parsed = sync.OnceValue(func() *template.Template { return template.Must(template.New("page").Parse(source)) })

type content struct {
	*report.Report
	Overview []plot
	Listed   []report.Pair
	Plotted  []pair
	Silent   []report.Silent
}

type pair struct {
	report.Pair
	Plots []plot
	Times [][]string
}

// Write escapes all text.
func Write(w io.Writer, r *report.Report) error {
	d := &drawing{Report: r}
	c := content{Report: r, Listed: r.Pairs[:min(len(r.Pairs), maxListed)], Silent: r.NotReporting[:min(len(r.NotReporting), maxListed)]}
	if len(r.Pairs) > 0 {
		c.Overview = append(d.busyHosts(), d.allPairs())
	}
	for _, p := range r.Notable(maxPlotted) {
		c.Plotted = append(c.Plotted, pair{p, d.pair(p), r.TimeTable(p, timeRows)})
	}
	if d.err != nil {
		return d.err
	}
	var html strings.Builder
	if err := parsed().Execute(&html, c); err != nil {
		return err
	}
	_, err := io.WriteString(w, strings.Map(visible, html.String()))
	return err
}

// visible keeps a name from hiding a character, or turning the rest of its line round.
func visible(r rune) rune {
	if r == '\n' || unicode.IsGraphic(r) {
		return r
	}
	return unicode.ReplacementChar
}
