// Package fleetsim has only tests. They run a whole fleet on the virtual clock of testing/synctest: the real authority, commands,
// SQLite files, agents and gossip, over TLS on connections in memory. Only the tunnels are a model.
//
//	go test ./internal/fleet/fleetsim -fleet.seeds 200
//	go test ./internal/fleet/fleetsim -run Storms/three$ -fleet.seed 17 -v
//
// A seed fixes the faults, but not the order in which goroutines run. See journal/fleet-simulation.md.
package fleetsim
