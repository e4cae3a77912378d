// Package protocol is what passes between a host and its fleet's authority: JSON over HTTPS, on the
// underlay. The host pins the authority's key, and proves its own with each request. docs/protocol.md specifies it.
package protocol

import (
	"fmt"
	"net/http"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
)

// The paths of the requests.
const (
	HelloPath   = "/v1/hello"
	JoinPath    = "/v1/join"
	LeavePath   = "/v1/leave"
	SyncPath    = "/v1/sync"
	RestorePath = "/v1/restore"
)

const (
	// MaxRequest bounds the body of a Join or a Sync, and MaxTransfer that of a Restore or of any reply.
	MaxRequest  = 64 << 10
	MaxTransfer = 16 << 20
	// PageBytes is the size at which a message takes no more Records.
	PageBytes = 1 << 20
	// PollTime is the longest that an authority holds a Sync for which it has no news.
	PollTime = 10 * time.Second
)

// Hello tells a host what it needs to make a key, and to prove that it has one.
type Hello struct {
	Curve    cert.Curve `json:"curve"`
	Exchange []byte     `json:"exchange"` // the authority's Diffie-Hellman public key
	// DryRuns says that it knows Join.DryRun. 0.2.0 would take that for a real join.
	DryRuns bool `json:"dry_runs,omitempty"`
}

// Join asks for a place in the fleet. Repeating it with the same key changes nothing more.
type Join struct {
	Secret []byte `json:"secret"` // the token's
	// IDToken is one of OpenID Connect, and takes the place of Secret.
	IDToken string `json:"id_token,omitempty"`
	Name    string `json:"name,omitempty"`
	// Hostname stands in for Name, and the authority may alter it to make it unique.
	Hostname string `json:"hostname,omitempty"`
	// Certificate is the PEM of a host that is in the network already, and keeps what that says.
	Certificate string `json:"certificate,omitempty"`
	// DryRun changes nothing. A request that would succeed is answered with the Policy and Invalid.
	DryRun bool `json:"dry_run,omitempty"`
}

// Leave ends an ephemeral host. Repeating it changes nothing more.
type Leave struct{}

// Sync reports a host's state, and asks for whatever is newer.
type Sync struct {
	Certificate string `json:"certificate"`
	Header      []byte `json:"header"` // of the policy in force
	// Stored says that both of those would outlast a restart.
	Stored   bool      `json:"stored"`
	Version  string    `json:"version"`
	Problems []Problem `json:"problems,omitempty"`
	// Nebula says that the host runs that, and that this is from its agent.
	Nebula bool `json:"nebula,omitempty"`
	// Sections are those of the shared rules that the host's program applies.
	Sections []policy.Section `json:"sections,omitempty"`
	Settings Settings         `json:"settings,omitzero"`
	// Own is absent if it would not fit.
	Own *policy.Own `json:"own,omitempty"`
	// Ledger is the Seq of the last Record that a lighthouse has stored. It is absent if the host keeps no ledger.
	Ledger *int64 `json:"ledger,omitempty"`
	// LedgerEmpty says that it has no Record at all, and so is no proof that the database has lost nothing.
	LedgerEmpty bool `json:"ledger_empty,omitempty"`
	// LedgerCopied says that its file is a copy, which may be as old as the database.
	LedgerCopied bool `json:"ledger_copied,omitempty"`
	// Time is the host's time of day.
	Time time.Time `json:"time,omitzero"`
	// Wait lets the authority hold the request for up to PollTime.
	Wait bool `json:"wait,omitempty"`
}

// Problem is one finding of a host's "laneway status".
type Problem struct {
	Check    string `json:"check"`
	Severity string `json:"severity"`
	Message  string `json:"message"`
	Fix      string `json:"fix,omitempty"`
}

// Update answers a Join or a Sync. What has not changed is left out.
type Update struct {
	Policy      []byte   `json:"policy,omitempty"`
	Certificate string   `json:"certificate,omitempty"`
	Records     []Record `json:"records,omitempty"` // for a lighthouse's ledger, in the order of Seq
	// MoreRecords says that these are not the last. A ledger that had lost some is not whole until it has those too.
	MoreRecords bool `json:"more_records,omitempty"`
	// Forgotten comes with Records. The ledger keeps each whose Until is later than this Unix time. 0.2.0 sends none.
	Forgotten *int64 `json:"forgotten,omitempty"`
	// Invalid has the fingerprints that the database blocks, perhaps ahead of the policy, and those on record that have expired.
	Invalid []string `json:"invalid,omitempty"`
	// These ask for a Restore, because the host has something that the authority's database has lost.
	WantPolicy bool `json:"want_policy,omitempty"`
	WantLedger bool `json:"want_ledger,omitempty"`
}

// HasNews reports whether there is anything in it.
func (u *Update) HasNews() bool {
	return u.Policy != nil || u.Certificate != "" || u.Records != nil || u.WantPolicy || u.WantLedger
}

// Record is a row of the authority's database, which a lighthouse keeps for it and cannot read.
type Record struct {
	ID     string `json:"id"`
	Seq    int64  `json:"seq"`
	Until  int64  `json:"until,omitempty"` // the Unix time after which it may be dropped, or 0
	Sealed []byte `json:"sealed"`
}

// IsLastPage reports whether a page has room for more, and so ends a ledger that is handed back.
func IsLastPage(page []Record) bool {
	size := 0
	for _, r := range page {
		size += len(r.Sealed)
	}
	return size < PageBytes
}

// StatusForeignLedger refuses a ledger of which no record opens.
const StatusForeignLedger = http.StatusUnprocessableEntity

// Restore hands an authority back what it may have lost: a policy, or else a page of a ledger.
type Restore struct {
	Policy  []byte   `json:"policy,omitempty"`
	Records []Record `json:"records,omitempty"`
}

// Refusal is the body of any reply but 200 OK.
type Refusal struct {
	Status int    `json:"-"`
	Reason string `json:"error"`
	// RetryAfter is the least that a host should wait, in seconds, if the authority is busy.
	RetryAfter int `json:"retry_after,omitempty"`
	// Stay says that no other authority would do better, so the host should keep its connection.
	Stay bool `json:"stay,omitempty"`
}

// Refuse makes a Refusal.
func Refuse(status int, format string, args ...any) *Refusal {
	return &Refusal{Status: status, Reason: fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string { return r.Reason }

// Final reports whether the same request would be refused again, by any authority.
func (r *Refusal) Final() bool {
	return r.Status < http.StatusInternalServerError && r.Status != http.StatusTooManyRequests
}
