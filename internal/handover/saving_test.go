package handover

import (
	"reflect"
	"slices"
	"testing"
)

func TestASpentStateLacksOnlyWhatASuccessorMayHaveUsed(t *testing.T) {
	state := new(State)
	fields := reflect.ValueOf(state).Elem()
	fill(fields, "State")
	saving := NewSaving(state, 2, func(int) Peer { return Peer{} })
	if saving.Spend(); !saving.Spent() || saving.Whole() != state {
		t.Fatal("the state is not spent, or is another")
	}
	used := []string{"Epoch", "Peers", "FirstCalls", "Waiting", "Fragmented"}
	for i := range fields.NumField() {
		if name, empty := fields.Type().Field(i).Name, fields.Field(i).IsZero(); empty != slices.Contains(used, name) {
			t.Errorf("%s is empty: %v", name, empty)
		}
	}
}
