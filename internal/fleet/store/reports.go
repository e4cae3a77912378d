package store

import (
	"slices"
	"strings"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
)

const (
	// Heartbeat is how often a running authority writes its row.
	Heartbeat = time.Second
	// authoritySilence is how long after a heartbeat an authority still counts as running.
	authoritySilence = 10 * time.Second
)

// Authority is what a "fleet serve" last said of itself.
type Authority struct {
	ID        string            `json:"id"` // new for each run
	Addresses []config.HostPort `json:"addresses"`
	Seen      time.Time         `json:"seen"`
	Beats     uint64            `json:"beats"` // how often it has written its row
	Progress
}

// Phase says what an authority may do.
type Phase string

// The phases of one run.
const (
	CatchingUp Phase = "catching up" // it grants nothing, as its database may be an old one
	Signing    Phase = "signing"
	Stopped    Phase = "stopped"
)

// Progress says how far the changes to the database have got.
type Progress struct {
	Phase Phase `json:"phase"`
	// Published is the Head of which the policy numbered Serial takes account.
	Published int64  `json:"published"`
	Serial    uint64 `json:"serial"`
}

// Running reports whether the authority has lately been at work.
func (a *Authority) Running(now time.Time) bool {
	return a.Phase != Stopped && now.Sub(a.Seen).Abs() < authoritySilence
}

// Authorities returns all that have run.
func (tx *Tx) Authorities() ([]*Authority, error) {
	skew, err := tx.clockSkew()
	if err != nil {
		return nil, err
	}
	all, err := bodies[Authority](tx, `SELECT body FROM authorities ORDER BY id`)
	for _, a := range all {
		a.Seen = a.Seen.Add(-skew)
	}
	return all, err
}

// Addresses returns those of some authorities, sorted and without repeats.
func Addresses(authorities []*Authority) (all []config.HostPort) {
	for _, a := range authorities {
		all = append(all, a.Addresses...)
	}
	slices.SortFunc(all, func(a, b config.HostPort) int { return strings.Compare(a.String(), b.String()) })
	return slices.Compact(all)
}

// PutAuthority adds or replaces one.
func (tx *Tx) PutAuthority(a Authority) error {
	skew, err := tx.clockSkew()
	if err != nil {
		return err
	}
	a.Seen = a.Seen.Add(skew)
	body, err := encodeBody(a)
	if err != nil {
		return err
	}
	return tx.exec(`INSERT INTO authorities VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET body = excluded.body`, a.ID, body)
}

// DropAuthority forgets one.
func (tx *Tx) DropAuthority(id string) error {
	return tx.exec(`DELETE FROM authorities WHERE id = $1`, id)
}

// Report is what a host last told an authority. It is written when it changes, so Seen is old while all is well.
type Report struct {
	Host string `json:"host"`
	// Online holds only while that Authority runs.
	Online    bool      `json:"online"`
	Authority string    `json:"authority"`
	Seen      time.Time `json:"seen"`
	From      string    `json:"from"` // the far end of its connection
	Version   string    `json:"version"`
	Serial    uint64    `json:"serial"`
	Stored    bool      `json:"stored"` // as in protocol.Sync
	Issuer    string    `json:"issuer"` // of the certificate in use
	// SlowClock says that by the host's clock, a certificate that is signed now has not begun.
	SlowClock   bool               `json:"slow_clock,omitempty"`
	Fingerprint string             `json:"fingerprint"`
	Expires     time.Time          `json:"expires"`
	Problems    []protocol.Problem `json:"problems,omitempty"`
	Nebula      bool               `json:"nebula,omitempty"`
	Sections    []policy.Section   `json:"sections,omitempty"`
	Settings    protocol.Settings  `json:"settings,omitzero"`
	Own         *policy.Own        `json:"own,omitempty"`
}

// Reports returns the latest of each host that has made one, by the host's ID.
func (tx *Tx) Reports(now time.Time) (map[string]*Report, error) {
	return tx.reports(now, `SELECT body FROM reports`)
}

func (tx *Tx) reports(now time.Time, query string, args ...any) (map[string]*Report, error) {
	authorities, err := tx.Authorities()
	if err != nil {
		return nil, err
	}
	runs := map[string]*Authority{}
	for _, a := range authorities {
		runs[a.ID] = a
	}
	all, err := bodies[Report](tx, query, args...)
	reports := make(map[string]*Report, len(all))
	for _, r := range all {
		a := runs[r.Authority]
		if r.Online && a != nil {
			r.Seen = a.Seen
		}
		r.Online = r.Online && a != nil && a.Running(now)
		reports[r.Host] = r
	}
	return reports, err
}

// PutReport stores a report, unless the host has been dropped or another authority has heard from it since.
// One that is dated in the future comes from a clock that has been set back, and gives way.
func (tx *Tx) PutReport(r *Report) error {
	body, err := encodeBody(r)
	if err != nil {
		return err
	}
	skew, err := tx.clockSkew()
	if err != nil {
		return err
	}
	return tx.exec(`INSERT INTO reports SELECT id, $2, $3 FROM hosts WHERE id = $1
		ON CONFLICT (host) DO UPDATE SET seen_nanos = excluded.seen_nanos, body = excluded.body
		WHERE reports.seen_nanos <= excluded.seen_nanos OR reports.seen_nanos > $4 OR reports.body LIKE $5`,
		r.Host, r.Seen.Add(skew).UnixNano(), body, time.Now().Add(skew).UnixNano(), `%"authority":"`+r.Authority+`"%`)
}
