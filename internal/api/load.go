package api

import "math"

// Load is how hard this host worked in the last second, or in up to ten if it is lightly loaded. It is zero while the daemon is idle.
type Load struct {
	Condition
	CPUs    float64 `json:"cpus"`            // that the daemon used
	CPUWait float64 `json:"cpu_wait"`        // seconds a second that its threads waited for one
	Links   []Link  `json:"links,omitempty"` // the busy ones

	SuperPackets SuperPackets `json:"super_packets,omitzero"`
}

// SuperPackets is those that the daemon has read, and whose length TCP chose.
type SuperPackets struct {
	Rate        float64 `json:"per_second"`
	MeanBytes   int     `json:"mean_bytes"`
	MinSegments int     `json:"tcp_min_tso_segs"` // 0 if unknown
}

// Link is a network interface, with all its traffic. Rates are in bits a second.
type Link struct {
	Name   string  `json:"name"`
	Speed  float64 `json:"speed,omitempty"`
	TxRate float64 `json:"tx_bits_per_second"`
	RxRate float64 `json:"rx_bits_per_second"`
	TxFull bool    `json:"tx_full"`
	RxFull bool    `json:"rx_full"`
}

// Condition is the part of its Load that a host tells its peers, so that either end can say why a transfer is slow.
type Condition struct {
	ShortOfCPU      bool `json:"short_of_cpu"`
	SocketDrops     bool `json:"socket_drops"` // datagrams overflowed its sockets
	SendLinkFull    bool `json:"send_link_full"`
	ReceiveLinkFull bool `json:"receive_link_full"`
	EarlyAck        bool `json:"early_ack"` // lanes.early_ack is on
	// The limits of tcp_wmem and tcp_rmem in bytes, or 0 if unknown.
	TCPSendBuffer    int `json:"tcp_send_buffer"`
	TCPReceiveBuffer int `json:"tcp_receive_buffer"`
}

func (c *Condition) flags() [5]*bool {
	return [...]*bool{&c.ShortOfCPU, &c.SocketDrops, &c.SendLinkFull, &c.ReceiveLinkFull, &c.EarlyAck}
}

// Pack gives the form on the wire: a byte of flags, then each buffer as a byte of 8 × log2(bytes).
func (c Condition) Pack() uint32 {
	size := func(bytes int) uint32 {
		return uint32(min(math.Round(8*math.Log2(float64(max(bytes, 1)))), math.MaxUint8))
	}
	packed := size(c.TCPSendBuffer)<<8 | size(c.TCPReceiveBuffer)<<16
	for bit, flag := range c.flags() {
		if *flag {
			packed |= 1 << bit
		}
	}
	return packed
}

// UnpackCondition undoes Pack, with the buffers right to within 5%. It ignores the bits that it does not know.
func UnpackCondition(packed uint32) Condition {
	size := func(code uint8) int { return int(math.Exp2(float64(code)/8)) &^ 1 } // so that code 0 stays 0
	c := Condition{TCPSendBuffer: size(uint8(packed >> 8)), TCPReceiveBuffer: size(uint8(packed >> 16))}
	for bit, flag := range c.flags() {
		*flag = packed>>bit&1 != 0
	}
	return c
}
