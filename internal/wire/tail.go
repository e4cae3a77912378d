package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
)

// A Tag is the number of a field of a Tail. Each is declared here, has a row in docs/protocol.md, and is never given another meaning.
type Tag protowire.Number

// TagHub is 1 from a host that has so many peers that their transfers, begun together, would overflow its paths.
const TagHub Tag = 1

// A Tail ends a Hello. It is a protobuf message, so a host skips the fields that it does not know, and keeps them for its successor.
// An absent field reads as zero, which must mean what a host that lacks the feature does.
//
// It is immutable. Two are equal if they were given the same fields in the same order. With up to 40 bytes, the fullest Hello still fits the narrowest path.
type Tail struct {
	fields string // well formed
}

// WithNumber returns the tail with one more field, unless that is 0.
func (t Tail) WithNumber(tag Tag, v uint64) Tail {
	return Tail{t.fields + string(appendVarintField(nil, protowire.Number(tag), v))}
}

// WithBytes returns the tail with one more field, unless that is empty.
func (t Tail) WithBytes(tag Tag, v []byte) Tail {
	return Tail{t.fields + string(appendBytesField(nil, protowire.Number(tag), v))}
}

// Number returns the last number with that tag, or 0.
func (t Tail) Number(tag Tag) uint64 { return t.last(tag, protowire.VarintType).number }

// Bytes returns a copy of the last bytes with that tag, or nil.
func (t Tail) Bytes(tag Tag) []byte { return t.last(tag, protowire.BytesType).data }

func (t Tail) last(tag Tag, typ protowire.Type) (found protoReader) {
	for r := (protoReader{rest: []byte(t.fields)}); r.next(); {
		if r.num == int(tag) && r.typ == typ {
			found = r
		}
	}
	return found
}

// appendTo puts its length first, since padding may follow.
func (t Tail) appendTo(b []byte) []byte {
	if t.fields == "" {
		return b
	}
	return protowire.AppendString(b, t.fields)
}

// tail counts a malformed one as short.
func (c *cursor) tail() Tail {
	fields, n := protowire.ConsumeBytes(c.rest)
	r := protoReader{rest: fields}
	for r.next() {
		continue
	}
	if n < 0 || r.err != nil {
		c.rest, c.short = nil, true
		return Tail{}
	}
	c.rest = c.rest[n:]
	return Tail{string(fields)}
}
