package pki

import (
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/slackhq/nebula/cert"
)

// ErrCutShort is the damage that an interrupted write leaves.
var ErrCutShort = errors.New("is cut short: its -----END line is missing or incomplete")

const (
	dashes, begin, end = "-----", "-----BEGIN", "-----END"
	blanks             = " \t\r\n\ufeff"
	// wideBegin is how BEGIN looks in UTF-16 of either byte order, which Windows PowerShell writes by default.
	wideBegin = "-\x00B\x00E\x00G\x00I\x00N"
)

// Block is a PEM block in plain form, or what is wrong with it.
type Block struct {
	Type string
	PEM  []byte
	Err  error // says where the block is
	at   string
}

// Blocks accounts for every BEGIN and END line of a text, where pem.Decode passes over a block that it
// cannot read. Indentation, byte-order marks, missing line breaks and other text between blocks do no
// harm, and a line that starts with # is a comment. A # before a BEGIN line alone retires the whole block.
func Blocks(data []byte) []Block {
	var blocks []Block
	line := 1
	add := func(b Block, err error) {
		b.at = fmt.Sprintf("PEM block %d, line %d", len(blocks)+1, line)
		if err != nil {
			b.Err = fmt.Errorf("%s: %w", b.at, err)
		}
		blocks = append(blocks, b)
	}
	pieces := strings.Split(withoutComments(data), begin)
	var lead string // what stands before this piece's BEGIN on its line
	for i, between := range pieces {
		if i > 0 {
			b, rest, err := decode(between)
			if err == nil && !strings.HasPrefix(begin, lead) { // a piece of BEGIN is left by an interrupted write
				err = errors.New("has text before its -----BEGIN: start a new line there, or put # before each line of the block")
			}
			add(b, err)
			line += strings.Count(between[:len(between)-len(rest)], "\n")
			between = rest
		}
		for text := range strings.Lines(between) {
			if strings.Contains(text, end) || strings.Contains(text, "END NEBULA") {
				add(Block{}, errors.New("ends here, but has lost its -----BEGIN line"))
			} else if strings.Contains(text, wideBegin) {
				add(Block{}, errors.New("is in UTF-16: save it as UTF-8"))
			}
			line += strings.Count(text, "\n")
		}
		lead = strings.Trim(between[strings.LastIndexByte(between, '\n')+1:], blanks)
	}
	return blocks
}

var retiredBegin = regexp.MustCompile(`^#[#\s]*-----BEGIN [^-]*-----$`)

func withoutComments(data []byte) string {
	var text strings.Builder
	retired := false // within a block whose BEGIN line is a comment
	for line := range strings.Lines(string(data)) {
		bare, next := strings.Trim(line, blanks), strings.Index(line, begin)
		switch {
		case strings.HasPrefix(bare, "#"):
			// Text joined to a comment that had no final newline leaves an END line, which is then refused.
			line, retired = "\n", retiredBegin.MatchString(bare) || retired && next < 0 && !strings.Contains(line, end)
		case retired && next < 0:
			line, retired = "\n", !strings.Contains(line, end)
		case retired:
			if strings.Contains(line[:next], end) {
				line = line[next:]
			}
			retired = false
		}
		text.WriteString(line)
	}
	return text.String()
}

// decode reads the text between one BEGIN and the next, and returns what follows the block.
func decode(piece string) (b Block, rest string, err error) {
	head, tail, _ := strings.Cut(piece, end)
	closing, rest, whole := strings.Cut(tail, dashes)
	opening, body, _ := strings.Cut(head, dashes)
	b.Type = strings.TrimSpace(opening)
	if !whole {
		return b, "", ErrCutShort
	}
	var encoded []string
	for line := range strings.Lines(body) {
		if !strings.Contains(line, ":") { // a header, which no key or certificate needs
			encoded = append(encoded, strings.Fields(line)...)
		}
	}
	raw, err := base64.StdEncoding.DecodeString(strings.Join(encoded, ""))
	if err != nil || opening != closing {
		return b, rest, errors.New("is damaged: copy it again from its source")
	}
	b.PEM = pem.EncodeToMemory(&pem.Block{Type: b.Type, Bytes: raw})
	return b, rest, nil
}

// Cert reads a block as a certificate.
func (b Block) Cert() (cert.Certificate, error) {
	if b.Err != nil {
		return nil, b.Err
	}
	c, _, err := cert.UnmarshalCertificateFromPEM(b.PEM)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", b.at, err)
	}
	return c, nil
}

// ParseCerts reads one or more PEM certificates. If any block is not one it fails, with the first
// such block's error, and still returns the others.
func ParseCerts(data []byte) ([]cert.Certificate, error) { return certsOf(Blocks(data)) }

func certsOf(blocks []Block) (certs []cert.Certificate, err error) {
	for _, b := range blocks {
		if c, bad := b.Cert(); bad == nil {
			certs = append(certs, c)
		} else if err == nil {
			err = bad
		}
	}
	if len(certs) == 0 && err == nil {
		err = errors.New("holds no PEM certificate")
	}
	return certs, err
}

// Keys returns each key of a text as PEM, and passes over certificates. Like ParseCerts, it fails if a block is
// damaged or there is no key, and still returns the others.
func Keys(data []byte) (keys [][]byte, err error) {
	for _, b := range Blocks(data) {
		if b.Err == nil && strings.HasSuffix(b.Type, " KEY") {
			keys = append(keys, b.PEM)
		} else if err == nil {
			err = b.Err
		}
	}
	if len(keys) == 0 && err == nil {
		err = errors.New("holds no PEM key")
	}
	return keys, err
}
