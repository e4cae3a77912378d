package night

import (
	"bytes"
	"fmt"
	"html"
	"io"
	"math"
)

// The chart's measures, in pixels. A panel is one burst wide.
const (
	panelWidth, panelHeight = 340, 130
	gapX, gapY              = 30, 22
	marginLeft, headHeight  = 80, 62
	rowHeight               = headHeight + 2*panelHeight + gapY + 44
	legendHeight            = 34
)

// colours can be told apart with the common kinds of colour blindness (Okabe and Ito, 2008).
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999"}

// chart is an SVG that is being written.
type chart struct{ bytes.Buffer }

// panel is a plot of shares from 0 to 1, against seconds from 0 to span.
type panel struct{ left, top, span float64 }

func (p panel) x(seconds float64) float64 { return p.left + panelWidth*seconds/p.span }
func (p panel) y(share float64) float64   { return p.top + panelHeight*(1-min(share, 1.05)) }

// WriteChart draws each trunk's use, and when its jobs were done, as an SVG with a row for each report.
// The reports must be of the same trunks and bursts. A burst has one scale in all rows.
func WriteChart(w io.Writer, reports []*Report) error {
	var c chart
	bursts := reports[0].Phases[1:]
	fmt.Fprintf(&c, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n",
		marginLeft+len(bursts)*(panelWidth+gapX), legendHeight+len(reports)*rowHeight)
	c.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	c.text(10, 22, "start", "Trunks")
	for i, s := range bursts[0].Trunks {
		x := float64(marginLeft + 58*i)
		c.line(i, []float64{x, 18, x + 18, 18})
		c.text(x+22, 22, "start", s.Trunk.String())
	}
	for column := range bursts {
		span := 0.0
		for _, r := range reports {
			span = max(span, 1.02*r.Phases[1+column].Last)
		}
		for row, r := range reports {
			top := float64(legendHeight + row*rowHeight + headHeight)
			use := panel{float64(marginLeft + column*(panelWidth+gapX)), top, span}
			done := panel{use.left, top + panelHeight + gapY, span}
			if column == 0 {
				fmt.Fprintf(&c, `<text x="10" y="%.0f" font-size="15" font-weight="bold">%s, seed %d: %.2f times the limit</text>`+"\n",
					top-38, html.EscapeString(r.Subject), r.Farm.Seed, r.Seconds/r.Limit)
				c.labelShares(use, "In use")
				c.labelShares(done, "Done")
			}
			c.burst(r.Phases[1+column], use, done)
		}
	}
	c.WriteString("</svg>\n")
	_, err := c.WriteTo(w)
	return err
}

func (c *chart) burst(p Phase, use, done panel) {
	c.text(use.left, use.top-14, "start", fmt.Sprintf("%s: %.1f s, %.2f times the limit (dashed)", p.Name, p.Last, p.Last/p.Limit))
	for _, on := range []panel{use, done} {
		fmt.Fprintf(c, `<rect x="%.0f" y="%.0f" width="%d" height="%d" fill="#f4f4f4"/>`+"\n", on.left, on.top, panelWidth, panelHeight)
		fmt.Fprintf(c, `<path d="M%.0f %.0fv%d" stroke="#444" stroke-dasharray="4 3"/>`+"\n", on.x(p.Limit), on.top, panelHeight)
	}
	step := math.Pow(10, math.Floor(math.Log10(done.span/2)))
	if done.span/step > 8 {
		step *= 2
	}
	for at := 0.0; at <= done.span; at += step {
		c.text(done.x(at), done.y(0)+15, "middle", fmt.Sprintf("%.3g s", at))
	}
	for i, s := range p.Trunks {
		var used, finished []float64
		// About 60 points, each the mean of its span, keep the line readable.
		for from, width := 0.0, use.span/60; from+width <= p.Last; from += width {
			used = append(used, use.x(from+width/2), use.y((s.carriedUntil(from+width)-s.carriedUntil(from))/width))
		}
		for n, at := range s.Done {
			finished = append(finished, done.x(at), done.y(float64(n)/float64(len(s.Done))), done.x(at), done.y(float64(n+1)/float64(len(s.Done))))
		}
		c.line(i, used)
		c.line(i, finished)
	}
}

func (c *chart) labelShares(p panel, title string) {
	c.text(p.left-6, p.y(1)+8, "end", "100%")
	c.text(p.left-6, p.y(0.5)+4, "end", title)
	c.text(p.left-6, p.y(0), "end", "0")
}

func (c *chart) text(x, y float64, anchor, text string) {
	fmt.Fprintf(c, `<text x="%.0f" y="%.0f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

// line joins pairs of x and y, in a trunk's colour.
func (c *chart) line(trunk int, points []float64) {
	fmt.Fprintf(c, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, colours[trunk%len(colours)])
	last := ""
	for i := 0; i < len(points); i += 2 {
		point := fmt.Sprintf("%.0f,%.0f ", points[i], points[i+1])
		if point != last {
			c.WriteString(point)
		}
		last = point
	}
	c.WriteString(`"/>` + "\n")
}
