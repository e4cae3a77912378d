package config

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// value is a node together with its key, and the report that its problems go to.
type value struct {
	*node
	key    string
	report *report

	// overlooked marks what Nebula does not read. A mistake there stopped nothing, so it only warns here.
	overlooked bool
}

// A parser turns a value into a setting. If it fails, the setting keeps its default.
type parser[T any] func(value) (T, error)

// errReported is the failure of a parser that has already told the operator why.
var errReported = errors.New("already reported")

func (v value) errorf(format string, args ...any) error {
	return v.problem(v.key, fmt.Sprintf(format, args...))
}

func (v value) warnf(format string, args ...any) {
	v.report.warn(v.problem(v.key, fmt.Sprintf(format, args...)))
}

// expected is the error for a value of the wrong form.
func (v value) expected(what string) error {
	got := quote(v.text)
	switch {
	case v.kind == yaml.MappingNode:
		got = "a map"
	case v.kind == yaml.SequenceNode:
		got = "a list"
	case v.isNull():
		got = "nothing"
	}
	return v.errorf("expected %s, got %s", what, got)
}

// record files a parser's error, which is fatal unless v is overlooked. It reports whether there was none.
func (v value) record(err error) bool {
	p, ok := errors.AsType[Problem](err)
	switch {
	case !ok:
	case v.overlooked:
		p.Cause += "; ignored"
		v.report.warn(p)
	default:
		v.report.fail(p)
	}
	return err == nil
}

// soft makes a parser's errors into warnings, for a key whose bad values Nebula passes over.
func soft[T any](parse parser[T]) parser[T] {
	return func(v value) (T, error) {
		v.overlooked = true
		t, err := parse(v)
		if !v.record(err) {
			return t, errReported
		}
		return t, nil
	}
}

func (v value) with(n *node, key string) value {
	v.node, v.key = n, key
	return v
}

// withText returns a scalar at the same place as v.
func (v value) withText(text string) value {
	return v.with(&node{kind: yaml.ScalarNode, file: v.file, line: v.line, text: text, tag: "!!str"}, v.key)
}

// entries yields each name of a mapping, as a scalar, with its value.
func (v value) entries() iter.Seq2[value, value] {
	return func(yield func(name, child value) bool) {
		for _, name := range v.names {
			child := v.with(v.fields[name], joinKey(v.key, name))
			if !yield(child.withText(name), child) {
				return
			}
		}
	}
}

// listOf parses each item of a list. Bad items are recorded and left out.
func listOf[T any](parse parser[T]) parser[[]T] {
	return func(v value) ([]T, error) {
		if v.kind != yaml.SequenceNode {
			return nil, v.expected(`a list, each item starting with "- "`)
		}
		var list []T
		for i, n := range v.items {
			item := v.with(n, fmt.Sprintf("%s[%d]", v.key, i))
			if t, err := parse(item); item.record(err) {
				list = append(list, t)
			}
		}
		return list, nil
	}
}

// oneOrMore is listOf for the keys where Nebula too takes a single value as a list.
func oneOrMore[T any](parse parser[T]) parser[[]T] {
	return func(v value) ([]T, error) {
		if v.kind == yaml.SequenceNode {
			return listOf(parse)(v)
		}
		t, err := parse(v)
		return []T{t}, err
	}
}

// wordsOf is listOf for items that never hold a space or a comma. Nebula ignores such a list when
// it is written as one string. What was meant is plain, so here the string is split.
func wordsOf[T any](parse parser[T]) parser[[]T] {
	return func(v value) ([]T, error) {
		if v.kind == yaml.SequenceNode {
			return listOf(parse)(v)
		}
		v.overlooked = !restricts(v.key)
		if v.kind == yaml.MappingNode {
			v.record(v.expected("a list"))
			return nil, errReported
		}
		list := &node{kind: yaml.SequenceNode}
		for word := range strings.FieldsFuncSeq(v.text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
			if len(list.items) == maxNodes {
				return nil, v.errorf("too many values")
			}
			list.items = append(list.items, v.withText(word).node)
		}
		if len(list.items) > 0 {
			v.warnf("read as a list, but Nebula ignores it: write it in [brackets]")
		}
		return listOf(parse)(v.with(list, v.key))
	}
}

// object reads a mapping with fixed field names, such as a firewall rule.
type object struct {
	value
	fields map[string]*node // a copy, from which a parser may remove fields
	bad    bool             // a field has failed, and has been recorded
}

// object checks that v is a mapping, and warns of the fields that are not among names.
func (v value) object(names ...string) (*object, error) {
	if v.kind != yaml.MappingNode {
		return nil, v.expected("a map with keys such as " + names[0] + " and " + names[1])
	}
	for name, child := range v.entries() {
		if !slices.Contains(names, name.text) {
			child.warnf("unknown key; ignored%s", didYouMean(nearest(name.text, names)))
		}
	}
	return &object{value: v, fields: maps.Clone(v.fields)}, nil
}

// field returns a field, and whether it is there and not empty.
func (o *object) field(name string) (value, bool) {
	n := o.fields[name]
	return o.with(n, o.key+"."+name), n != nil && !n.isNull() && (n.kind != yaml.ScalarNode || n.text != "")
}

func (o *object) check(err error) {
	if !o.record(err) {
		o.bad = true
	}
}

func (o *object) err() error {
	if o.bad {
		return errReported
	}
	return nil
}

func optional[T any](o *object, name string, dst *T, parse parser[T]) bool {
	v, ok := o.field(name)
	if ok {
		t, err := parse(v)
		if o.check(err); err == nil {
			*dst = t
		}
	}
	return ok
}

func required[T any](o *object, name string, dst *T, parse parser[T]) {
	if !optional(o, name, dst, parse) {
		o.check(o.errorf("%s is missing", name))
	}
}
