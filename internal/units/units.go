// Package units writes quantities as people read them.
package units

import (
	"fmt"
	"time"
)

// Rate writes bits a second, such as "2.31 Gbit/s".
func Rate(bits float64) string { return scaled(bits, "bit/s") }

// Bytes writes a size in powers of 1000, such as "14.2 MB".
func Bytes(n uint64) string { return scaled(float64(n), "B") }

// Millis writes a delay given in milliseconds, such as "0.21 ms".
func Millis(ms float64) string { return digits(ms) + " ms" }

// Count writes a number with its noun, such as "1 peer" or "2 peers".
func Count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// Span writes a length of time in the one unit that suits it, rounded down.
func Span(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d < 2*time.Minute:
		return fmt.Sprintf("%d s", d/time.Second)
	case d < 2*time.Hour:
		return fmt.Sprintf("%d min", d/time.Minute)
	case d < 2*day:
		return fmt.Sprintf("%d hours", d/time.Hour)
	}
	return fmt.Sprintf("%d days", d/day)
}

// Seconds is Span for a number of seconds.
func Seconds(s float64) string { return Span(time.Duration(s * float64(time.Second))) }

func scaled(v float64, unit string) string {
	if v < 999.5 {
		return fmt.Sprintf("%.0f %s", v, unit)
	}
	const prefixes = "kMGTPE"
	i := 0
	for v /= 1000; v >= 999.5 && i < len(prefixes)-1; v /= 1000 {
		i++
	}
	return fmt.Sprintf("%s %c%s", digits(v), prefixes[i], unit)
}

// digits keeps three significant figures, and at most two decimals.
func digits(v float64) string {
	switch {
	case v < 9.995:
		return fmt.Sprintf("%.2f", v)
	case v < 99.95:
		return fmt.Sprintf("%.1f", v)
	}
	return fmt.Sprintf("%.0f", v)
}
