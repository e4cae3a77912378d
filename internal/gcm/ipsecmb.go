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

// code is the library's functions for one instruction set.
struct code {
	__typeof__(aes_gcm_pre_256_sse) *expand;
	__typeof__(aes_gcm_enc_256_sse) *seal, *open;
};

// The header declares these only as members of a manager, which would link every other cipher too.
#define CODE(set) \
	extern __typeof__(aes_gcm_pre_256_sse) aes_gcm_pre_256_##set; \
	extern __typeof__(aes_gcm_enc_256_sse) aes_gcm_enc_256_##set, aes_gcm_dec_256_##set; \
	static const struct code set = {aes_gcm_pre_256_##set, aes_gcm_enc_256_##set, aes_gcm_dec_256_##set};
#define HAS __builtin_cpu_supports

// gcm_codes lists what the processor can run, fastest first, and returns how many.
static int gcm_codes(const struct code **codes) {
	int n = 0, vaes = HAS("vaes") && HAS("vpclmulqdq"), avx2 = HAS("avx2") && HAS("bmi2") && HAS("aes") && HAS("pclmul");
	CODE(vaes_avx512)
	if (vaes && avx2 && HAS("avx512bw") && HAS("avx512vl") && HAS("avx512dq"))
		codes[n++] = &vaes_avx512;
#if IMB_VERSION_NUM >= IMB_VERSION(2, 0, 0)
	CODE(vaes_avx2)
	if (vaes && avx2)
		codes[n++] = &vaes_avx2;
#endif
	CODE(avx_gen4)
	if (avx2)
		codes[n++] = &avx_gen4;
	return n;
}

static void gcm_expand(const struct code *code, uint8_t *schedule, const uint8_t *key) { code->expand(key, (void *)schedule); }

static void gcm_seal(const struct code *code, const uint8_t *schedule, uint8_t *out, const uint8_t *in, size_t n, const uint8_t *nonce, const uint8_t *ad, size_t ad_n) {
	struct gcm_context_data context;
	code->seal((const void *)schedule, &context, out, in, n, nonce, ad, ad_n, out + n, 16);
}

static int gcm_open(const struct code *code, const uint8_t *schedule, uint8_t *out, const uint8_t *in, size_t n, const uint8_t *nonce, const uint8_t *ad, size_t ad_n) {
	struct gcm_context_data context;
	uint64_t got[2], want[2];
	memcpy(got, in + n, 16);
	code->open((const void *)schedule, &context, out, in, n, nonce, ad, ad_n, (uint8_t *)want, 16);
	return ((got[0] ^ want[0]) | (got[1] ^ want[1])) == 0;
}

struct op { uintptr_t datagram, body; uint32_t n, header; uint64_t ok; };

static void gcm_batch(const struct code *code, const uint8_t *schedule, struct op *ops, size_t count, int open) {
	uint8_t nonce[12] = {0};
	for (struct op *op = ops; op < ops + count; op++) {
		uint8_t *datagram = (uint8_t *)op->datagram, *body = (uint8_t *)op->body;
		memcpy(nonce + 4, datagram + 8, 8);
		// What has waited for a window is out of the cache, and the processor's own prefetching stops at each page.
		for (size_t at = 0; !open && op + 2 < ops + count && at < op[2].n; at += 64)
			__builtin_prefetch((uint8_t *)op[2].body + at, 0, 2);
		if (open)
			op->ok = gcm_open(code, schedule, body, datagram + op->header, op->n, nonce, datagram, op->header);
		else
			gcm_seal(code, schedule, datagram + op->header, body, op->n, nonce, datagram, op->header);
	}
}
*/
import "C"

import (
	"crypto/cipher"
	"errors"
	"slices"
	"unsafe"
)

const (
	nonceLen = 12
	// scheduleAlign is the alignment that the library needs of a key schedule.
	scheduleAlign = 64
)

var errOpen = errors.New("message authentication failed")

// libraries has the library's ciphers that the processor can run, fastest first.
var libraries = func() (all []func(key *[32]byte) cipher.AEAD) {
	var codes [3]*C.struct_code
	for _, code := range codes[:C.gcm_codes(&codes[0])] {
		all = append(all, func(key *[32]byte) cipher.AEAD { return newWide(code, key) })
	}
	return all
}()

// wide is the library's cipher.
type wide struct {
	code     *C.struct_code
	schedule *C.uint8_t
}

func newWide(code *C.struct_code, key *[32]byte) wide {
	room := make([]byte, C.sizeof_struct_gcm_key_data+scheduleAlign)
	w := wide{code, ptr(room[-uintptr(unsafe.Pointer(&room[0]))%scheduleAlign:])}
	C.gcm_expand(w.code, w.schedule, ptr(key[:]))
	return w
}

func ptr(b []byte) *C.uint8_t { return (*C.uint8_t)(unsafe.SliceData(b)) }

func (wide) NonceSize() int { return nonceLen }
func (wide) Overhead() int  { return tagLen }

func (w wide) Seal(dst, nonce, plain, ad []byte) []byte {
	all := slices.Grow(dst, len(plain)+tagLen)[:len(dst)+len(plain)+tagLen]
	C.gcm_seal(w.code, w.schedule, ptr(all[len(dst):]), ptr(plain), C.size_t(len(plain)), ptr(nonce[:nonceLen]), ptr(ad), C.size_t(len(ad)))
	return all
}

func (w wide) Open(dst, nonce, sealed, ad []byte) ([]byte, error) {
	n := len(sealed) - tagLen
	if n < 0 {
		return nil, errOpen
	}
	all := slices.Grow(dst, n)[:len(dst)+n]
	if C.gcm_open(w.code, w.schedule, ptr(all[len(dst):]), ptr(sealed), C.size_t(n), ptr(nonce[:nonceLen]), ptr(ad), C.size_t(len(ad))) == 0 {
		clear(all[len(dst):])
		return nil, errOpen
	}
	return all, nil
}

func (w wide) SealAll(ops []Op) { w.run(ops, 0) }
func (w wide) OpenAll(ops []Op) { w.run(ops, 1) }

func (w wide) run(ops []Op, open C.int) {
	C.gcm_batch(w.code, w.schedule, (*C.struct_op)(unsafe.Pointer(unsafe.SliceData(ops))), C.size_t(len(ops)), open)
}
