package units

import (
	"testing"
	"time"
)

func TestRoundingNeverAddsADigit(t *testing.T) {
	for _, c := range [][2]string{
		{Rate(0), "0 bit/s"},
		{Rate(999.4), "999 bit/s"},
		{Rate(999.6), "1.00 kbit/s"},
		{Rate(9.999e6), "10.0 Mbit/s"},
		{Rate(999.9e6), "1.00 Gbit/s"},
		{Bytes(1<<64 - 1), "18.4 EB"},
		{Millis(0.214), "0.21 ms"},
		{Millis(99.97), "100 ms"},
		{Span(119 * time.Second), "119 s"},
		{Span(47 * time.Hour), "47 hours"},
		{Count(1, "lane"), "1 lane"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}

func TestNamesSortNaturally(t *testing.T) {
	names := []string{"", "9", "10", "a", "r", "r-2", "r-2a", "r-02b", "r-10", "r-99999999999999999999999", "r01", "r1", "ra"}
	for i, a := range names {
		for j, b := range names {
			if got := CompareNames(a, b); got < 0 != (i < j) || got > 0 != (i > j) {
				t.Errorf("CompareNames(%q, %q) = %d", a, b, got)
			}
		}
	}
}
