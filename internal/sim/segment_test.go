package sim

import (
	"strings"
	"testing"
	"time"

	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/sim/tcp"
)

func TestSegmentsAreWhatTheKernelWouldYield(t *testing.T) {
	w := New(1, 1)
	tr := w.AddTransfer(w.AddHost("a"), w.AddHost("b"), TransferOptions{})
	// Its sequence numbers wrap on the wire.
	sent := tcp.Segment{Seq: 1<<20 - 2000, Ack: 1, Length: 3*tr.mss + 1, Flags: packet.ACK, Stamp: 7, Echo: 5}
	sent.Blocks[0] = tcp.Range{Start: 10, End: 20}
	packets := offloadtest.Packets(tr.client.appendPacket(nil, &sent))
	for _, p := range packets {
		if !packettest.Valid(p) {
			t.Errorf("invalid: %x", p[:tcp.HeaderLen])
		}
		w.deliveredTCP(tr.To, offloadtest.Plain(p))
	}
	if got := tr.far.inbox; w.Faults() != nil || len(packets) != 4 || len(got) != 1 || got[0] != sent {
		t.Errorf("%d packets gave %+v, with faults %v", len(packets), got, w.Faults())
	}
}

func TestChecksCatchPlantedFaultsInTCP(t *testing.T) {
	const seqAt = offload.HeaderLen + tcpAt + 4
	for want, plant := range map[string]func(write []byte){
		"changed":      func(write []byte) { write[len(write)-1]++ },
		"were changed": func(write []byte) { write[seqAt+3]++ },
		"checksum":     func(write []byte) { write[0] = 0 },
		"nobody sent":  func(write []byte) { write[offload.HeaderLen+15]++ },
	} {
		w := New(1, 1)
		tr := w.AddTransfer(w.AddHost("a"), w.AddHost("b"), TransferOptions{})
		w.Run(time.Millisecond)
		write := tr.client.appendPacket(nil, &tcp.Segment{Seq: 1, Length: 100, Flags: packet.ACK})
		plant(write)
		w.deliveredTCP(tr.To, write)
		if err := w.Faults(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
