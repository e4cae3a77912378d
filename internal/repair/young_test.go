package repair

import "testing"

// carry sends for a moment, acknowledges what left, and returns it.
func (l *link) carry() []Burst {
	from := l.seq
	bursts := l.send(ms / 10)
	if l.now = l.now.Add(ms / 10); l.seq > from {
		l.arrive(from, l.seq)
	}
	return bursts
}

func TestAYoungStreamDoesNotWaitForAnOldOnesTurn(t *testing.T) {
	l := newLink()
	old := l.stream(1, 400, 60000)
	for old.end < 4<<20 {
		l.carry()
	}
	young := l.stream(2, 40, 3000)
	for sent := old.end; young.hasWork(); l.carry() {
		if old.end > sent {
			t.Fatalf("the old stream was served when the young one had sent %d bytes", young.end)
		}
	}
}

func TestASuccessionOfYoungStreamsStarvesNoOldOne(t *testing.T) {
	l := newLink()
	old, young := l.stream(1, 400, 60000), l.stream(2, 10, 3000)
	const streams = 300
	for id := uint64(3); id < streams; l.carry() {
		for ; l.turns.len() < 3 || !young.hasWork(); id++ {
			young = l.stream(id, 20, 3000)
		}
	}
	if others := uint64(streams * 20 * 3000); old.end < others/4 {
		t.Errorf("the old stream sent %d bytes beside %d", old.end, others)
	}
}
