package packet

// The values of the ECN field, which is the low two bits of the TOS byte (RFC 3168). The DSCP is the other six.
const (
	NotECT = iota
	ECT1
	ECT0
	CE
)

// TOS returns IPv4's type of service, or IPv6's traffic class. b must hold an IP header.
func TOS(b []byte) uint8 {
	if b[0]>>4 == 6 {
		return uint8(be.Uint16(b) >> 4)
	}
	return b[1]
}

// ECN returns the ECN field. b must hold an IP header.
func ECN(b []byte) uint8 { return TOS(b) & CE }

// SetECN changes the ECN field, and IPv4's checksum with it (RFC 1624). b must hold an IP header.
func SetECN(b []byte, ecn uint8) {
	if b[0]>>4 == 6 {
		b[1] = b[1]&^(CE<<4) | ecn<<4
		return
	}
	old := be.Uint16(b)
	b[1] = b[1]&^CE | ecn
	be.PutUint16(b[10:], ^fold(uint64(^be.Uint16(b[10:]))+uint64(^old)+uint64(be.Uint16(b))))
}
