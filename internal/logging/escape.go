package logging

import (
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf16"
)

// Escape makes untrusted text safe to print in a terminal. Whatever is not printable, such as a
// newline, an escape sequence or a right-to-left override, becomes a \uXXXX escape as in JSON.
func Escape(s string) string {
	var out strings.Builder
	for _, r := range s {
		if unicode.IsPrint(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&out, `\u%04x`, unit)
		}
	}
	return out.String()
}

// escapingWriter takes one record for each Write. It is needed because slog's JSON handler lets
// C1 controls and direction overrides through. They can occur only inside strings, so the line stays JSON.
type escapingWriter struct {
	w io.Writer
}

func (e escapingWriter) Write(record []byte) (int, error) {
	if _, err := io.WriteString(e.w, Escape(strings.TrimSuffix(string(record), "\n"))+"\n"); err != nil {
		return 0, err
	}
	return len(record), nil
}
