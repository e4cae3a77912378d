package api

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"testing"
)

type fixedStatus struct {
	Backend
	status *Status
}

func (f fixedStatus) Status(context.Context, Query) (*Status, error) { return f.status, nil }

func statusOf(peers int) *Status {
	s := &Status{Host: Host{Name: "hub"}, Peers: []Peer{}}
	for i := range peers {
		s.Peers = append(s.Peers, Peer{Name: fmt.Sprint("line\nbreak", i)})
	}
	return s
}

func askOf(t *testing.T, h http.Handler) (*Status, error) {
	l, server := listen(t, t.TempDir(), "a"), &http.Server{Handler: h}
	go func() { _ = server.Serve(l) }() // it ends with the test
	defer server.Close()
	return NewClient(l.Addr().String()).Status(t.Context())
}

func TestAStatusComesWholeAndInOrderInEitherForm(t *testing.T) {
	for _, peers := range []int{0, 1, peersPerLine, 3*peersPerLine + 1} {
		want := statusOf(peers)
		older := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			whole, _ := json.Marshal(want)
			_, _ = w.Write(whole)
		})
		for _, daemon := range []http.Handler{Handler(fixedStatus{status: want}), older} {
			if got, err := askOf(t, daemon); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("a status of %d peers came changed: %v", peers, err)
			}
		}
	}
}

func TestAStatusThatIsCutShortIsAnError(t *testing.T) {
	s := statusOf(3 * peersPerLine)
	s.Peers[2*peersPerLine].RTTMillis = math.NaN() // which JSON lacks
	if got, err := askOf(t, Handler(fixedStatus{status: s})); err == nil {
		t.Errorf("%d peers of %d passed for all", len(got.Peers), len(s.Peers))
	}
}
