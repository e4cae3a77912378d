package repair

import (
	"testing"
	"time"
)

func size(bursts []Burst) (n int) {
	for _, b := range bursts {
		n += b.Size
	}
	return n
}

func TestUploadsToAHubOpenAsUsualTCPsWould(t *testing.T) {
	const segment, usual = 1300, 10 * 1300
	for streams := 1; streams <= 3; streams++ {
		l := newLink()
		l.Trains.Host, l.ToHub = &l.host, true
		for id := range streams {
			l.stream(uint64(1+id), 100, segment)
		}
		if sent := size(l.send(0)) + size(l.send(10*ms)); sent < streams*usual || sent > streams*usual*5/4 {
			t.Errorf("%d streams sent %d bytes before the hub had answered", streams, sent)
		}
		l.arriveAll()
		if sent := size(l.send(10*ms)) + size(l.send(10*ms)); sent < 4*usual {
			t.Errorf("%d streams sent %d bytes after an Ack with no grant", streams, sent)
		}
	}
}

func TestAHubsAnswerLapses(t *testing.T) {
	l := newLink()
	l.Trains.Host, l.ToHub = &l.host, true
	l.stream(1, 1, 1300)
	l.send(0)
	l.now = l.now.Add(20 * ms)
	l.arriveAll()
	l.now = l.now.Add(time.Minute)
	l.stream(2, 100, 1300)
	if sent := size(l.send(0)) + size(l.send(10*ms)); sent == 0 || sent > 16<<10 {
		t.Errorf("it sent %d bytes", sent)
	}
}

func TestSendersAnswerTheirFirstGrantsOutOfStep(t *testing.T) {
	const senders, rate, length = 200, 220e3, 22_000 // a train in each 100 ms
	var sent [4]int
	for i := range senders {
		l := newLink()
		l.Trains.Host, l.now = &l.host, l.now.Add(time.Second+time.Duration(i)*time.Microsecond)
		l.stream(1, 100, 1300)
		l.Trains.Follow(rate, length, false, 0, l.now)
		l.SetCrowded(true, l.now)
		for quarter := range sent {
			sent[quarter] += size(l.send(25 * ms))
		}
	}
	for _, bytes := range sent {
		if granted := senders * rate / 40; float64(bytes) < granted/2 || float64(bytes) > granted*3/2 {
			t.Fatalf("in each 25 ms they sent %v, and were granted %.0f", sent, granted)
		}
	}
}
