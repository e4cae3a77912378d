package wire_test

import (
	"bytes"
	"testing"

	"laneway/internal/wire"
)

func FuzzParseRepeat(f *testing.F) {
	f.Add((&wire.Repeat{Counter: 7, Length: 5, Offset: 2, Part: []byte("abc")}).Append(nil))
	f.Add((&wire.Repeat{Counter: 7, Length: 4, Offset: 0xffff, Part: []byte("abc")}).Append(nil))
	f.Add([]byte{0, 1, 0})
	f.Fuzz(func(t *testing.T, b []byte) {
		r, err := wire.ParseRepeat(b)
		if err == nil && (!bytes.Equal(r.Append(nil), b) || int(r.Offset)+len(r.Part) > int(r.Length)) {
			t.Errorf("%x was read as %+v", b, r)
		}
	})
}
