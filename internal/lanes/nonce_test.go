package lanes_test

import (
	"testing"

	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// No probe reaches this peer. It holds the keys, and echoes the IDs that a counter would have given.
func TestGuessedEchoesProveNoPath(t *testing.T) {
	m, tunnels := alone(t)
	var results []lanes.PingResult
	m.Ping(tunnels[0], mono.Start, func(r []lanes.PingResult) { results = r })
	for id := range uint32(1000) {
		report := wire.Report{Echoes: []wire.Echo{{ID: id}}}
		m.Handle(plane.Event{Kind: plane.EventLaneControl, Tunnel: tunnels[0], From: tunnels[0].Path(), Body: report.Append(nil)}, mono.Start)
	}
	if runUntil(m, mono.Start.Add(second)); len(results) != 1 || !results[0].Lost {
		t.Errorf("the ping's results are %+v, want it lost", results)
	}
}
