package chaos

import (
	"testing"

	"laneway/internal/lab/traffic"
)

func TestOnlyAFailureAsItsHostInUserSpaceIsKilledIsExcused(t *testing.T) {
	reset := traffic.StreamResult{Sent: 5, Received: 2, Error: "reset", Elapsed: 60 * sec}
	reset.Long = []traffic.Gap{{At: 10 * sec, Length: 50 * sec}}
	for name, c := range map[string]struct {
		change func(*Record, *Transfer)
		held   bool
	}{
		"as it is":              {func(*Record, *Transfer) {}, true},
		"with a TUN device":     {func(r *Record, _ *Transfer) { r.Hosts[0].Userspace = false }, false},
		"in a pause":            {func(r *Record, _ *Transfer) { r.Faults[0].Kind = Pause }, false},
		"after the restart":     {func(_ *Record, t *Transfer) { t.At = 13 * sec }, false},
		"with a clean end":      {func(_ *Record, t *Transfer) { t.Error = "" }, false},
		"with a wrong byte":     {func(_ *Record, t *Transfer) { t.Corrupt = true }, false},
		"after a stall earlier": {func(_ *Record, t *Transfer) { t.Long = []traffic.Gap{{At: sec, Length: 4 * sec}} }, false},
	} {
		r := clean()
		r.Hosts[0].Userspace, r.Faults, r.Transfers[0].StreamResult = true, []Fault{{Kind: Kill, Host: "l1", At: 10 * sec, For: 2 * sec}}, reset
		if c.change(r, &r.Transfers[0]); r.failover().Held() != c.held {
			t.Errorf("%s: %q", name, r.failover().Violations)
		}
	}
}

func TestWhatAFrameCarriesIsJudged(t *testing.T) {
	frame := func(kind byte) []byte {
		b := make([]byte, 2*headerLen+tagLen)
		b[0], b[1], b[headerLen] = 0x10|typeData, subtypeRelay, 0x10|kind
		return b
	}
	w := WireRecorder{opensFrames: true}
	w.see(0, 1, frame(typeData))
	w.see(0, 1, frame(typeLaneData))
	if len(w.Foreign) != 1 || w.Foreign["type 7, subtype 0"] != 1 {
		t.Errorf("it found %v", w.Foreign)
	}
}
