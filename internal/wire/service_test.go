package wire

import (
	"bytes"
	"net/netip"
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
