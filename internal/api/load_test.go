package api

import "testing"

func FuzzCondition(f *testing.F) {
	f.Add(Condition{ShortOfCPU: true, ReceiveLinkFull: true, TCPSendBuffer: 4 << 20, TCPReceiveBuffer: 6 << 20}.Pack())
	f.Add(^uint32(0))
	f.Fuzz(func(t *testing.T, packed uint32) {
		c := UnpackCondition(packed)
		if c.TCPSendBuffer < 0 || c.TCPReceiveBuffer < 0 || min(c.TCPSendBuffer, c.TCPReceiveBuffer) > 1000 && c.Pack() != packed&0xffff1f {
			t.Errorf("%#x is %+v, which packs as %#x", packed, c, c.Pack())
		}
	})
}
