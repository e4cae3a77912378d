package config

import (
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// ParseBlocklist returns the fingerprints that a daemon would take from a file, which need not be a
// whole configuration. The file may instead have one fingerprint a line. Problems call it name.
func ParseBlocklist(name string, data []byte) ([]string, error) {
	plain, notPlain := plainBlocklist(name, string(data))
	if notPlain == nil {
		return plain, nil
	}
	r := &report{}
	f, err := read(r, name, []source{{name, data}})
	switch {
	case !strings.Contains(strings.ReplaceAll(string(data), "\x00", ""), "pki"): // UTF-16 has a zero in each letter
		return nil, notPlain
	case err != nil:
		return nil, err
	}
	return f.Config.PKI.Blocklist, r.err()
}

// lineBreak matches all that end a comment for the YAML parser.
var lineBreak = regexp.MustCompile(`\r\n|[\n\r\x{85}\x{2028}\x{2029}]`)

func plainBlocklist(name, text string) ([]string, error) {
	var list []string
	for i, line := range lineBreak.Split(text, -1) {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.Trim(line, " \t\ufeff-,\"'"); line == "" {
			continue
		}
		f, err := fingerprint(value{node: &node{kind: yaml.ScalarNode, file: name, line: i + 1, text: line}, report: &report{}})
		if err != nil {
			return nil, err
		}
		list = append(list, f)
	}
	return list, nil
}
