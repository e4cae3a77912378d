package config

import (
	"fmt"
	"io"
	"os"
	"strings"
)

// MaxSize bounds each file that is read, and all the YAML files together.
// It leaves room for a blocklist of 100,000 fingerprints.
const MaxSize = 8 << 20

// ReadFile reads a configuration or PEM file of at most MaxSize bytes.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, MaxSize+1))
	if len(data) > MaxSize {
		return nil, fmt.Errorf("%s: larger than %d MiB", path, MaxSize>>20)
	}
	return data, err
}

// IsInlinePEM reports whether a value holds PEM text rather than a path.
func IsInlinePEM(value string) bool { return strings.Contains(value, "-----BEGIN") }
