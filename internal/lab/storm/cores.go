package storm

// peerCores is how many processors each peer sees. A daemon sizes its queues and
// threads by that, and 900 that each saw the whole machine would not fit on it.
const peerCores = 2

// Cores says which processors each part of a fleet runs on.
type Cores struct {
	Hub, Witness, Lighthouses, Peers []int
	// Lab is for the process that makes the traffic and times it.
	Lab []int
}

// Divide gives the hub its processors, and shares out the others. With fewer
// than 8 to spare, the other parts share them. With none, they share the hub's.
func Divide(cpus []int, hub int) Cores {
	hub = min(max(hub, 1), len(cpus))
	rest := cpus[hub:]
	if len(rest) == 0 {
		rest = cpus
	}
	c := Cores{Hub: cpus[:hub], Witness: rest, Lighthouses: rest, Peers: rest, Lab: rest}
	if n := len(rest) / 7; len(cpus)-hub >= 8 {
		c.Witness, c.Lighthouses, c.Lab, c.Peers = rest[:n], rest[n:2*n], rest[2*n:3*n+2], rest[3*n+2:]
	}
	return c
}

func (c Cores) ofPeer(i int) []int {
	var cpus []int
	for n := range min(peerCores, len(c.Peers)) {
		cpus = append(cpus, c.Peers[(i+n)%len(c.Peers)])
	}
	return cpus
}
