package plane

import "laneway/internal/packet"

// maxDatagramsInPieces is how many fragmented datagrams are surely remembered.
const maxDatagramsInPieces = 256

// fragments gives later fragments, which have no ports, the flow of their first.
type fragments struct {
	newer, older map[datagramID][2]uint16
}

type datagramID struct {
	flow packet.Flow // without ports
	id   uint32
}

// flowOf returns the flow whose order a packet belongs to.
func (t *fragments) flowOf(info *packet.Info) packet.Flow {
	flow := info.Flow
	if !info.FirstFragment && !info.LaterFragment {
		return flow
	}
	id := datagramID{flow, info.FragID}
	id.flow.SrcPort, id.flow.DstPort = 0, 0
	if info.LaterFragment {
		ports, ok := t.newer[id]
		if !ok {
			ports = t.older[id]
		}
		flow.SrcPort, flow.DstPort = ports[0], ports[1]
		return flow
	}
	if len(t.newer) >= maxDatagramsInPieces {
		t.newer, t.older = t.older, t.newer
		clear(t.newer)
	}
	if t.newer == nil {
		t.newer = map[datagramID][2]uint16{}
	}
	t.newer[id] = [2]uint16{flow.SrcPort, flow.DstPort}
	return flow
}
