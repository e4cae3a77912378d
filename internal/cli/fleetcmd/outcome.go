package fleetcmd

import (
	"encoding/json"
	"net/netip"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/store"
)

// outcome is what --json prints for a command that has no form of its own, also if it fails. Fields are added but never renamed.
type outcome struct {
	OK    bool   `json:"ok"`
	Error string `json:"error,omitempty"`
	// Messages has the lines that the command would have printed, and Warnings those that it prints on standard error.
	Messages []string `json:"messages,omitempty"`
	Warnings []string `json:"warnings,omitempty"`

	Public string       `json:"public,omitempty"` // a token with no secret
	Token  *tokenJSON   `json:"token,omitempty"`
	Tokens *[]tokenJSON `json:"tokens,omitempty"`
	// Hosts are those that have been revoked, or given other groups.
	Hosts  []hostJSON         `json:"hosts,omitempty"`
	Rules  *string            `json:"rules,omitempty"`
	Change *admin.RulesChange `json:"change,omitempty"`
	// Spread is of the policy that has the change, or of the last stage of "rotate-ca".
	Spread *spread `json:"spread,omitempty"`
	// Tried has the online hosts that have been given other settings.
	Tried  []admin.HostStatus `json:"tried,omitempty"`
	CAs    []caJSON           `json:"cas,omitempty"`
	Backup string             `json:"backup,omitempty"`
	File   string             `json:"file,omitempty"` // of "export"
}

type tokenJSON struct {
	ID             string         `json:"id"`
	Secret         string         `json:"secret,omitempty"` // what "join" takes, shown only as it is made
	Name           string         `json:"name,omitempty"`
	Groups         []string       `json:"groups"`
	UnsafeNetworks []netip.Prefix `json:"unsafe_networks,omitempty"`
	LifetimeS      float64        `json:"lifetime_s"`
	Ephemeral      bool           `json:"ephemeral"`
	Expires        time.Time      `json:"expires"`
	Uses           int            `json:"uses"`
	Used           int            `json:"used"`
	Withdrawn      bool           `json:"withdrawn"`
	Until          time.Time      `json:"until,omitzero"`
	Replaces       bool           `json:"replaces,omitempty"` // the host with that Name
}

func describeToken(t *store.Token) *tokenJSON {
	return &tokenJSON{
		ID: t.ID(), Name: t.Name, Groups: append([]string{}, t.Groups...), UnsafeNetworks: t.UnsafeNetworks, LifetimeS: t.Lifetime.Seconds(),
		Ephemeral: t.Ephemeral, Expires: t.Expires, Uses: t.Uses, Used: t.Used, Withdrawn: t.Withdrawn, Until: t.Until, Replaces: t.Replaces != "",
	}
}

type hostJSON struct {
	Name    string     `json:"name"`
	Address netip.Addr `json:"address"`
	Groups  []string   `json:"groups"`
}

func (o *outcome) addHost(h *store.Host) {
	o.Hosts = append(o.Hosts, hostJSON{h.Current.Name, h.Current.Addrs[0], append([]string{}, h.Current.Groups...)})
}

type spread struct {
	Serial uint64 `json:"serial,omitempty"`
	admin.Tally
}

type caJSON struct {
	Fingerprint string        `json:"fingerprint"`
	Name        string        `json:"name"`
	State       store.CAState `json:"state"`
	Expires     time.Time     `json:"expires"`
}

// noteCAs lists those that are trusted now, if the database can be read.
func (f *fleet) noteCAs() {
	trust, err := store.Read(f.ctx, f.Store, (*store.Tx).Trust)
	if err != nil {
		return
	}
	for _, ca := range trust.CAs {
		if c, err := ca.Cert(); err == nil && ca.State != store.CARetired {
			f.outcome.CAs = append(f.outcome.CAs, caJSON{ca.Fingerprint, c.Name(), ca.State, c.NotAfter().UTC()})
		}
	}
}

// form says how a command answers.
type form uint8

const (
	asText      form = iota
	asJSON           // which is yet to be printed
	printedJSON      // in the command's own shape
)

// printJSON is for a command that has a shape of its own.
func printJSON[T any](f *fleet, value T) error {
	f.form = printedJSON
	encoder := json.NewEncoder(f.Cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// finish prints the outcome, if that is wanted.
func (f *fleet) finish(failure error) error {
	if f.form != asJSON {
		return nil
	}
	if f.outcome.OK = failure == nil; failure != nil {
		f.outcome.Error = failure.Error()
	}
	return printJSON(f, f.outcome)
}
