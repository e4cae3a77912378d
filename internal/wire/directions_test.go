package wire

import (
	"bytes"
	"testing"
)

func FuzzDirections(f *testing.F) {
	f.Add(DirectionsQuery([]byte("{}")))
	f.Add(DirectionsAnswer(bytes.Repeat([]byte("x"), MaxDirections)))
	f.Add(DirectionsQuery([]byte("{}"))[:100])
	f.Fuzz(func(t *testing.T, b []byte) {
		asked, answered := ParseDirectionsQuery(b), ParseDirectionsAnswer(b)
		if asked != nil && (answered != nil || !bytes.Equal(DirectionsQuery(asked), b)) {
			t.Errorf("%x passes for a query", b)
		}
		if answered != nil && !bytes.Equal(DirectionsAnswer(answered), b) {
			t.Errorf("%x passes for an answer", b)
		}
	})
}
