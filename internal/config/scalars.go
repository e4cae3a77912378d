package config

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/netip"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// word is a scalar without the spaces around it. For a list or a map it is empty, which no parser accepts.
func (v value) word() string { return strings.TrimSpace(v.text) }

func text(v value) (string, error) {
	if v.kind != yaml.ScalarNode || v.isNull() {
		return "", v.expected("text")
	}
	return v.text, nil
}

func boolean(v value) (bool, error) {
	if b, ok := v.asBoolean(); ok {
		return b, nil
	}
	return false, v.expected("true or false")
}

func (v value) asBoolean() (b, ok bool) {
	switch strings.ToLower(v.word()) {
	case "true", "t", "yes", "y", "on", "1":
		return true, true
	case "false", "f", "no", "n", "off", "0":
		return false, true
	}
	return false, false
}

// whole reads an integer. Unquoted, it has YAML's forms, such as 0x10, 1_000 and 1e3.
func (v value) whole() (int64, bool) {
	decimal, err := strconv.ParseInt(v.word(), 10, 64)
	if v.tag != "!!int" && v.tag != "!!float" {
		return decimal, err == nil
	}
	var f float64
	if (&yaml.Node{Kind: yaml.ScalarNode, Value: v.text}).Decode(&f) != nil || f != math.Trunc(f) || math.Abs(f) > 1<<53 {
		return 0, false
	}
	if err == nil && decimal != int64(f) {
		v.warnf("the leading 0 makes this octal, so it means %d", int64(f))
	}
	return int64(f), true
}

func integer[T int | uint16 | uint32](low, high T) parser[T] {
	return func(v value) (T, error) {
		i, ok := v.whole()
		if !ok || i < int64(low) || i > int64(high) {
			return 0, v.expected(fmt.Sprintf("a whole number from %d to %d", low, high))
		}
		return T(i), nil
	}
}

var (
	port     = integer[uint16](0, math.MaxUint16)
	natural  = integer(0, math.MaxInt32)
	positive = integer(1, math.MaxInt32)
)

// MaxDuration is what any longer duration is read as. It outlasts a daemon, and sums and small multiples of it fit the clock.
const MaxDuration = 20 * 365 * 24 * time.Hour

// duration refuses a number with no unit, since "100" may mean milliseconds or seconds.
func duration(least time.Duration) parser[time.Duration] {
	return func(v value) (time.Duration, error) {
		d, err := time.ParseDuration(strings.ReplaceAll(v.word(), " ", ""))
		switch {
		case err != nil:
			return 0, v.expected("a duration with a unit, such as 250ms, 10s or 1h30m")
		case d < least:
			return 0, v.expected("at least " + least.String())
		}
		return min(d, MaxDuration), nil
	}
}

// seconds reads a count of seconds, or a duration such as 60s.
func seconds(least time.Duration) parser[time.Duration] {
	return func(v value) (time.Duration, error) {
		if i, ok := v.whole(); ok && i >= int64(least/time.Second) && i <= math.MaxInt32 {
			return min(time.Duration(i)*time.Second, MaxDuration), nil
		}
		d, err := duration(max(least, time.Second))(v)
		if err != nil {
			return 0, v.expected(fmt.Sprintf("a number of seconds, at least %d", least/time.Second))
		}
		v.warnf("read as %v, but Nebula ignores it: write a plain number of seconds", d)
		return d, nil
	}
}

// choice reads one of a set of words, in any case.
func choice[T any](words map[string]T) parser[T] {
	return func(v value) (T, error) {
		t, ok := words[strings.ToLower(v.word())]
		if !ok {
			return t, v.expected("one of " + strings.Join(slices.Sorted(maps.Keys(words)), ", "))
		}
		return t, nil
	}
}

func oneOf[T ~string](words ...T) parser[T] {
	m := map[string]T{}
	for _, w := range words {
		m[string(w)] = w
	}
	return choice(m)
}

var logLevel = choice(map[string]slog.Level{
	"trace": LevelTrace, "debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "warning": slog.LevelWarn,
	"error": slog.LevelError, "fatal": slog.LevelError, "panic": slog.LevelError,
})

func recvErrorPolicy(v value) (RecvErrorPolicy, error) {
	if on, err := boolean(v); err == nil && on {
		return RecvErrorAlways, nil
	} else if err == nil {
		return RecvErrorNever, nil
	}
	return choice(map[string]RecvErrorPolicy{"always": RecvErrorAlways, "never": RecvErrorNever, "private": RecvErrorPrivate})(v)
}

func addr(v value) (netip.Addr, error) {
	a, err := netip.ParseAddr(v.word())
	if err != nil || a.Zone() != "" {
		return netip.Addr{}, v.expected("an IP address, with no port or prefix length")
	}
	return a.Unmap(), nil
}

// prefix reads a CIDR, with its host bits cleared and an IPv4-mapped one made IPv4.
func prefix(v value) (netip.Prefix, error) {
	p, err := netip.ParsePrefix(v.word())
	if err != nil {
		return p, v.expected("a network such as 10.0.0.0/24")
	}
	if p.Addr().Is4In6() && p.Bits() >= 96 {
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-96)
	}
	return p.Masked(), nil
}

func hostPort(v value) (HostPort, error) {
	host, portText, err := net.SplitHostPort(v.word())
	p, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || host == "" {
		return HostPort{}, v.expected(`an address and port, such as "192.0.2.1:4242" or "[2001:db8::1]:4242"`)
	}
	return HostPort{Host: host, Port: uint16(p)}, nil
}

func bindHost(v value) (string, error) {
	host := strings.TrimSuffix(strings.TrimPrefix(v.word(), "["), "]")
	if _, err := netip.ParseAddr(host); err != nil && !hostName.MatchString(host) {
		return "", v.expected(`an IP address or a name, with no port, such as 0.0.0.0 or "::"`)
	}
	return host, nil
}

var (
	hostName       = regexp.MustCompile(`^[\w.-]+$`)
	hexFingerprint = regexp.MustCompile(`^([0-9a-f]{64}){1,2}$`) // a post-quantum certificate's is twice as long
)

// fingerprint also takes the forms that other tools print: upper case, and groups parted by colons or spaces.
func fingerprint(v value) (string, error) {
	groups := strings.FieldsFunc(strings.ToLower(v.text), func(r rune) bool { return r == ':' || unicode.IsSpace(r) || r == '\ufeff' })
	f := strings.TrimPrefix(strings.Join(groups, ""), "sha256")
	another := func(group string) bool { return group != f && hexFingerprint.MatchString(group) } // as when an entry lacks its dash
	if !hexFingerprint.MatchString(f) || slices.ContainsFunc(groups, another) {
		what := "a certificate's fingerprint, which is 64 hex digits"
		if longHex.MatchString(f) {
			what += ", not " + strconv.Itoa(len(f))
		}
		return "", v.expected(what)
	}
	if f != v.text {
		v.warnf("matched here, but not by every Nebula: write it in lower case, with no spaces or colons")
	}
	return f, nil
}

func peerPattern(v value) (string, error) {
	return pattern(v, `a peer's name or address, a pattern such as "files-*", or a network`)
}

func linkPattern(v value) (string, error) {
	const want = `an interface's name, or a pattern such as "wwan*"`
	if _, err := netip.ParseAddr(v.word()); err == nil || strings.ContainsAny(v.word(), "/, ") {
		return "", v.expected(want)
	}
	return pattern(v, want)
}

func pattern(v value, want string) (string, error) {
	if _, err := path.Match(v.word(), ""); err != nil || v.word() == "" || v.isNull() {
		return "", v.expected(want)
	}
	return v.word(), nil
}

func privateKey(v value) (string, error) {
	if strings.HasPrefix(v.word(), "pkcs11:") {
		return "", v.errorf("PKCS#11 keys are not supported: give this host a key file, or keep it on Nebula")
	}
	return text(v)
}
