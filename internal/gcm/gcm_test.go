package gcm

import (
	"bytes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// With the tag ipsecmb, this holds the library to Go's bytes, at every length up to a jumbo frame.
func TestAgreesWithTheStandardLibrary(t *testing.T) {
	for _, newCipher := range append(slices.Clone(libraries), New) {
		checkLengths(t, newCipher)
	}
}

func checkLengths(t *testing.T, newCipher func(*[32]byte) cipher.AEAD) {
	random := rand.NewChaCha8([32]byte{1})
	draw := func(n int) []byte {
		b := make([]byte, n)
		_, _ = random.Read(b)
		return b
	}
	for n := range 9100 {
		key, nonce, plain, ad := (*[32]byte)(draw(32)), draw(12), draw(n), draw([]int{16, 0, n}[n%3])
		ours := newCipher(key)
		checkBatch(t, ours, key, draw(HeaderLen+n%2*8), plain)
		checkBatch(t, ours, key, draw(HeaderLen+n), nil) // as a relay frame is
		sealed := ours.Seal(nil, nonce, plain, ad)
		if !bytes.Equal(sealed, New(key).Seal(nil, nonce, plain, ad)) {
			t.Fatalf("%d bytes are sealed differently", n)
		}
		forged := bytes.Clone(sealed)
		forged[random.Uint64()%uint64(len(forged))] ^= 1 << (n % 8)
		for _, bad := range [][]byte{forged, sealed[:len(sealed)-1]} {
			if _, err := ours.Open(nil, nonce, bad, ad); err == nil {
				t.Fatalf("a forgery of %d bytes was opened", n)
			}
		}
		if got, err := ours.Open(sealed[:0], nonce, sealed, ad); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("%d bytes were not opened in place: %v", n, err)
		}
	}
}

func checkBatch(t *testing.T, ours cipher.AEAD, key *[32]byte, header, plain []byte) {
	batcher := BatcherOf(ours)
	if len(libraries) == 0 {
		return
	}
	want := New(key).Seal(bytes.Clone(header), append(make([]byte, 4), header[8:HeaderLen]...), plain, header)
	got := append(bytes.Clone(header), make([]byte, len(plain)+tagLen)...)
	batcher.SealAll([]Op{SealOp(got[:len(header)], plain)})
	forged, body := bytes.Clone(got), bytes.Repeat([]byte{0}, len(plain))
	forged[len(plain)*7%len(forged)] ^= 1
	ops := []Op{OpenOp(forged, body), OpenOp(got, body)}
	if batcher.OpenAll(ops); !bytes.Equal(got, want) || ops[0].Authentic() || !ops[1].Authentic() || !bytes.Equal(body, plain) || bytes.Equal(forged, got) {
		t.Fatalf("a batch goes wrong at %d bytes", len(plain))
	}
}

func BenchmarkSeal(b *testing.B) {
	all := map[string]cipher.AEAD{"standard": New(new([32]byte))}
	for i, newCipher := range libraries {
		all[fmt.Sprint("library", i)] = newCipher(new([32]byte))
	}
	for name, aead := range all {
		for _, size := range []int{0, 64, 256, 1440, 8 * 1440, 44 * 1440} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				in, out := make([]byte, size+16), make([]byte, 0, size+16)
				b.SetBytes(int64(size))
				for b.Loop() {
					aead.Seal(out, in[:12], in[:size], in[:16])
				}
			})
		}
	}
}
