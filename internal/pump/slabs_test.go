package pump

import (
	"bytes"
	"testing"
)

func TestBuffersFromSlabsDoNotOverlap(t *testing.T) {
	const size = 65545
	var s slabs
	buffers := make([][]byte, 2*slabSize/size)
	for i := range buffers {
		buffers[i] = s.cut(size)
		copy(buffers[i][:cap(buffers[i])], bytes.Repeat([]byte{byte(i)}, 2*size))
	}
	for i, b := range buffers {
		if bytes.Count(b, []byte{byte(i)}) != size {
			t.Fatalf("buffer %d has another's bytes, or too few", i)
		}
	}
}
