package packet

// TrialByte is all that a trial carries. That is a UDP datagram with a TTL of 1, by which the daemon finds where netfilter steers its own.
const TrialByte = 0xf7

// IsTrial reports whether a parsed packet is one.
func IsTrial(b []byte, info *Info) bool {
	const ttl, hopLimit = 8, 7
	if len(b) != info.L4+UDPHeaderLen+1 || info.Proto != UDP || info.LaterFragment || b[len(b)-1] != TrialByte {
		return false
	} else if info.V6 {
		return b[hopLimit] == 1
	}
	return b[ttl] == 1
}
