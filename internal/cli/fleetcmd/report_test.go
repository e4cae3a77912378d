package fleetcmd

import (
	"testing"
	"time"
)

func TestParseMoment(t *testing.T) {
	now := time.Date(2027, 1, 10, 9, 30, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]string{
		"12h": "01-09 21:30", " 7d ": "01-03 09:30", "1h30m": "01-10 08:00", "20:00": "01-09 20:00", "8:15": "01-10 08:15",
		"2027-01-09": "01-09 00:00", "2027-01-09 20:00": "01-09 20:00", "2027-01-09T20:00:00Z": "01-09 21:00", "2030-01-01": "01-10 09:30",
		"12": "", "-3h": "", "d": "", "last night": "", "": "", "99999999d": "",
	} {
		got, err := parseMoment(text, now, now)
		if (err != nil) != (want == "") || err == nil && got.Format("01-02 15:04") != want {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}
