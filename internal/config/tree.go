package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Aliases let a small file stand for a huge tree, so the tree has limits of its own.
const (
	maxNodes = 300_000
	maxText  = MaxSize
	maxDepth = 32
)

// node is YAML with its aliases expanded. It remembers its file, which a yaml.Node does not.
type node struct {
	kind yaml.Kind // scalar, sequence or mapping
	file string
	line int

	text string // of a scalar, as written
	tag  string // of a scalar: the type that YAML gives it, such as "!!int"

	items  []*node
	names  []string // of a mapping, in file order
	fields map[string]*node

	replaces *node // the value that the same key had earlier in the same mapping
}

func (n *node) isNull() bool { return n.kind == yaml.ScalarNode && n.tag == "!!null" }

func (n *node) set(name string, child *node) {
	if n.fields[name] == nil {
		n.names = append(n.names, name)
	}
	n.fields[name] = child
}

func (n *node) problem(key, cause string) Problem {
	return Problem{File: n.file, Line: n.line, Key: key, Cause: cause}
}

// treeBuilder parses the files of one load, within one budget.
type treeBuilder struct {
	*report
	file        string
	nodes, text int

	restrictions, narrowings []restriction
}

// parse returns the mapping at the top of a file.
func (b *treeBuilder) parse(file string, data []byte) (*node, error) {
	b.file = file
	empty := &node{kind: yaml.MappingNode, file: file, fields: map[string]*node{}}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var doc yaml.Node
	if err := decoder.Decode(&doc); errors.Is(err, io.EOF) {
		return empty, nil
	} else if err != nil {
		return nil, syntaxProblem(file, err).withPasteHint(data)
	}
	root, err := b.document(&doc)
	if err == nil {
		err = b.skipRest(decoder)
	}
	switch {
	case err != nil:
		return nil, err
	case root.isNull():
		return empty, nil
	case root.kind != yaml.MappingNode:
		return nil, root.problem("", "not a configuration: expected sections such as pki: and listen:")
	}
	return root, nil
}

func (b *treeBuilder) document(doc *yaml.Node) (*node, error) {
	root, err := b.build(doc.Content[0], 0)
	if err == nil {
		b.noteRestrictions(doc.Content[0], "", "")
	}
	return root, err
}

// skipRest reads the documents after the first, only to learn what is lost with them.
func (b *treeBuilder) skipRest(decoder *yaml.Decoder) error {
	for {
		var doc yaml.Node
		if err := decoder.Decode(&doc); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return syntaxProblem(b.file, err)
		}
		root, err := b.document(&doc)
		if err != nil {
			return err
		}
		if !root.isNull() {
			b.warn(Problem{File: b.file, Line: doc.Line, Cause: "only the first YAML document is read, as in Nebula: the rest is ignored"})
		}
	}
}

var yamlErrorLine = regexp.MustCompile(`^line (\d+): `)

func syntaxProblem(file string, err error) Problem {
	p := Problem{File: file}
	cause := strings.TrimPrefix(err.Error(), "yaml: ")
	if m := yamlErrorLine.FindStringSubmatch(cause); m != nil {
		p.Line, _ = strconv.Atoi(m[1])
		cause = cause[len(m[0]):]
	}
	if strings.Contains(cause, "cannot start any token") {
		cause += " (indent with spaces, not tabs, and quote a value that starts with @, % or `)"
	}
	if strings.Contains(cause, "expected node content") {
		cause += ` (an address such as "[::]" needs its quotes)`
	}
	p.Cause = "invalid YAML: " + cause
	return p
}

// pasted finds what a copy from a web page or a chat leaves in the place of YAML's own syntax, outside comments.
var pasted = regexp.MustCompile("(?m)^```|^[^#\n]*\u00a0")

// withPasteHint names the likely cause of a syntax error that cannot be seen, or that the parser gives no line for.
func (p Problem) withPasteHint(data []byte) Problem {
	if at := pasted.FindIndex(data); at != nil {
		what := "a no-break space (U+00A0): replace it with a plain one"
		if data[at[1]-1] == '`' {
			what = "a Markdown fence: remove it"
		}
		p.Cause += fmt.Sprintf("; line %d has %s", 1+bytes.Count(data[:at[0]], []byte("\n")), what)
	}
	return p
}

func (b *treeBuilder) build(y *yaml.Node, depth int) (*node, error) {
	n := &node{kind: y.Kind, file: b.file, line: y.Line}
	b.nodes++
	b.text += len(y.Value)
	switch {
	case depth > maxDepth:
		return nil, n.problem("", "nested too deeply, or an alias contains itself")
	case b.nodes > maxNodes || b.text > maxText:
		return nil, n.problem("", "too many values, counting each use of an alias")
	}
	switch y.Kind {
	case yaml.AliasNode:
		return b.build(y.Alias, depth+1)
	case yaml.MappingNode:
		return n, b.buildFields(n, y.Content, depth)
	case yaml.SequenceNode:
		for _, item := range y.Content {
			child, err := b.build(item, depth+1)
			if err != nil {
				return nil, err
			}
			n.items = append(n.items, child)
		}
	default:
		n.text, n.tag = y.Value, y.ShortTag()
	}
	return n, nil
}

func (b *treeBuilder) buildFields(n *node, pairs []*yaml.Node, depth int) error {
	n.fields = map[string]*node{}
	var bases []*node
	for pair := range slices.Chunk(pairs, 2) {
		key, err := b.build(pair[0], depth+1)
		if err != nil {
			return err
		}
		child, err := b.build(pair[1], depth+1)
		if err != nil {
			return err
		}
		child.line = key.line // a block starts a line below its key, and messages should point at the key
		switch {
		case key.kind != yaml.ScalarNode:
			return key.problem("", "a key must be plain text (an unfilled {{ template }}, or an IPv6 address in brackets?)")
		case key.tag == "!!merge" && child.kind == yaml.SequenceNode:
			bases = append(bases, child.items...)
		case key.tag == "!!merge":
			bases = append(bases, child)
		default:
			if old := n.fields[key.text]; old != nil {
				b.warn(key.problem(joinKey("", key.text), "repeated, so the value on line "+strconv.Itoa(old.line)+" is ignored"))
				child.replaces = old
			}
			n.set(key.text, child)
		}
	}
	for _, base := range bases {
		if base.kind != yaml.MappingNode {
			return base.problem("<<", "can merge only a map or a list of maps")
		}
		for _, name := range base.names {
			if n.fields[name] == nil {
				n.set(name, base.fields[name])
			}
		}
	}
	return nil
}
