package doctor

import (
	"cmp"
	"slices"

	"laneway/internal/api"
)

// IsTransfer reports whether traffic of so many bits and packets a second has a verdict.
func IsTransfer(rate, packetRate float64) bool {
	return rate >= leastRate && rate >= 8*ackSize*packetRate
}

// Limit names what Verdict would blame for a transfer to or from a peer, but takes no sample, which costs every packet a count.
// So each lane's heavy flows are taken to be equal, and of TCP. The check "cpu" becomes "sender_cpu" or "receiver_cpu".
func Limit(h api.Host, p api.Peer, outbound bool, rate, packetRate float64) string {
	view := receiving
	if outbound {
		view = sending
	}
	d := view(h, p)
	d.guessFlows(rate, packetRate)
	cause, explained := d.cause()
	switch {
	case explained:
		return cause.Check
	case d.to.ShortOfCPU:
		return "receiver_cpu"
	case d.from.ShortOfCPU:
		return "sender_cpu"
	}
	return d.unknown().Check
}

// guessFlows shares a rate among the lanes by their own.
func (d *direction) guessFlows(rate, packetRate float64) {
	var sum float64
	for _, l := range append([]api.Lane{d.peer.Base}, d.peer.Lanes...) {
		laneRate, flows := l.RxRate, l.RxFlows
		if d.outbound {
			laneRate, flows = l.TxRate, l.Flows
		}
		if flows > 0 && laneRate > 0 {
			d.flows, sum = append(d.flows, slices.Repeat([]api.Flow{{Lane: l.Number, Rate: laneRate / float64(flows)}}, min(flows, api.MaxFlows))...), sum+laneRate
		}
	}
	if d.rate = rate; sum == 0 {
		d.flows, sum = []api.Flow{{Rate: rate}}, rate
	}
	for i := range d.flows {
		f := &d.flows[i]
		f.Proto, f.Rate, f.PacketRate = "tcp", rate*f.Rate/sum, packetRate*f.Rate/sum
	}
	slices.SortFunc(d.flows, func(a, b api.Flow) int { return cmp.Compare(b.Rate, a.Rate) })
}
