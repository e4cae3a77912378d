package config

import (
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// LocalAPI configures the two sockets of Nebula 1.12.
type LocalAPI struct {
	Control, Info LocalSocket
}

// LocalSocket says where one of them is, and who may open it.
type LocalSocket struct {
	Enabled bool
	Path    string      // empty when unset
	Group   string      // a name or a number
	Mode    fs.FileMode // 0 when unset
}

func absolutePath(v value) (string, error) {
	if !filepath.IsAbs(v.word()) {
		return "", v.expected("an absolute path")
	}
	return filepath.Clean(v.word()), nil
}

// fileMode reads the digits as chmod does, whatever number YAML would make of them.
func fileMode(v value) (fs.FileMode, error) {
	mode, err := strconv.ParseUint(v.word(), 8, 9)
	if err != nil || mode == 0 {
		return 0, v.expected(`an octal mode, such as "0660"`)
	}
	if v.tag == "!!int" {
		v.warnf("read as %04o, but Nebula needs it in quotes", mode)
	}
	return fs.FileMode(mode), nil
}

// ParseLogLevel reads a word as logging.level does.
func ParseLogLevel(word string) (slog.Level, bool) {
	level, err := logLevel(value{node: &node{kind: yaml.ScalarNode, text: word}, report: &report{}})
	return level, err == nil
}
