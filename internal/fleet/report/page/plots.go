package page

import (
	"cmp"
	"fmt"
	"html/template"
	"math"
	"slices"

	"github.com/go-analyze/charts"

	"laneway/internal/fleet/report"
	"laneway/internal/fleet/summary"
	"laneway/internal/units"
)

const width, height = 480, 190

// palette is Okabe and Ito's, which the colour-blind can tell apart. The last stands for all the rest.
var palette = []string{"#0072b2", "#e69f00", "#009e73", "#d55e00", "#56b4e9", "#cc79a7", "#c9bd1e", "#999999"}

// plot is a chart by time. Its SVG has only times and numbers, and every name is in Title or Series, which the template escapes.
type plot struct {
	Title  string
	SVG    template.HTML
	Series []series
}

type series struct {
	Name, Colour string
	values       []float64
}

// drawing keeps the first error.
type drawing struct {
	*report.Report
	err error
}

// busyHosts draws them all, and then only the last few, whom the first plot is too coarse to show.
func (d *drawing) busyHosts() []plot {
	const few = 20
	all, last := series{Colour: palette[0]}, series{Colour: palette[0]}
	for _, n := range d.BusyHosts {
		all.values, last.values = append(all.values, float64(n)), append(last.values, float64(min(n, few)))
	}
	plots := []plot{d.draw("Hosts with a transfer", 4, whole, all)}
	if slices.Max(d.BusyHosts) > 2*few {
		plots = append(plots, d.draw(fmt.Sprint("The same, up to ", few), few, whole, last))
	}
	return plots
}

func (d *drawing) allPairs() plot {
	var all []series
	for i, p := range d.Pairs {
		rates := by(p, d.Rate)
		switch {
		case i < len(palette)-1:
			all = append(all, series{p.Name(), palette[i], rates})
		case i == len(palette)-1:
			all = append(all, series{"all others", palette[i], rates})
		default:
			for step, rate := range rates {
				all[len(all)-1].values[step] += rate
			}
		}
	}
	return d.draw("Traffic", 1e3, units.Rate, all...)
}

func (d *drawing) pair(p report.Pair) []plot {
	one := func(colour int, value func(report.Traffic) float64) series {
		return series{Colour: palette[colour], values: by(p, value)}
	}
	plots := []plot{
		d.draw("Traffic, and what limited it", 1e3, units.Rate, d.limits(p)...),
		d.draw("Queue", 1, units.Millis, one(0, func(t report.Traffic) float64 { return t.QueueMillis })),
		d.draw("Loss", 0.01, report.Percent, one(3, func(t report.Traffic) float64 { return t.Loss })),
	}
	if p.Slow != nil {
		plots = append(plots, d.draw("Port pairs on slow paths", 0.01, report.Percent, one(3, func(t report.Traffic) float64 { return t.SlowPaths })))
	}
	if p.Dead != nil {
		plots = append(plots, d.draw("Moves off dead paths", 4, whole, one(3, func(t report.Traffic) float64 { return t.DeadPaths })))
	}
	return plots
}

// limits divides a pair's rate by the shares of its limits. Each has one colour in all plots.
func (d *drawing) limits(p report.Pair) (all []series) {
	const least = 0.02
	weights := report.Traffic{Limits: map[summary.Limit]float64{}}
	for _, other := range d.Pairs {
		for limit, share := range other.Limits {
			weights.Limits[limit] += share * float64(other.Bytes)
		}
	}
	rest := series{"light traffic, and other limits", palette[len(palette)-1], by(p, d.Rate)}
	for i, limit := range weights.RankedLimits() {
		if i < len(palette)-1 && p.Limits[limit] >= least {
			all = append(all, series{limit.Phrase(), palette[i], by(p, func(t report.Traffic) float64 { return d.Rate(t) * t.Limits[limit] })})
			for step, rate := range all[len(all)-1].values {
				rest.values[step] = max(rest.values[step]-rate, 0)
			}
		}
	}
	return append(all, rest)
}

func by(p report.Pair, value func(report.Traffic) float64) (values []float64) {
	for _, t := range p.Steps {
		values = append(values, value(t))
	}
	return values
}

func whole(n float64) string { return fmt.Sprintf("%.0f", n) }

// draw stacks some series, on a scale that reaches least or more.
func (d *drawing) draw(title string, least float64, format func(float64) string, all ...series) plot {
	var data [][]float64
	var colours []charts.Color
	sums := make([]float64, len(d.BusyHosts))
	for _, s := range all {
		data, colours = append(data, s.values), append(colours, charts.ParseColor(s.Colour))
		for step, value := range s.values {
			sums[step] += value
		}
	}
	font := charts.FontStyle{FontSize: 9}
	o := charts.NewLineChartOptionWithData(data)
	o.Theme, o.Padding = charts.GetTheme(charts.ThemeLight).WithSeriesColors(colours), charts.NewBox(2, 10, 24, 2)
	o.StackSeries, o.FillOpacity, o.LineStrokeWidth, o.Symbol = new(true), 190, 0.5, charts.Symbol{Shape: charts.SymbolNone}
	o.Legend.Show = new(false)
	o.XAxis = charts.XAxisOption{LabelCount: min(4, len(sums)), BoundaryGap: new(false), LabelFontStyle: font}
	for step := range sums {
		o.XAxis.Labels = append(o.XAxis.Labels, d.Clock(d.At(step)))
	}
	o.YAxis = []charts.YAxisOption{{Min: new(0.0), Max: new(top(max(slices.Max(sums), least))), LabelCount: 5, ValueFormatter: format, LabelFontStyle: font}}
	painter := charts.NewPainter(charts.PainterOptions{OutputFormat: charts.ChartOutputSVG, Width: width, Height: height})
	drawn := painter.LineChart(o)
	svg, err := painter.Bytes()
	d.err = cmp.Or(d.err, drawn, err)
	return plot{title, template.HTML(svg), all}
}

// top returns the least scale that reaches a value, and has round quarters.
func top(value float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(value)))
	tops := []float64{1, 1.2, 1.6, 2, 3.2, 4, 6, 8, 10}
	return unit * tops[slices.IndexFunc(tops, func(t float64) bool { return t*unit >= value*0.9999 })]
}
