package config

import (
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// DSCP is the class that the underlay is told. Its zero value is best effort.
type DSCP struct {
	Fixed   uint8
	Inherit bool // from each inner flow
}

// RateCap limits what is sent to some underlay ranges, all together.
type RateCap struct {
	Ranges []netip.Prefix
	Rate   float64 // bits a second, in outer IP packets
}

// dscpNames are those of RFCs 2474, 2597, 3246, 5865 and 8622.
func dscpNames() map[string]uint8 {
	names := map[string]uint8{"be": 0, "le": 1, "va": 44, "ef": 46}
	for class := range uint8(8) {
		names[fmt.Sprintf("cs%d", class)] = class << 3
		for drop := uint8(1); drop <= 3 && class >= 1 && class <= 4; drop++ {
			names[fmt.Sprintf("af%d%d", class, drop)] = class<<3 | drop<<1
		}
	}
	return names
}

func dscp(v value) (DSCP, error) {
	word := strings.ToLower(v.word())
	if code, ok := dscpNames()[word]; ok || word == "inherit" {
		return DSCP{Fixed: code, Inherit: !ok}, nil
	}
	code, err := integer(0, 63)(v)
	if err != nil {
		return DSCP{}, v.expected("inherit, a name such as ef, af41 or cs1, or a number from 0 to 63, which is a quarter of the TOS byte")
	}
	return DSCP{Fixed: uint8(code)}, nil
}

// bitRate wants bits spelt out or a small b, because "MB/s" is bytes.
var bitRate = regexp.MustCompile(`^(\d+(?:\.\d+)?) *([kKmMgG]) *(?:(?i:bits?)(?:/s)?|bps|b/s)$`)

func rate(v value) (float64, error) {
	if m := bitRate.FindStringSubmatch(v.word()); m != nil {
		n, _ := strconv.ParseFloat(m[1], 64) // too many digits give infinity
		if n *= map[string]float64{"k": 1e3, "m": 1e6, "g": 1e9}[strings.ToLower(m[2])]; n >= 1e5 && n <= 1e11 {
			return n, nil
		}
	}
	return 0, v.expected("a rate in bits, from 100 kbit/s to 100 Gbit/s, such as 200 Mbit/s")
}

func rateCaps(v value) ([]RateCap, error) {
	seen := map[netip.Prefix]bool{}
	once := func(v value) (netip.Prefix, error) {
		p, err := prefix(v)
		if err == nil && seen[p] {
			return p, v.errorf("%v has a cap already", p)
		}
		seen[p] = true
		return p, err
	}
	return oneOrMore(func(v value) (c RateCap, err error) {
		o, err := narrowingObject(v, "cap", "range", "rate")
		if err != nil {
			return c, err
		}
		required(o, "range", &c.Ranges, oneOrMore(once))
		required(o, "rate", &c.Rate, rate)
		return c, o.err()
	})(v)
}
