package traffic

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// period is the length of the pattern. It fits a core's cache, and it is
	// prime, so no run of lost or repeated segments shorter than period
	// segments can bring a stream back into step.
	period = 130003
	// maxChunk is the most that one system call sends.
	maxChunk = 512 << 10
)

// pattern holds random bytes of the given period, repeated so that a whole
// chunk follows every phase. A seed chooses a stream's phase.
var pattern = sync.OnceValue(func() []byte {
	one := make([]byte, period)
	_, _ = rand.NewChaCha8([32]byte{}).Read(one) // never fails
	return bytes.Repeat(one, maxChunk/period+2)
})

// patternFile holds the pattern for sendfile, for the life of the process.
var patternFile = sync.OnceValues(func() (*os.File, error) {
	fd, err := unix.MemfdCreate("traffic-pattern", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the pattern file: %w", err)
	}
	f := os.NewFile(uintptr(fd), "traffic-pattern")
	_, err = f.Write(pattern())
	return f, err
})

// phase is where in the pattern byte pos of the seed's stream lies. Seeds that
// differ by less than the period never share a phase.
func phase(seed uint64, pos int64) int {
	return int((seed%period*40507 + uint64(pos)) % period)
}

// Expected returns the first n bytes of the stream that a seed names.
func Expected(seed uint64, n int) []byte {
	out := make([]byte, n)
	for done := 0; done < n; {
		done += copy(out[done:], pattern()[phase(seed, int64(done)):])
	}
	return out
}

// firstWrong returns the index of the first byte of b that differs from the
// seed's stream at pos, or -1.
func firstWrong(seed uint64, pos int64, b []byte) int {
	for done := 0; done < len(b); {
		want := pattern()[phase(seed, pos+int64(done)):period]
		got := b[done:min(len(b), done+len(want))]
		if !bytes.Equal(got, want[:len(got)]) {
			for i := range got {
				if got[i] != want[i] {
					return done + i
				}
			}
		}
		done += len(got)
	}
	return -1
}
