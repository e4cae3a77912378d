//go:build ipsecmb

package gcm

/*
#cgo LDFLAGS: -l:libIPSec_MB.a
#cgo noescape gcm_seal
#cgo nocallback gcm_seal
#cgo noescape gcm_open
#cgo nocallback gcm_open
#cgo noescape gcm_batch
#cgo nocallback gcm_batch
#include <string.h>
#include <intel-ipsec-mb.h>

// The header declares these only as members of a manager, which would link every other cipher too.
extern __typeof__(aes_gcm_pre_256_sse) aes_gcm_pre_256_vaes_avx512;
extern __typeof__(aes_gcm_enc_256_sse) aes_gcm_enc_256_vaes_avx512, aes_gcm_dec_256_vaes_avx512;

static void gcm_expand(uint8_t *schedule, const uint8_t *key) { aes_gcm_pre_256_vaes_avx512(key, (void *)schedule); }

static void gcm_seal(const uint8_t *schedule, uint8_t *out, const uint8_t *in, size_t n, const uint8_t *nonce, const uint8_t *ad, size_t ad_n) {
	struct gcm_context_data context;
	aes_gcm_enc_256_vaes_avx512((const void *)schedule, &context, out, in, n, nonce, ad, ad_n, out + n, 16);
}

static int gcm_open(const uint8_t *schedule, uint8_t *out, const uint8_t *in, size_t n, const uint8_t *nonce, const uint8_t *ad, size_t ad_n) {
	struct gcm_context_data context;
	uint64_t got[2], want[2];
	memcpy(got, in + n, 16);
	aes_gcm_dec_256_vaes_avx512((const void *)schedule, &context, out, in, n, nonce, ad, ad_n, (uint8_t *)want, 16);
	return ((got[0] ^ want[0]) | (got[1] ^ want[1])) == 0;
}

struct op { uintptr_t out, in, ad, n, ok; };

static void gcm_batch(const uint8_t *schedule, struct op *ops, size_t count, int open) {
	uint8_t nonce[12] = {0};
	for (struct op *op = ops; op < ops + count; op++) {
		memcpy(nonce + 4, (uint8_t *)op->ad + 8, 8);
		if (open)
			op->ok = gcm_open(schedule, (void *)op->out, (void *)op->in, op->n, nonce, (void *)op->ad, 16);
		else
			gcm_seal(schedule, (void *)op->out, (void *)op->in, op->n, nonce, (void *)op->ad, 16);
	}
}
*/
import "C"

import (
	"crypto/cipher"
	"errors"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"
)

const (
	nonceLen = 12
	// scheduleAlign is the alignment that the library needs of a key schedule.
	scheduleAlign = 64
)

var errOpen = errors.New("message authentication failed")

// library returns nil on a processor that lacks the instructions.
func library(key *[32]byte) cipher.AEAD {
	if x := &cpu.X86; !x.HasAVX512VAES || !x.HasAVX512VPCLMULQDQ || !x.HasAVX512BW || !x.HasAVX512VL || !x.HasAVX512DQ || !x.HasBMI2 {
		return nil
	}
	room := make([]byte, C.sizeof_struct_gcm_key_data+scheduleAlign)
	w := wide{ptr(room[-uintptr(unsafe.Pointer(&room[0]))%scheduleAlign:])}
	C.gcm_expand(w.schedule, ptr(key[:]))
	return w
}

// wide is the library's cipher.
type wide struct{ schedule *C.uint8_t }

func ptr(b []byte) *C.uint8_t { return (*C.uint8_t)(unsafe.SliceData(b)) }

func (wide) NonceSize() int { return nonceLen }
func (wide) Overhead() int  { return tagLen }

func (w wide) Seal(dst, nonce, plain, ad []byte) []byte {
	all := slices.Grow(dst, len(plain)+tagLen)[:len(dst)+len(plain)+tagLen]
	C.gcm_seal(w.schedule, ptr(all[len(dst):]), ptr(plain), C.size_t(len(plain)), ptr(nonce[:nonceLen]), ptr(ad), C.size_t(len(ad)))
	return all
}

func (w wide) Open(dst, nonce, sealed, ad []byte) ([]byte, error) {
	n := len(sealed) - tagLen
	if n < 0 {
		return nil, errOpen
	}
	all := slices.Grow(dst, n)[:len(dst)+n]
	if C.gcm_open(w.schedule, ptr(all[len(dst):]), ptr(sealed), C.size_t(n), ptr(nonce[:nonceLen]), ptr(ad), C.size_t(len(ad))) == 0 {
		clear(all[len(dst):])
		return nil, errOpen
	}
	return all, nil
}

func (w wide) SealAll(ops []Op) { w.run(ops, 0) }
func (w wide) OpenAll(ops []Op) { w.run(ops, 1) }

func (w wide) run(ops []Op, open C.int) {
	C.gcm_batch(w.schedule, (*C.struct_op)(unsafe.Pointer(unsafe.SliceData(ops))), C.size_t(len(ops)), open)
}
