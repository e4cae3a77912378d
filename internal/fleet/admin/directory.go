package admin

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// Network is what a CA's directory tells of the network as a whole.
type Network struct {
	CA          *pki.Signer
	OtherCAs    []cert.Certificate
	Overlay     netip.Prefix
	Lighthouses []policy.Lighthouse
	Cipher      config.Cipher
}

// Found fills an empty database from a CA's directory, and does nothing to any other. lost says that
// the directory has had a database before, so that the lighthouses may know more.
func (a Admin) Found(ctx context.Context, keys *keyring.Keyring, n Network, r Records, lost bool) error {
	return a.Store.Update(ctx, func(tx *store.Tx) error {
		if _, err := tx.Trust(); !errors.Is(err, store.ErrEmpty) {
			return err
		}
		if !lost { // or the ledgers have these entries
			tx.ActAs(a.By)
			tx.Log(store.Entry{Action: store.ActionFound, Detail: "the network " + n.Overlay.String()})
			tx.ActAs(byDirectory)
		}
		// These settings have no time of change, so any from a lighthouse outrank them.
		trust := &store.Trust{Key: keys.Public(), Network: n.Overlay, CAs: []store.CA{keys.Entry(n.CA, store.CASigning)}}
		trust.AddForeign(n.OtherCAs, time.Time{})
		if err := tx.PutTrust(trust); err != nil {
			return err
		}
		if err := a.importRecords(tx, r); err != nil {
			return err
		}
		rules := &policy.Rules{Cipher: n.Cipher, Lighthouses: n.Lighthouses}
		if err := writeFirstRules(tx, rules); err != nil {
			return err
		}
		if err := tx.PutRules(rules); err != nil {
			return err
		}
		return tx.SetRestored(lost)
	})
}

const firstRules = `# The rules that every host of the fleet shares. Publish a change with: laneway fleet policy FILE

# Each lighthouse, with the real addresses at which the other hosts reach it.
lighthouses:
%s
# Hosts that carry the traffic of those that cannot reach each other. Left blank, they are the lighthouses. [] is none.
relays:
%s
# These add to the firewall rules in each host's own files, and are written as those are.
firewall:
  inbound: []

# Keys of a host's own configuration, for each host whose files do not set them.
settings:
#  tun: {mtu: 1400}

# Caps on what all the hosts of one group together send to those of another.
trunks:
#  - {from: site-a, to: site-b, rate: 9 Gbit/s}

# Rules and settings for the hosts of one group alone.
groups:
#  files:
#    inbound:
#      - {proto: tcp, port: 445, group: render}
#    settings:
#      lanes: {stripe: true}
`

func writeFirstRules(tx *store.Tx, rules *policy.Rules) error {
	var lighthouses strings.Builder
	for _, l := range rules.Lighthouses {
		rules.Relays = append(rules.Relays, l.Addr)
		name := l.Addr.String()
		at, err := tx.HostsAt(l.Addr)
		if err != nil {
			return err
		}
		if len(at) == 1 && pki.CheckName(at[0].Current.Name) == nil {
			name = at[0].Current.Name
		}
		fmt.Fprintf(&lighthouses, "  %s: %s\n", name, strings.ReplaceAll(fmt.Sprintf("%q", l.Remotes), " ", ", "))
	}
	if len(rules.Lighthouses) == 0 {
		lighthouses.WriteString("#  north: [\"192.0.2.1:4242\"]\n")
	}
	cipher := ""
	if rules.Cipher != config.CipherAES {
		cipher = fmt.Sprintf("\n# For the configuration of each host that joins.\ncipher: %s\n", rules.Cipher)
	}
	rules.Text = fmt.Sprintf(firstRules, &lighthouses, cipher)
	return nil
}

// DropOtherCAs ends the trust in the CAs of others that have not been added since their drop. It need not wait for the database
// to catch up: a drop outlasts any merge, and with Changed as it was, this list of CAs outranks no later one.
func (a Admin) DropOtherCAs(ctx context.Context, drops policy.Drops) error {
	return a.Store.Update(ctx, func(tx *store.Tx) error {
		trust, err := tx.Trust()
		if err != nil {
			return err
		}
		tx.ActAs(byDirectory)
		for _, fingerprint := range trust.Outdated(drops) {
			trust.Drop([]string{fingerprint}, drops[fingerprint])
		}
		return tx.PutTrust(trust)
	})
}

// ChangeOtherCAs trusts some CAs of others, and drops some.
func (a Admin) ChangeOtherCAs(ctx context.Context, add []cert.Certificate, drop []string) (head int64, err error) {
	return a.Grant(ctx, func(tx *store.Tx) error {
		trust, err := tx.Trust()
		if err != nil {
			return err
		}
		trust.AddForeign(add, a.Now())
		trust.Drop(drop, a.Now())
		trust.Changed = a.later(trust.Changed)
		return tx.PutTrust(trust)
	})
}
