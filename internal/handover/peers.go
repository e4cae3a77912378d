package handover

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"slices"
	"sync"
)

// TaggedPeers is a State's Peers in a form like protobuf's, since gob would take a third of a large hub's pause. See journal/hub-upgrade.md.
//
// A number is a varint. Anything else is four bytes of length, and a body. A list's body is a count and its items. A struct's has,
// for each field that is not zero, a tag and the value. The tag is the place of the field's name in Names, above a bit that is
// set for a number. So fields go by name, as in gob, and a reader skips those that it does not know.
type TaggedPeers struct {
	Names []string
	Data  []byte
}

var errTagged = errors.New("the peers of the handover are malformed")

const lengthLen = 4

// form is how a type is written.
type form uint8

const (
	formBool form = iota
	formInt
	formUint
	formFloat
	formString
	formBytes
	formBinary // by its own AppendBinary
	formList
	formStruct
	formPointer // to a struct
)

func (f form) isNumber() bool { return f <= formFloat }

// layout is what reflection says of a type, worked out once.
type layout struct {
	form   form
	elem   *layout
	fields []field
	// byName has the fields by their places in the schema's names.
	byName map[int]*field
}

type field struct {
	*layout
	index int
	tag   uint64
}

// schema describes this release's []Peer.
type schema struct {
	names []string
	peers *layout
}

var ownSchema = sync.OnceValue(func() *schema {
	s := new(schema)
	s.peers = s.layoutOf(reflect.TypeFor[[]Peer]())
	return s
})

func (s *schema) layoutOf(t reflect.Type) *layout {
	zero, isList := reflect.Zero(t), t.Kind() == reflect.Slice || t.Kind() == reflect.Array
	switch {
	case t.Implements(reflect.TypeFor[encoding.BinaryAppender]()):
		return &layout{form: formBinary}
	case t.Kind() == reflect.Bool:
		return &layout{form: formBool}
	case zero.CanInt():
		return &layout{form: formInt}
	case zero.CanUint():
		return &layout{form: formUint}
	case zero.CanFloat():
		return &layout{form: formFloat}
	case t.Kind() == reflect.String:
		return &layout{form: formString}
	case isList && t.Elem().Kind() == reflect.Uint8:
		return &layout{form: formBytes}
	case isList:
		return &layout{form: formList, elem: s.layoutOf(t.Elem())}
	case t.Kind() == reflect.Pointer:
		return &layout{form: formPointer, elem: s.structLayout(t.Elem())}
	}
	return s.structLayout(t)
}

// structLayout panics for any other kind of type, such as a map, which every test of a handover would show.
func (s *schema) structLayout(t reflect.Type) *layout {
	l := &layout{form: formStruct, fields: make([]field, t.NumField()), byName: map[int]*field{}}
	for i := range l.fields {
		name := slices.Index(s.names, t.Field(i).Name)
		if name < 0 {
			name, s.names = len(s.names), append(s.names, t.Field(i).Name)
		}
		f := &l.fields[i]
		*f, l.byName[name] = field{s.layoutOf(t.Field(i).Type), i, uint64(name) << 1}, f
		if f.form.isNumber() {
			f.tag |= 1
		}
	}
	return l
}

// tagPeers writes them over the bytes in room.
func tagPeers(peers []Peer, room []byte) *TaggedPeers {
	s := ownSchema()
	data, _ := s.peers.append(room[:0], reflect.ValueOf(peers))
	return &TaggedPeers{s.names, data}
}

// append adds a value to b, and reports whether it is other than zero.
func (l *layout) append(b []byte, v reflect.Value) (_ []byte, set bool) {
	if l.form.isNumber() {
		n := l.number(v)
		return binary.AppendUvarint(b, n), n != 0
	}
	start := len(b) + lengthLen
	b = l.appendBody(binary.LittleEndian.AppendUint32(b, 0), v)
	binary.LittleEndian.PutUint32(b[start-lengthLen:], uint32(len(b)-start))
	return b, len(b) > start || l.form == formPointer && !v.IsNil()
}

func (l *layout) number(v reflect.Value) uint64 {
	switch {
	case l.form == formUint:
		return v.Uint()
	case l.form == formInt:
		return uint64(v.Int())
	case l.form == formFloat:
		return math.Float64bits(v.Float())
	case v.Bool():
		return 1
	}
	return 0
}

func (l *layout) appendBody(b []byte, v reflect.Value) []byte {
	switch l.form {
	case formString:
		b = append(b, v.String()...)
	case formBytes:
		b = append(b, v.Bytes()...)
	case formBinary:
		b, _ = v.Addr().Interface().(encoding.BinaryAppender).AppendBinary(b) // package netip's never fail
	case formList:
		if v.Len() > 0 {
			b = binary.AppendUvarint(b, uint64(v.Len()))
		}
		for i := range v.Len() {
			b, _ = l.elem.append(b, v.Index(i))
		}
	case formPointer:
		if !v.IsNil() {
			b = l.elem.appendBody(b, v.Elem())
		}
	default:
		for _, f := range l.fields {
			with, set := f.append(binary.AppendUvarint(b, f.tag), v.Field(f.index))
			if !set {
				with = with[:len(b)]
			}
			b = with
		}
	}
	return b
}

// tagReader has, for each of the writer's names, its place among this release's, or -1.
type tagReader struct {
	names  []int
	broken bool
}

func (t *TaggedPeers) read() (peers []Peer, err error) {
	s, r := ownSchema(), tagReader{}
	for _, name := range t.Names {
		r.names = append(r.names, slices.Index(s.names, name))
	}
	if r.value(t.Data, s.peers, reflect.ValueOf(&peers).Elem()); r.broken {
		return nil, errTagged
	}
	return peers, nil
}

// number, like body and value, returns the bytes that follow. There are none once something is malformed.
func (r *tagReader) number(b []byte) (n uint64, rest []byte) {
	n, size := binary.Uvarint(b)
	if size <= 0 {
		r.broken = true
		return 0, nil
	}
	return n, b[size:]
}

func (r *tagReader) body(b []byte) (body, rest []byte) {
	if len(b) < lengthLen || uint64(binary.LittleEndian.Uint32(b)) > uint64(len(b)-lengthLen) {
		r.broken = true
		return nil, nil
	}
	end := lengthLen + int(binary.LittleEndian.Uint32(b))
	return b[lengthLen:end], b[end:]
}

func (r *tagReader) value(b []byte, l *layout, v reflect.Value) []byte {
	if !l.form.isNumber() {
		body, rest := r.body(b)
		r.fill(body, l, v)
		return rest
	}
	n, rest := r.number(b)
	switch l.form {
	case formUint:
		v.SetUint(n)
	case formInt:
		v.SetInt(int64(n))
	case formFloat:
		v.SetFloat(math.Float64frombits(n))
	default:
		v.SetBool(n != 0)
	}
	return rest
}

func (r *tagReader) fill(body []byte, l *layout, v reflect.Value) {
	switch {
	case l.form == formPointer:
		v.Set(reflect.New(v.Type().Elem()))
		r.fillStruct(body, l.elem, v.Elem())
	case len(body) == 0:
	case l.form == formString:
		v.SetString(string(body))
	case l.form == formBytes && v.Kind() == reflect.Array:
		copy(v.Bytes(), body)
		r.broken = r.broken || len(body) != v.Len()
	case l.form == formBytes:
		v.SetBytes(bytes.Clone(body))
	case l.form == formBinary:
		r.broken = r.broken || v.Addr().Interface().(encoding.BinaryUnmarshaler).UnmarshalBinary(body) != nil
	case l.form == formList:
		r.fillList(body, l, v)
	default:
		r.fillStruct(body, l, v)
	}
}

func (r *tagReader) fillList(body []byte, l *layout, v reflect.Value) {
	count, body := r.number(body)
	if v.Kind() == reflect.Slice && count <= uint64(len(body)) { // each item has a byte at least
		v.Grow(int(count))
		v.SetLen(int(count))
	}
	r.broken = r.broken || count != uint64(v.Len())
	for i := range v.Len() {
		body = r.value(body, l.elem, v.Index(i))
	}
}

func (r *tagReader) fillStruct(body []byte, l *layout, v reflect.Value) {
	for len(body) > 0 && !r.broken {
		var tag uint64
		if tag, body = r.number(body); tag>>1 >= uint64(len(r.names)) {
			r.broken = true
			return
		}
		switch f, isNumber := l.byName[r.names[tag>>1]], tag&1 != 0; {
		case f == nil && isNumber:
			_, body = r.number(body)
		case f == nil:
			_, body = r.body(body)
		case f.form.isNumber() == isNumber:
			body = r.value(body, f.layout, v.Field(f.index))
		default:
			r.broken = true
		}
	}
}
