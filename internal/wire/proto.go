package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// protoReader walks the fields of one protobuf message. The first fault ends
// the walk and stays in err, so a parser checks once, after its loop. Fields
// that the parser does not ask about are skipped, whatever their type.
type protoReader struct {
	rest []byte
	err  error

	// The current field.
	num    int
	typ    protowire.Type
	number uint64
	data   []byte
}

func (r *protoReader) next() bool {
	if r.err != nil || len(r.rest) == 0 {
		return false
	}
	num, typ, n := protowire.ConsumeTag(r.rest)
	if n < 0 {
		r.err = fmt.Errorf("field tag: %w", protowire.ParseError(n))
		return false
	}
	r.num, r.typ, r.rest = int(num), typ, r.rest[n:]
	switch r.typ {
	case protowire.VarintType:
		r.number, n = protowire.ConsumeVarint(r.rest)
	case protowire.BytesType:
		r.data, n = protowire.ConsumeBytes(r.rest)
	default:
		n = protowire.ConsumeFieldValue(num, typ, r.rest)
	}
	if n < 0 {
		r.fail(protowire.ParseError(n))
		return false
	}
	r.rest = r.rest[n:]
	return true
}

// fail blames the current field for err, unless err is nil or not the first.
func (r *protoReader) fail(err error) {
	if r.err == nil && err != nil {
		r.err = fmt.Errorf("field %d: %w", r.num, err)
	}
}

func (r *protoReader) is(want protowire.Type) bool {
	if r.typ != want {
		r.fail(fmt.Errorf("wire type %d, want %d", r.typ, want))
	}
	return r.typ == want
}

func (r *protoReader) uint64() uint64 {
	if !r.is(protowire.VarintType) {
		return 0
	}
	return r.number
}

func (r *protoReader) atMost(limit uint64) uint64 {
	v := r.uint64()
	if v > limit {
		r.fail(fmt.Errorf("%d is above %d", v, limit))
		return 0
	}
	return v
}

func (r *protoReader) uint32() uint32 { return uint32(r.atMost(math.MaxUint32)) }

// bytes returns the field's contents, which alias the message.
func (r *protoReader) bytes() []byte {
	if !r.is(protowire.BytesType) || len(r.data) == 0 {
		return nil
	}
	return r.data
}

// addr4 reads an IPv4 address written as a number. Zero means absent.
func (r *protoReader) addr4() netip.Addr {
	if v := r.uint32(); v != 0 {
		return addrFromUint32(v)
	}
	return netip.Addr{}
}

// addr16 reads a nested {1 Hi, 2 Lo, 3 port}. IPv4-mapped addresses come out as
// IPv4, so that they cannot slip past an IPv4 filter.
func (r *protoReader) addr16() netip.AddrPort {
	var (
		raw  [16]byte
		port uint16
	)
	in := protoReader{rest: r.bytes()}
	for in.next() {
		switch in.num {
		case 1:
			binary.BigEndian.PutUint64(raw[:8], in.uint64())
		case 2:
			binary.BigEndian.PutUint64(raw[8:], in.uint64())
		case 3:
			port = uint16(in.atMost(math.MaxUint16))
		}
	}
	r.fail(in.err)
	return netip.AddrPortFrom(netip.AddrFrom16(raw).Unmap(), port)
}

func addrFromUint32(v uint32) netip.Addr {
	var raw [4]byte
	binary.BigEndian.PutUint32(raw[:], v)
	return netip.AddrFrom4(raw)
}

// addrToUint32 gives zero, which means absent, for anything but IPv4.
func addrToUint32(a netip.Addr) uint64 {
	if !a.Is4() {
		return 0
	}
	raw := a.As4()
	return uint64(binary.BigEndian.Uint32(raw[:]))
}

// appendVarintField leaves out a zero, as Nebula's encoder does.
func appendVarintField(b []byte, num protowire.Number, v uint64) []byte {
	if v == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, num, protowire.VarintType), v)
}

// appendBytesField leaves out an empty value, as Nebula's encoder does.
func appendBytesField(b []byte, num protowire.Number, v []byte) []byte {
	if len(v) == 0 {
		return b
	}
	return protowire.AppendBytes(protowire.AppendTag(b, num, protowire.BytesType), v)
}

// openNested starts a nested message, whose contents begin at start.
func openNested(b []byte, num protowire.Number) (out []byte, start int) {
	b = protowire.AppendTag(b, num, protowire.BytesType)
	return b, len(b)
}

// closeNested puts the length in front of everything appended since openNested.
func closeNested(b []byte, start int) []byte {
	var size [binary.MaxVarintLen64]byte
	return slices.Insert(b, start, protowire.AppendVarint(size[:0], uint64(len(b)-start))...)
}

// appendAddr16 is the inverse of addr16. It leaves out an invalid address.
func appendAddr16(b []byte, num protowire.Number, a netip.Addr, port uint16) []byte {
	if !a.IsValid() {
		return b
	}
	raw := a.As16()
	b, start := openNested(b, num)
	b = appendVarintField(b, 1, binary.BigEndian.Uint64(raw[:8]))
	b = appendVarintField(b, 2, binary.BigEndian.Uint64(raw[8:]))
	b = appendVarintField(b, 3, uint64(port))
	return closeNested(b, start)
}
