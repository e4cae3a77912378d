package config

import (
	"strings"
	"testing"
	"time"
)

func scheduleOf(t *testing.T, text string) Schedule {
	t.Helper()
	rules, err := ParseSharedRules("r.yml", []byte("trunks:\n- {from: a, to: b, rate: 9 Gbit/s, schedule: "+text+"}"))
	if err != nil {
		t.Fatal(err)
	}
	return rules.Trunks[0].Schedule
}

func TestAScheduleGoesByTheClocksOfItsZone(t *testing.T) {
	const office = "{days: Mon-Fri, hours: 08:00-19:00, time_zone: America/Los_Angeles}"
	for _, c := range []struct {
		schedule string
		in, out  []string // UTC, in 2027
	}{
		// Summer time begins there on Sunday, 14 March.
		{office, []string{"03-12 16:00", "03-13 02:59", "03-15 15:00"}, []string{"03-12 15:59", "03-13 03:00", "03-13 20:00", "03-15 14:59", "03-16 02:00"}},
		{"{days: [fri], hours: 22:00 \u2013 6:00, time_zone: UTC}", []string{"03-12 22:00", "03-13 05:59"}, []string{"03-12 05:00", "03-13 06:00", "03-13 22:00"}},
		{"{days: 'Saturday-Mon, Wed', time_zone: UTC}", []string{"03-13 00:00", "03-15 23:59", "03-17 12:00"}, []string{"03-12 23:59", "03-16 00:00"}},
		{"[{hours: 1-2, time_zone: UTC}, {hours: 23-24, time_zone: UTC}]", []string{"03-12 01:30", "03-12 23:59"}, []string{"03-12 00:00"}},
		{"{hours: 02:00-03:00, time_zone: Europe/Berlin}", []string{"10-31 00:30", "10-31 01:30"}, []string{"03-28 00:59", "03-28 01:00", "10-31 02:00"}},
	} {
		s := scheduleOf(t, c.schedule)
		for i, text := range append(c.in, c.out...) {
			at, err := time.Parse("2006-01-02 15:04", "2027-"+text)
			if err != nil || s.Covers(at) != (i < len(c.in)) {
				t.Errorf("%s covers %s: %t, %v", c.schedule, text, s.Covers(at), err)
			}
		}
	}
}

func TestAMistakeInACapIsRefusedWithItsLine(t *testing.T) {
	const whole = "from: a, to: b, rate: 1 Gbit/s"
	for fields, want := range map[string]string{
		"from: a, rate: 1 Gbit/s":                                    "r.yml:2: trunks[0]: to is missing",
		"from: any, to: b, rate: 1 Gbit/s":                           "from: expected the name of a group",
		"from: [a, c], to: b, rate: 1 Gbit/s":                        "from: expected",
		"from: a, to: b, rate: 1 GB/s":                               "rate: expected a rate in bits",
		whole + ", shedule: x":                                       "shedule: unknown key",
		whole + ", schedule: ":                                       "schedule: is empty",
		whole + ", schedule: {hours: 8-19}":                          "time_zone is missing",
		whole + ", schedule: {time_zone: UTC}":                       "say when",
		whole + ", schedule: {hours: 8-19, days: , time_zone: UTC}":  "days: is empty",
		whole + ", schedule: {hours: 8-19, time_zone: Local}":        "expected the name of a time zone",
		whole + ", schedule: {hours: 8-19, time_zone: Europe/Berln}": "expected the name of a time zone",
		whole + ", schedule: {hours: 8am-7pm, time_zone: UTC}":       "hours: expected two different times",
		whole + ", schedule: {hours: 8-25, time_zone: UTC}":          "hours: expected two different times",
		whole + ", schedule: {days: Mo-Fr, time_zone: UTC}":          `expected days such as Mon-Fri or Sat, Sun, got "Mo-Fr"`,
		whole + "}\n- {" + whole:                                     "r.yml:3: trunks[1]: would never apply",
	} {
		if _, err := ParseSharedRules("r.yml", []byte("trunks:\n- {"+fields+"}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, where %q was due", fields, err, want)
		}
	}
}
