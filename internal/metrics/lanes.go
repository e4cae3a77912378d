package metrics

import (
	"strconv"

	"laneway/internal/api"
)

// maxLanes bounds the lanes that have series of their own, over all peers.
const maxLanes = 256

// laneSamples describes the lanes that have carried a TCP transfer, of the peers that have an account. Lane 0 is the base.
func laneSamples(peers []api.Peer, accounts map[[2]string]*account) (all []sample) {
	lanes, done := 0, map[[2]string]bool{}
	for _, p := range peers {
		key := peerKey(p)
		if accounts[key] == nil || done[key] {
			continue
		}
		done[key] = true
		for _, l := range append([]api.Lane{p.Base}, p.Lanes...) {
			if l.WindowBytes == 0 && l.TxRepaired == 0 {
				continue
			}
			if lanes++; lanes > maxLanes {
				continue
			}
			by := []label{{"peer", key[0]}, {"addr", key[1]}, {"lane", strconv.Itoa(l.Number)}}
			all = append(all,
				sample{name: "lane_window_bytes", help: "How much of the lane's transfers may be in flight.", labels: by, value: float64(l.WindowBytes)},
				sample{name: "lane_acked_bytes_per_second", help: "The rate at which the peer has lately acknowledged the lane's transfers.", labels: by, value: l.WindowRate / 8},
				sample{name: "lane_repaired_datagrams_total", help: "Datagrams that the lane sent in place of lost ones.", labels: by, counter: true, value: float64(l.TxRepaired)},
			)
		}
	}
	return append(all, sample{name: "lanes_left_out", help: "Lanes of the peers in stats.peers that there is no room for.", value: float64(max(0, lanes-maxLanes))})
}
