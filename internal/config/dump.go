package config

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Redacted returns the merged files as YAML, for showing to an operator. It hides inline PEM, the password and
// whatever looks like a key. It leaves out unknown and inert keys, since nobody knows what they hold.
func (f *File) Redacted() string {
	root := &node{kind: yaml.MappingNode, fields: map[string]*node{}}
	for _, s := range append(settings(&Config{}), new(legacy).settings()...) {
		if v, ok := f.found[s.key]; ok && s.key == passwordKey {
			graft(root, s.key, v.withText(hidden).node)
		} else if ok {
			graft(root, s.key, v.node)
		}
	}
	var out strings.Builder
	encoder := yaml.NewEncoder(&out)
	encoder.SetIndent(2)
	if err := encoder.Encode(redact(root)); err != nil {
		return "# cannot be shown: " + err.Error() + "\n"
	}
	return out.String()
}

// graft puts leaf at a dotted path, unless something is there already.
func graft(n *node, key string, leaf *node) {
	name, rest, nested := strings.Cut(key, ".")
	if n.fields[name] == nil {
		if !nested {
			n.set(name, leaf)
			return
		}
		n.set(name, &node{kind: yaml.MappingNode, fields: map[string]*node{}})
	}
	if nested {
		graft(n.fields[name], rest, leaf)
	}
}

func redact(n *node) *yaml.Node {
	y := &yaml.Node{Kind: n.kind}
	if n.kind == yaml.ScalarNode {
		if IsInlinePEM(n.text) || LooksSecret(n.text) {
			y.SetString(hidden)
			return y
		}
		y.SetString(n.text)
		if slices.Contains([]string{"!!int", "!!float", "!!bool", "!!null"}, n.tag) {
			y.Tag = n.tag
		}
	}
	for _, item := range n.items {
		y.Content = append(y.Content, redact(item))
	}
	for _, name := range n.names {
		y.Content = append(y.Content, redact(&node{kind: yaml.ScalarNode, text: name}), redact(n.fields[name]))
	}
	return y
}
