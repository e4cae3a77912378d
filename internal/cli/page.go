package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"

	"laneway/internal/logging"
)

// style is an SGR parameter.
type style string

const (
	plain style = ""
	bold  style = "1"
	dim   style = "2"
	bad   style = "31"
	good  style = "32"
	iffy  style = "33"
)

// span is text in one style.
type span struct {
	text  string
	style style
}

// text is the only way to make a span, so that nothing a peer chose reaches a terminal unescaped.
func text(s style, words string) span { return span{logging.Escape(words), s} }

func textf(s style, format string, args ...any) span { return text(s, fmt.Sprintf(format, args...)) }

func (s span) width() int { return utf8.RuneCountInString(s.text) }

func spaces(n int) span { return span{text: strings.Repeat(" ", max(n, 0))} }

// page collects the lines of a screen.
type page struct {
	colour bool
	width  int // for wrapping prose; 0 when the output is not a terminal
	height int
	clip   bool // cut lines off at the width
	lines  []string
}

func newPage(w io.Writer) *page {
	p := new(page)
	if f, ok := w.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		p.colour = os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
		p.width, p.height, _ = term.GetSize(int(f.Fd())) // zero means unknown
	}
	return p
}

func (p *page) line(spans ...span) {
	var b strings.Builder
	room := p.width
	for _, s := range spans {
		if p.clip {
			s.text = string([]rune(s.text)[:min(s.width(), room)])
			room -= s.width()
		}
		if p.colour && s.style != plain && s.text != "" {
			fmt.Fprintf(&b, "\x1b[%sm%s\x1b[m", s.style, s.text)
		} else {
			b.WriteString(s.text)
		}
	}
	p.lines = append(p.lines, strings.TrimRight(b.String(), " "))
}

// prose writes a label, then text that wraps beneath itself.
func (p *page) prose(label, body span) {
	room := p.width - label.width()
	line := span{style: body.style}
	for word := range strings.SplitSeq(body.text, " ") {
		if room > 0 && line.text != "" && line.width()+utf8.RuneCountInString(word) > room {
			p.line(label, line)
			label, line.text = spaces(label.width()), ""
		}
		line.text += word + " "
	}
	line.text = strings.TrimSuffix(line.text, " ")
	p.line(label, line)
}

// table lines up rows under a heading. A title that starts with ">" aligns its column to the right.
func (p *page) table(titles []string, rows [][]span) {
	heading := make([]span, len(titles))
	for i, title := range titles {
		heading[i] = text(dim, strings.TrimPrefix(title, ">"))
	}
	rows = append([][]span{heading}, rows...)
	widths := make([]int, len(titles))
	for _, row := range rows {
		for i, cell := range row {
			widths[i] = max(widths[i], cell.width())
		}
	}
	for _, row := range rows {
		var line []span
		for i, cell := range row {
			gap := widths[i] - cell.width()
			if strings.HasPrefix(titles[i], ">") {
				line = append(line, spaces(gap), cell, spaces(2))
			} else {
				line = append(line, cell, spaces(gap+2))
			}
		}
		p.line(line...)
	}
}

func (p *page) String() string { return strings.Join(p.lines, "\n") + "\n" }
