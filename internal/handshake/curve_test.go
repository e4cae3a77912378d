package handshake

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"strings"
	"testing"
)

// The seeds are the points of low order, their forms above the modulus, two sound points and a short key, each with either top bit.
func FuzzX25519AgreesWithTheStandardLibrary(f *testing.F) {
	zeros, ones := strings.Repeat("00", 31), strings.Repeat("ff", 30)+"7f"
	for i, point := range []string{
		"00" + zeros, "01" + zeros, "ec" + ones, "ed" + ones, "ee" + ones, "09" + zeros, "ff" + ones, zeros,
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	} {
		for _, top := range []byte{0, 0x80} {
			public := must(hex.DecodeString(point))
			public[len(public)-1] |= top
			f.Add(bytes.Repeat([]byte{byte(29 * i)}, 32), public)
		}
	}
	f.Fuzz(func(t *testing.T, private, public []byte) {
		ours, err := x25519.newKey(private)
		standard, wantErr := ecdh.X25519().NewPrivateKey(private)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("the private key gave %v, want %v", err, wantErr)
		} else if err != nil {
			return
		}
		if want := standard.PublicKey().Bytes(); !bytes.Equal(ours.public, want) {
			t.Errorf("the public key is %x, want %x", ours.public, want)
		}
		var want []byte
		peer, wantErr := ecdh.X25519().NewPublicKey(public)
		if wantErr == nil {
			want, wantErr = standard.ECDH(peer)
		}
		if got, err := ours.exchange(public); !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) {
			t.Errorf("the exchange gave %x and %v, want %x and %v", got, err, want, wantErr)
		}
	})
}
