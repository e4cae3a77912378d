package lab

import (
	"bytes"
	"testing"
)

func FuzzParseFrame(f *testing.F) {
	f.Add(append(make([]byte, 24), "\x45\x00\x00\x1d\x00\x00\x00\x00\x40\x11\x00\x00\x0a\x00\x00\x01\x0a\x00\x00\x02\x10\x92\x10\x92\x00\x09\x00\x00x"...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if d, _ := parseFrame(frame); !bytes.HasSuffix(frame, d.Payload) || d.Src.IsValid() != d.Dst.IsValid() {
			t.Fatalf("parsed %x as %+v", frame, d)
		}
	})
}
