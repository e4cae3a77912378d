package wire

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
)

func FuzzParseNameReply(f *testing.F) {
	f.Add(NameReply{netip.MustParseAddr("10.42.0.1"), "files"}.Append(nil))
	f.Add(NameReply{Name: "stranger"}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := ParseNameReply(b); err == nil && !bytes.Equal(r.Append(nil), b) {
			t.Errorf("%x is read as %v", b, r)
		}
	})
}

func FuzzParseNetworks(f *testing.F) {
	both := Networks{netip.MustParsePrefix("192.168.7.0/24"), netip.MustParsePrefix("fd07::/64")}
	if got := ParseNetworks(both.Append(nil)); !slices.Equal(got, both) {
		f.Errorf("%v is read as %v", both, got)
	}
	f.Add(both.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if n := ParseNetworks(b); !slices.Equal(ParseNetworks(n.Append(nil)), n) {
			t.Errorf("%x is read as %v, which does not survive a round trip", b, n)
		}
	})
}
