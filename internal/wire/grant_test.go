package wire

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAGrantFollowsAnAckThatReadsTheSameWithoutIt(t *testing.T) {
	plain := sampleAck.Append(nil)
	granted, got := sampleAck, Ack{}
	granted.Grant = Grant{Rate: 320_000, Train: 15400, Queue: 6400 * time.Microsecond, Overflow: 1, Idle: 0.2, Loss: 0.4, Contested: true}
	b := granted.Append(nil)
	if err := got.Parse(b); err != nil || got.Grant != granted.Grant || string(b[:len(plain)]) != string(plain) {
		t.Errorf("%x was read as %+v: %v", b, got, err)
	}
	if err := got.Parse(b[:len(b)-1]); err != nil || got.Grant != (Grant{}) {
		t.Errorf("a grant that was cut short was read as %+v: %v", got.Grant, err)
	}
}

func TestATimedChunkKeepsItsOffsetAndTellsHowLateItIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offset, at := rapid.Uint64Range(0, 1<<42).Draw(t, "offset"), rapid.Int64Range(-1<<60, 1<<60).Draw(t, "at")
		late := time.Duration(rapid.Int64Range(-2e9, 2e9).Draw(t, "late"))
		c := NewChunkHeader(offset, 2, true).Expected(at)
		got, timed := c.Late(at + int64(late))
		if c.Offset() != offset || c.ECN() != 2 || !c.Asks() || timed != (offset < 1<<40) || timed && (got-late).Abs() > 1<<timeShift {
			t.Fatalf("%#x is at %d, timed %t, and %v late", c, c.Offset(), timed, got)
		}
	})
}
