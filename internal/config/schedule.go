package config

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // for hosts and containers that have none
)

// Schedule is the times at which something applies. An empty one is always.
type Schedule []Period

// Period is the same hours on some days of each week, by the clocks of one place. It travels as JSON.
type Period struct {
	// Days has a bit for each time.Weekday on which it begins.
	Days uint8 `json:"days"`
	// From and To are minutes of the day. If To is not the later, it is on the next day.
	From int    `json:"from"`
	To   int    `json:"to"`
	Zone string `json:"zone"`
}

const everyDay, minutesInDay = 1<<7 - 1, 24 * 60

// Covers reports whether a time is in any of the periods.
func (s Schedule) Covers(t time.Time) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(p Period) bool { return p.covers(t) })
}

// zones has a *time.Location for each name that has been loaded.
var zones sync.Map

func loadZone(name string) (*time.Location, error) {
	if zone, ok := zones.Load(name); ok {
		return zone.(*time.Location), nil
	}
	zone, err := time.LoadLocation(name)
	if err == nil {
		zones.Store(name, zone)
	}
	return zone, err
}

// covers goes by what the clocks show, so an hour that they repeat counts twice, and one that they skip not at all.
func (p Period) covers(t time.Time) bool {
	zone, err := loadZone(p.Zone)
	if err != nil { // it is newer than this program, and a cap must not lift
		return true
	}
	t = t.In(zone)
	minute := 60*t.Hour() + t.Minute()
	today, yesterday := p.Days&(1<<t.Weekday()) != 0, p.Days&(1<<((t.Weekday()+6)%7)) != 0
	if p.From < p.To {
		return today && minute >= p.From && minute < p.To
	}
	return today && minute >= p.From || yesterday && minute < p.To
}

func period(v value) (Period, error) {
	o, err := narrowingObject(v, "schedule", "days", "hours", "time_zone")
	if err != nil {
		return Period{}, err
	}
	p, hours := Period{Days: everyDay}, [2]int{0, minutesInDay}
	refuseEmpty(o, "days", "hours")
	hasDays, hasHours := optional(o, "days", &p.Days, weekdays), optional(o, "hours", &hours, hourRange)
	if !hasDays && !hasHours {
		o.check(o.errorf("say when, with days, hours or both"))
	}
	required(o, "time_zone", &p.Zone, timeZone)
	p.From, p.To = hours[0], hours[1]
	return p, o.err()
}

// dashes are what a word processor makes of a hyphen.
var dashes = strings.NewReplacer("\u2013", "-", "\u2014", "-", " ", "")

// weekdays reads days and ranges of days, as a list or with commas.
func weekdays(v value) (days uint8, err error) {
	items, err := oneOrMore(text)(v)
	if err != nil {
		return 0, err
	}
	for item := range strings.SplitSeq(dashes.Replace(strings.Join(items, ",")), ",") {
		a, b, isRange := strings.Cut(item, "-")
		if !isRange {
			b = a
		}
		first, last := weekday(a), weekday(b)
		if first < 0 || last < 0 {
			return 0, v.errorf("expected days such as Mon-Fri or Sat, Sun, got %s", quote(item))
		}
		for day := first; day != last; day = (day + 1) % 7 {
			days |= 1 << day
		}
		days |= 1 << last
	}
	return days, nil
}

// weekday takes three or more letters of an English name, and returns -1 for anything else.
func weekday(name string) time.Weekday {
	for day := time.Sunday; day <= time.Saturday && len(name) >= 3; day++ {
		if strings.HasPrefix(strings.ToLower(day.String()), strings.ToLower(name)) {
			return day
		}
	}
	return -1
}

var hoursForm = regexp.MustCompile(`^(\d\d?)(?::([0-5]\d))?-(\d\d?)(?::([0-5]\d))?$`)

func hourRange(v value) (minutes [2]int, err error) {
	wrong := v.expected("two different times on a 24-hour clock, such as 08:00-19:00 or 22:00-06:00")
	m := hoursForm.FindStringSubmatch(dashes.Replace(v.word()))
	if m == nil {
		return minutes, wrong
	}
	for i := range minutes {
		hour, _ := strconv.Atoi(m[1+2*i])
		minute, _ := strconv.Atoi(m[2+2*i]) // 0 if it is left out
		minutes[i] = 60*hour + minute
	}
	if minutes[0] == minutes[1] || minutes[0] >= minutesInDay || minutes[1] > minutesInDay {
		return minutes, wrong
	}
	return minutes, nil
}

// timeZone refuses "Local", which would differ between hosts.
func timeZone(v value) (string, error) {
	name := v.word()
	if _, err := loadZone(name); err != nil || name == "" || strings.HasPrefix(strings.ToLower(name), "local") {
		return "", v.expected("the name of a time zone, such as Europe/Berlin or UTC")
	}
	return name, nil
}
