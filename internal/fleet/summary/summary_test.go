package summary

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

var compared = cmp.Options{cmpopts.EquateComparable(netip.Addr{}), cmpopts.EquateEmpty()}

func example() Summary {
	return Summary{Ongoing: true, Lag: time.Second, Span: time.Minute, Busy: 40 * time.Second, ShortOfCPU: 1500 * time.Millisecond, Rows: []Row{
		{Peer: netip.MustParseAddr("10.76.0.9"), Outbound: true, Bytes: 1 << 40, Packets: 7, Lost: 1, Queue: 6300 * time.Microsecond, Paths: Paths{Dead: 2, DeadPath: ":1->192.0.2.1:2"}},
		{Peer: netip.MustParseAddr("fd00::1"), Limits: [NumLimits]time.Duration{Other: time.Second, FullTrunk: time.Hour}, Paths: Paths{Timed: 9, Slow: 2, Recovered: 1, SlowRate: 3, UsualRate: 40, SlowPath: "relay"}},
	}}
}

func TestSummarySurvivesTheWireAndALaterVersionsFields(t *testing.T) {
	want := example()
	var got Summary
	if err := got.Parse(AppendBytes(AppendNumber(want.Append(nil), 90, 1), 91, "new")); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(want, got, compared); diff != "" {
		t.Error(diff)
	}
	if err := got.Parse(AppendBytes(nil, inboundField, AppendNumber(nil, limitField, 10<<8|200))); err != nil || got.Rows[0].Limits[Other] != time.Second {
		t.Errorf("a limit that is not known gives %+v, %v", got, err)
	}
}

func TestDraftOfAHubFitsAndKeepsEveryByte(t *testing.T) {
	var d Draft
	now := time.Now()
	const peers = 3 * maxKinds
	for i := range peers {
		row := Row{
			Peer: netip.AddrFrom16([16]byte{0xfd, 14: byte(i >> 8), 15: byte(i)}), Outbound: i%2 == 0, Bytes: uint64(peers - i),
			Paths: Paths{Dead: 1, DeadPath: strings.Repeat("x", 500)},
		}
		d.Add(Kind{Groups: fmt.Sprint(i)}, &row, now.Add(-time.Minute), now)
	}
	d.Busy(now.Add(-9*time.Second), now.Add(-7*time.Second), true, 0)
	d.Busy(now.Add(-4*time.Second), now.Add(-3*time.Second), false, 0)
	encoded, end := d.Take(now)
	var s Summary
	if err := s.Parse(encoded); err != nil {
		t.Fatal(err)
	}
	var sum Row
	for i := range s.Rows {
		sum.add(&s.Rows[i])
	}
	if sum.Bytes != peers*(peers+1)/2 || sum.Paths.Dead != peers || s.Rows[0].Bytes < peers {
		t.Errorf("%d rows have %d bytes and %d dead paths, and begin with %+v", len(s.Rows), sum.Bytes, sum.Paths.Dead, s.Rows[0])
	}
	if now.Sub(end) != 3*time.Second || s.Span != 6*time.Second || s.Busy != 3*time.Second || s.ShortOfCPU != 2*time.Second {
		t.Errorf("it ended %v ago, with %v, %v and %v", now.Sub(end), s.Span, s.Busy, s.ShortOfCPU)
	}
	if !s.Ongoing || d.hasNews() {
		t.Error("a transfer that goes on is not told of once")
	}
	if d.Quiet(); !d.hasNews() {
		t.Error("its end is not news")
	}
	if again, _ := d.Take(now); again != nil {
		t.Errorf("the next has %d bytes", len(again))
	}
}

func TestDraftThatNobodyTakesBeginsAgain(t *testing.T) {
	var d Draft
	at := time.Now()
	for range 3 * MaxAge / time.Minute {
		d.Add(Kind{}, &Row{Bytes: 1}, at, at.Add(time.Minute))
		d.Busy(at, at.Add(time.Minute), false, 0)
		at = at.Add(time.Minute)
	}
	var s Summary
	encoded, _ := d.Take(at)
	if err := s.Parse(encoded); err != nil || s.Span == 0 || s.Span > MaxAge || s.Rows[0].Bytes != uint64(s.Span/time.Minute) {
		t.Errorf("%+v, %v", s, err)
	}
}

func FuzzParse(f *testing.F) {
	s := example()
	f.Add(s.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var s Summary
		if s.Parse(b) != nil {
			return
		}
		if len(s.Rows) > maxRows || s.ShortOfCPU < 0 || s.ShortOfCPU > s.Busy || s.Busy > s.Span {
			t.Errorf("it takes %+v", s)
		}
		for _, r := range s.Rows {
			if r.Held() < 0 || r.Queue < 0 || len(r.Paths.DeadPath) > maxPathText {
				t.Errorf("it takes %+v", r)
			}
		}
	})
}
