package config

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Problem is an error or a warning about one place in the configuration.
type Problem struct {
	File  string
	Line  int    // 0 for something that is missing
	Key   string // such as "firewall.inbound[2].port"; empty for the file as a whole
	Cause string
}

func (p Problem) String() string {
	s := p.File
	if p.Line > 0 {
		s += ":" + strconv.Itoa(p.Line)
	}
	if p.Key != "" {
		s += ": " + p.Key
	}
	return s + ": " + p.Cause
}

func (p Problem) Error() string { return p.String() }

// maxProblems bounds the warnings, and the errors, that one load reports.
const maxProblems = 50

// report collects the problems of one load, so that an operator sees them all at once.
type report struct {
	warnings, errors []Problem
	closedState      error // why StateFolder cannot be listed
}

func (r *report) warn(p Problem) { r.warnings = appendBounded(r.warnings, p) }
func (r *report) fail(p Problem) { r.errors = appendBounded(r.errors, p) }

func appendBounded(list []Problem, p Problem) []Problem {
	switch {
	case len(list) < maxProblems:
		return append(list, p)
	case len(list) == maxProblems:
		return append(list, Problem{File: p.File, Cause: "there are more problems, not listed"})
	}
	return list
}

func (r *report) err() error {
	errs := make([]error, len(r.errors))
	for i, p := range r.errors {
		errs[i] = p
	}
	return errors.Join(errs...)
}

// secret matches a private key in PEM, the bare base64 of one, and a PKCS#11 URI, which may hold a PIN.
var secret = regexp.MustCompile(`PRIVATE KEY|[A-Za-z0-9+/]{43}=|pkcs11:`)

// LooksSecret reports whether text may hold a key, and so must not be printed.
func LooksSecret(text string) bool { return secret.MatchString(text) }

const hidden = "<hidden>"

// quote makes text from a file fit for a message: short, escaped and free of keys.
func quote(text string) string {
	const limit = 80
	switch {
	case LooksSecret(text):
		return hidden
	case len(text) > limit:
		return fmt.Sprintf("%q...", text[:limit])
	}
	return strconv.Quote(text)
}

// joinKey appends a name from a file to a dotted path, in quotes only if it needs them.
func joinKey(path, name string) string {
	if q := quote(name); q != `"`+name+`"` || name == "" || strings.Contains(name, " ") {
		name = q
	}
	if path == "" {
		return name
	}
	return path + "." + name
}
