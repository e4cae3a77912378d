package daemon

import (
	"laneway/internal/api"
	"laneway/internal/trunk"
)

func describeTrunks(trunks []trunk.Status) []api.Trunk {
	described := make([]api.Trunk, len(trunks))
	for i, t := range trunks {
		described[i] = api.Trunk{Prefix: t.Prefix, RTTMillis: api.Millis(t.RoundTrip), Peers: t.Peers, Tx: describeTrunkFlow(t.Out), Rx: describeTrunkFlow(t.In)}
	}
	return described
}

func describeTrunkFlow(f trunk.Flow) *api.TrunkFlow {
	if f.Hosts == 0 {
		return nil
	}
	return &api.TrunkFlow{Hosts: f.Hosts, Budget: 8 * f.Budget, Rate: 8 * f.Rate, QueueMillis: api.Millis(f.Queue), Loss: f.Loss, Contested: f.Contested}
}
