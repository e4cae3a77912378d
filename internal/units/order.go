package units

import (
	"cmp"
	"strings"
)

// CompareNames orders names as people do: a run of digits counts as a number, so render-2 comes before render-10.
func CompareNames(a, b string) int {
	for x, y := a, b; x != "" || y != ""; {
		var first, second string
		first, x = nextPart(x)
		second, y = nextPart(y)
		if isDigits(first) && isDigits(second) {
			first, second = strings.TrimLeft(first, "0"), strings.TrimLeft(second, "0")
			if c := cmp.Compare(len(first), len(second)); c != 0 {
				return c
			}
		}
		if c := strings.Compare(first, second); c != 0 {
			return c
		}
	}
	return strings.Compare(a, b)
}

// nextPart splits off a run of digits, or else one byte.
func nextPart(s string) (part, rest string) {
	n := min(len(s), 1)
	for isDigits(s) && isDigits(s[n:]) {
		n++
	}
	return s[:n], s[n:]
}

func isDigits(part string) bool { return part != "" && '0' <= part[0] && part[0] <= '9' }
