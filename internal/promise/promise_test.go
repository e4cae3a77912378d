package promise

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

var seeds = flag.Uint64("promise.seeds", 24, "how many worlds each property is tried in")

func eachSeed(t *testing.T, try func(t *testing.T, seed uint64)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			try(t, seed)
		})
	}
}

// drawWorld has data one way or both, and hosts that may be slow, small or lossy. Only one need have the switch on.
func drawWorld(t *testing.T, seed uint64) *world {
	sizes := [][]int{{6 << 20, 100}, {0, 6 << 20}, {3 << 20, 4 << 20}}[seed%3]
	w := newWorld(t, seed, sizes...)
	w.delay, w.rate = time.Duration(3+w.rand.IntN(60))*time.Millisecond, 2<<10+w.rand.IntN(20<<10)
	pick := func(values ...float64) float64 { return values[w.rand.IntN(len(values))] }
	for _, h := range w.hosts {
		h.kernelLoss, h.deviceLoss, h.pathLoss = pick(0, 0, 0.01), pick(0, 0, 0.01), pick(0, 0, 0.02)
		h.reads, h.memory, h.tcp.buffer = int(pick(1<<10, 1<<30)), int(pick(256<<10, MaxBytes, MaxBytes)), int(pick(16<<10, 128<<10, 1<<20))
	}
	for _, h := range w.hosts[:2-seed%4/3] {
		h.proven.Set(mono.Never)
	}
	if h := w.hosts[w.rand.IntN(2)]; w.rand.IntN(4) == 0 {
		h.on = false
		h.start()
	}
	w.hosts[0].tcp.open()
	return w
}

// harass inflicts faults that may cost time, and nothing else.
func (w *world) harass() {
	for range 6 {
		w.run(time.Duration(w.rand.IntN(400)) * time.Millisecond)
		h, until := w.hosts[w.rand.IntN(2)], w.now.Add(time.Duration(w.rand.IntN(1500))*time.Millisecond)
		switch w.rand.IntN(6) {
		case 0:
			h.cutUntil = until
		case 1: // its stream is given up
			h.waiting, h.flying, h.backlog = nil, nil, 0
		case 2:
			h.plainUntil = until
		case 3:
			h.readsFrom = until.Add(time.Duration(w.rand.IntN(2)) * 2 * idleTime)
		case 4: // a reload
			h.on = !h.on
			h.table.Switch(h.on)
		case 5: // an upgrade
			h.table.Pause()
			w.runUntil(10*time.Minute, func() bool { return h.table.Stats().Debtors == 0 })
			h.start()
		}
	}
}

func TestEveryByteArrivesWhateverIsLostOnTheWay(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := drawWorld(t, seed)
		w.harass()
		w.runUntil(10*time.Minute, w.closed)
		w.checkForgotten()
	})
}

// runUntil fails on a clean end with bytes missing.
func TestACrashEndsAConnectionWholeOrWithAReset(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := drawWorld(t, seed)
		w.run(time.Duration(w.rand.IntN(1500)) * time.Millisecond)
		h := w.hosts[w.rand.IntN(2)]
		owed := h.table.Stats().Debtors > 0
		h.kernelLoss, h.deviceLoss = 0, 0
		h.start()
		if w.runUntil(10*time.Minute, w.over); owed != h.tcp.gotReset {
			t.Errorf("bytes were owed: %v, and it was reset: %v", owed, h.tcp.gotReset)
		}
		w.checkForgotten()
	})
}

// plainWorld has one transfer on a path that is known to have room, and no faults.
func plainWorld(t *testing.T, size int) (w *world, sender, reader *host) {
	w = newWorld(t, 1, size, 0)
	w.hosts[0].proven.Set(mono.Never)
	w.hosts[0].tcp.open()
	return w, w.hosts[0], w.hosts[1]
}

func TestATransferGoesAtThePathsRateWhateverTheReadersWindow(t *testing.T) {
	const size = 20 << 20
	w, sender, _ := plainWorld(t, size)
	least := 4*w.delay + time.Duration(size/w.rate)*time.Millisecond
	if took := w.runUntil(time.Minute, w.closed); took > least*11/10 || sender.table.Stats().Resent != 0 {
		t.Errorf("it took %v, where %v would do: %+v", took, least, sender.table.Stats())
	}
}

func TestASlowStreamIsKeptFedAndSeldomAsked(t *testing.T) {
	w, sender, _ := plainWorld(t, 1<<20)
	w.rate = 100
	took := w.runUntil(time.Minute, w.closed)
	if least := (1 << 20) / 100 * time.Millisecond; took > least*11/10 || sender.asked > int(took/(20*time.Millisecond)) {
		t.Errorf("it took %v of %v, and was asked %d times", took, least, sender.asked)
	}
}

func TestNothingIsPromisedOnAShortPathOrForAShortMessage(t *testing.T) {
	for delay, size := range map[time.Duration]int{0: 1 << 20, 20 * time.Millisecond: heavyFrom - 1} {
		w, sender, _ := plainWorld(t, size)
		w.delay = delay
		if w.runUntil(time.Minute, w.closed); sender.table.Stats().Promised != 0 {
			t.Errorf("%d bytes at %v: %+v", size, delay, sender.table.Stats())
		}
	}
}

func TestPromisesBeginOnlyOnceThePathHasShownRoom(t *testing.T) {
	for name, c := range map[string]struct {
		rate, buffer int
		promises     bool
	}{
		"a crowd's share": {200, 128 << 10, false},
		"a fast path":     {100 << 10, 128 << 10, true},
		"a small window":  {100 << 10, 16 << 10, true},
	} {
		w, sender, reader := plainWorld(t, 1<<20)
		sender.proven.Set(0)
		w.rate, reader.tcp.buffer = c.rate, c.buffer
		w.runUntil(time.Minute, w.closed)
		if promised := sender.table.Stats().Promised; promised > 1<<19 != c.promises || promised > 0 != c.promises {
			t.Errorf("%s: %d bytes were promised", name, promised)
		}
	}
}

func TestAStoppedReaderHoldsTheSenderBack(t *testing.T) {
	w, sender, reader := plainWorld(t, 3*leastDebt)
	reader.readsFrom = w.now.Add(3 * time.Minute)
	w.run(3 * time.Minute)
	if s, r := sender.table.Stats(), reader.table.Stats(); s.Promised > leastDebt+uint64(reader.tcp.buffer) || r.Held < leastDebt/2 || s.Resent != 0 {
		t.Errorf("the sender has %+v, and the reader %+v", s, r)
	}
	w.runUntil(time.Second, w.closed)
}

func TestOneLostPacketIsAllThatIsSentAgain(t *testing.T) {
	w, sender, _ := plainWorld(t, 20<<20)
	sender.tcp.sacks, sender.peer.tcp.sacks = true, true
	w.run(150 * time.Millisecond)
	lost := len(sender.flying[0].raw)
	sender.flying = sender.flying[1:]
	w.runUntil(400*time.Millisecond, w.closed)
	if resent := int(sender.table.Stats().Resent); resent == 0 || resent > lost {
		t.Errorf("%d bytes were sent again for %d", resent, lost)
	}
}

func TestAResetWaitsBehindWhatWasPromised(t *testing.T) {
	w, sender, reader := plainWorld(t, 3*leastDebt)
	reader.reads = 10 << 10
	w.run(300 * time.Millisecond)
	promised := sender.tcp.una.minus(sender.tcp.first)
	sender.tcp.emit(sender.tcp.next, 0, packet.RST, 0)
	sender.tcp.dead = true
	if w.runUntil(2*time.Second, func() bool { return reader.tcp.gotReset }); reader.tcp.received() < promised {
		t.Errorf("%d of %d promised bytes arrived", reader.tcp.received(), promised)
	}
	w.checkForgotten()
}

func TestAReadersResetReachesTheSenderAtOnce(t *testing.T) {
	w, sender, reader := plainWorld(t, 3*leastDebt)
	reader.readsFrom = mono.Never
	w.run(time.Second)
	reader.tcp.emit(reader.tcp.next, 0, packet.RST, 0)
	reader.tcp.dead = true
	w.runUntil(w.delay+5*time.Millisecond, func() bool { return sender.tcp.gotReset && sender.table.Stats().Kept == 0 })
	w.checkForgotten()
}

func TestASenderIsResetOnceItsReaderHasLongBeenSilent(t *testing.T) {
	w, sender, _ := plainWorld(t, 1<<20)
	w.run(2*w.delay + 3*time.Millisecond)
	sender.cutUntil = mono.Never
	if took := w.runUntil(giveUpTime+time.Minute, func() bool { return sender.tcp.gotReset }); took < giveUpTime || sender.table.Stats().Abandoned != 1 {
		t.Errorf("after %v: %+v", took, sender.table.Stats())
	}
}

func TestAnUnknownOptionLeavesAConnectionUntouched(t *testing.T) {
	const multipath = 30
	w, sender, _ := plainWorld(t, 1<<20)
	syn := sender.yielded[0]
	offload.DescribeTCP(syn, 0, 0, 0, 0, false) // so that it has no checksum to follow the change
	syn[len(syn)-4], syn[len(syn)-3] = multipath, 4
	if w.runUntil(time.Minute, w.closed); sender.table.Stats().Promised != 0 {
		t.Errorf("%+v", sender.table.Stats())
	}
}

func TestBytesArriveOnAPathThatHasTurnedNarrow(t *testing.T) {
	w, sender, reader := plainWorld(t, 1<<20)
	w.run(2*w.delay + 3*time.Millisecond)
	sender.widest = mss - 1
	w.runUntil(3*time.Second, func() bool { return reader.tcp.gotFIN })
}

func TestAConnectionThatHasIdledIsAcknowledgedEarlyAtOnce(t *testing.T) {
	w, sender, _ := plainWorld(t, 1<<20)
	cwnd := sender.tcp.cwnd
	sender.tcp.idlesUntil = w.now.Add(6 * idleTime)
	w.run(6*idleTime + 5*time.Millisecond)
	if promised := int(sender.table.Stats().Promised); promised <= cwnd {
		t.Errorf("%d bytes are promised", promised)
	}
	w.runUntil(time.Second, w.closed)
	w.runUntil(4*time.Second, func() bool { return len(sender.table.conns) == 0 })
}

func TestALedgerOfAnotherHostResetsNothing(t *testing.T) {
	w, sender, reader := plainWorld(t, 1<<20)
	w.run(2*w.delay + 3*time.Millisecond)
	copy(reader.ledger, sender.ledger)
	if reader.start(); reader.table.Stats().Abandoned != 0 {
		t.Errorf("%+v", reader.table.Stats())
	}
}

// FuzzPackets has a peer, or a program with a raw socket, say anything in the middle of a transfer.
func FuzzPackets(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 0x50, packet.ACK, 1, 0, 0, 0, 0xe5, 0xb0, 1, 2, 3}, false)
	f.Add([]byte{0, 0, 9, 0, 0, 0, 0, 9, 0x80, packet.ACK | packet.FIN, 0, 0, 0, 0, 0, 0, 1, 1, optionSACK, 10, 0, 0, 0, 0, 255, 0, 0, 0}, true)
	f.Fuzz(func(t *testing.T, tcp []byte, leaves bool) {
		w, h, _ := plainWorld(t, 1<<20)
		w.run(3 * w.delay)
		h.kernelLoss = 1
		flow, base := h.tcp.flow.Reverse(), [2]seq{h.tcp.expects, h.tcp.first}
		if leaves {
			flow, base = h.tcp.flow, [2]seq{h.tcp.next, h.tcp.expects}
		}
		raw := packet.AppendIPHeader(make([]byte, offload.HeaderLen), &flow, 4+len(tcp))
		offload.DescribeTCP(raw, 0, 0, 0, 0, false)
		raw = be.AppendUint16(be.AppendUint16(raw, flow.SrcPort), flow.DstPort)
		for i := 0; i < len(base) && len(tcp) >= 4; i, tcp = i+1, tcp[4:] {
			raw = be.AppendUint32(raw, uint32(base[i])+be.Uint32(tcp))
		}
		if raw = append(raw, tcp...); leaves {
			h.send(raw)
		} else {
			_ = h.table.Deliver([][]byte{raw}, discard{}, w.now)
		}
		for range 20 {
			w.now = w.now.Add(time.Minute)
			h.table.Expire(w.now, h.sendAll)
		}
		if h.table.Sweep(w.now.Add(time.Minute)); h.table.Stats().Kept+h.table.Stats().Held != 0 {
			t.Errorf("something is left: %+v", h.table.Stats())
		}
	})
}

type discard struct{}

func (discard) Deliver([][]byte) error { return nil }
