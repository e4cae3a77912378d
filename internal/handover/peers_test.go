package handover

import (
	"reflect"
	"slices"
	"testing"
)

func renamed(t *TaggedPeers, names map[string]string) *TaggedPeers {
	t = &TaggedPeers{slices.Clone(t.Names), t.Data}
	for from, to := range names {
		t.Names[slices.Index(t.Names, from)] = to
	}
	return t
}

func TestTaggedPeersGoByName(t *testing.T) {
	known := Peer{Call: &Call{}, Tunnels: []Tunnel{{}, {Age: -1, Relays: []Relay{{Held: [][]byte{nil, {1}}}}}}}
	all := known
	all.Called, all.Order.Rank = true, 7
	tagged := tagPeers([]Peer{all, {}}, nil)

	got, err := renamed(tagged, map[string]string{"Called": "ALaterNumber", "Order": "ALaterStruct"}).read()
	if err != nil || !reflect.DeepEqual(got, []Peer{known, {}}) {
		t.Errorf("beside unknown fields: %+v, %v", got, err)
	}
	if _, err := renamed(tagged, map[string]string{"Called": "Hints"}).read(); err == nil {
		t.Error("a number was taken for a list")
	}
	for end := range tagged.Data {
		if _, err := (&TaggedPeers{tagged.Names, tagged.Data[:end]}).read(); err == nil {
			t.Errorf("the first %d bytes were taken", end)
		}
	}
}

func FuzzTaggedPeers(f *testing.F) {
	var peers []Peer
	fill(reflect.ValueOf(&peers).Elem(), "Peers")
	f.Add(tagPeers(peers, nil).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if peers, err := (&TaggedPeers{ownSchema().names, data}).read(); err == nil {
			if _, err := tagPeers(peers, nil).read(); err != nil {
				t.Errorf("what was read cannot be read again: %v", err)
			}
		}
	})
}
