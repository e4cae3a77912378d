package summary

import "slices"

// Limit is what held a transfer back, by the verdict of "laneway status PEER". The numbers are stored, so new ones go at the end.
type Limit uint8

// Other is also any that this version does not know.
const (
	Other Limit = iota
	SenderCPU
	ReceiverCPU
	FullTrunk
	SilentPeer
)

var limits = [...]struct{ check, phrase string }{
	Other:       {"other", "another cause"},
	SenderCPU:   {"sender_cpu", "the sender's CPU"},
	ReceiverCPU: {"receiver_cpu", "the receiver's CPU"},
	FullTrunk:   {"trunk_share", "a full trunk"},
	SilentPeer:  {"peer_silent", "a silent peer"},
	{"unlimited", "nothing in the network"},
	{"paths_full", "full paths"},
	{"paths_left", "the paths left after a failure"},
	{"shared_link", "a shared link"},
	{"host_link", "a host's own link"},
	{"path_loss", "loss"},
	{"rate_cap", "a rate cap"},
	{"tcp_buffers", "TCP's buffers"},
	{"one_connection", "one connection on one path"},
	{"no_lanes", "a lack of lanes"},
	{"nebula", "a Nebula peer"},
	{"relayed", "a relay"},
}

// NumLimits is one more than the last.
const NumLimits = len(limits)

// LimitOf returns the one that a verdict's check names.
func LimitOf(check string) Limit {
	for i, l := range limits {
		if l.check == check {
			return Limit(i)
		}
	}
	return Other
}

// String returns the verdict's check.
func (l Limit) String() string { return limits[l].check }

// Phrase completes "limited by".
func (l Limit) Phrase() string { return limits[l].phrase }

// IsOwn reports whether it is of one pair of hosts, and not of the paths that they share with others.
func (l Limit) IsOwn() bool {
	return l == SilentPeer || slices.Contains([]string{"sender_cpu", "receiver_cpu", "host_link", "rate_cap", "tcp_buffers", "relayed"}, l.String())
}

// MarshalText is for JSON.
func (l Limit) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText undoes MarshalText.
func (l *Limit) UnmarshalText(text []byte) error {
	*l = LimitOf(string(text))
	return nil
}
