package nebulaapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// A connection to the control socket carries one line of JSON each way.
const (
	protocolVersion = 1
	maxRequest      = 64 << 10

	formatJSON = "json"
	formatText = "text"
)

type request struct {
	Version  int              `json:"version"`
	Describe bool             `json:"describe,omitempty"`
	Command  string           `json:"command,omitempty"`
	Params   map[string]param `json:"params,omitempty"`
	Args     []string         `json:"args,omitempty"`
	Format   string           `json:"format,omitempty"`
}

type response struct {
	Version int             `json:"version"`
	Result  json.RawMessage `json:"result,omitempty"`
	Text    []byte          `json:"text,omitempty"`
	Error   string          `json:"error,omitempty"`
}

// param is a flag's value, as it would be typed.
type param string

func (p *param) UnmarshalJSON(data []byte) error {
	switch data[0] {
	case '"':
		return json.Unmarshal(data, (*string)(p))
	case '[', '{', 'n':
		return errors.New("a parameter cannot be a list, an object or null")
	}
	*p = param(data)
	return nil
}

func readRequest(r io.Reader) (req request, err error) {
	line, err := bufio.NewReader(io.LimitReader(r, maxRequest+1)).ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return req, err
	}
	if line = bytes.TrimSuffix(line, []byte("\n")); len(line) > maxRequest {
		return req, fmt.Errorf("it is longer than %d KiB", maxRequest>>10)
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&req); {
	case err != nil:
		return req, err
	case len(bytes.TrimSpace(line[decoder.InputOffset():])) > 0:
		return req, errors.New("its line holds more than one object")
	case req.Version != protocolVersion:
		return req, fmt.Errorf("its version must be %d, not %d", protocolVersion, req.Version)
	case req.Format != "" && req.Format != formatJSON && req.Format != formatText:
		return req, fmt.Errorf("its format must be json or text, not %q", req.Format)
	}
	return req, nil
}

// output is an answer in both formats.
type output struct {
	json json.RawMessage
	text string
}

func report[T any](value T, text string) (output, error) {
	data, err := json.Marshal(value)
	return output{data, text}, err
}

// reportJSON is for an answer whose text is its JSON.
func reportJSON[T any](value T) (output, error) {
	data, err := json.Marshal(value)
	return output{data, string(data) + "\n"}, err
}

// outcome answers a command that changes something, and any that is refused.
type outcome struct {
	OK     bool   `json:"ok"`
	Reason string `json:"reason"`
}

func done(what string, err error) (output, error) {
	if err != nil {
		return output{}, err
	}
	return report(outcome{true, what}, what+"\n")
}

// jsonLine lays out valid JSON for printing.
func jsonLine(data []byte, pretty bool) string {
	var indented bytes.Buffer
	if pretty && json.Indent(&indented, data, "", "    ") == nil {
		data = indented.Bytes()
	}
	return string(data) + "\n"
}
