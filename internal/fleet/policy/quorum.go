package policy

import "net/netip"

// LeastVoters is the fewest lighthouses of which one can be spared.
const LeastVoters = 3

// Quorum names the lighthouses that vote. It has two sets while one takes the other's place, and each must then agree.
// With none, one lighthouse confirms a change, and only all of them together can say that there is no later one.
type Quorum [][]netip.Addr

// MustStore returns how many of some voters store a change before it is confirmed.
func MustStore(voters int) int { return (voters + 1) / 2 }

// MustAnswer returns how many of some voters have every confirmed change between them. It is a majority.
func MustAnswer(voters int) int { return voters - MustStore(voters) + 1 }

// Lacks returns how many more must answer, in the set that lacks the most.
func (q Quorum) Lacks(answered func(netip.Addr) bool) (most int) {
	for _, set := range q {
		lacks := MustAnswer(len(set))
		for _, voter := range set {
			if answered(voter) {
				lacks--
			}
		}
		most = max(most, lacks)
	}
	return most
}
