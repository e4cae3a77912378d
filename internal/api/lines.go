package api

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A peer takes 60 µs to read as JSON, and a hub has tens of thousands. So a client asks for the status in lines: one with no
// peers, and then a list of some on each. It reads those on all its cores, while the daemon writes the next.
// A daemon that does not know this form sends a first line that has them all.

const peersPerLine = 256

func writeLines(w io.Writer, s *Status) error {
	head := *s
	head.Peers = []Peer{}
	lines := json.NewEncoder(w)
	err := lines.Encode(&head)
	for some := range slices.Chunk(s.Peers, peersPerLine) {
		if err == nil {
			err = lines.Encode(some)
		}
	}
	return err
}

func readLines(r io.Reader) (*Status, error) {
	var (
		status   Status
		lists    []*[]Peer
		decoding errgroup.Group
	)
	decoding.SetLimit(runtime.GOMAXPROCS(0))
	lines := bufio.NewReader(r)
	head, err := lines.ReadBytes('\n')
	decoding.Go(func() error { return json.Unmarshal(head, &status) })
	for err == nil {
		var line []byte
		if line, err = lines.ReadBytes('\n'); len(bytes.TrimSpace(line)) > 0 {
			list := new([]Peer)
			lists = append(lists, list)
			decoding.Go(func() error { *list = make([]Peer, 0, peersPerLine); return json.Unmarshal(line, list) })
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err := cmp.Or(err, decoding.Wait()); err != nil {
		return nil, err
	}
	status.Peers = slices.Grow(status.Peers, len(lists)*peersPerLine)
	for _, list := range lists {
		status.Peers = append(status.Peers, *list...)
	}
	return &status, nil
}
