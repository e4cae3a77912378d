package fleetcmd

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/cli/certcmd"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
	"laneway/internal/units"
)

const (
	// hostsTime is how long a command waits for the online hosts to confirm a change.
	hostsTime = 10 * time.Second
	// maxNamed bounds the hosts that a line names.
	maxNamed = 10
)

func revokeCommand() *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "revoke NAME...",
		Short: "Shut hosts out of the network, for good",
		Long: `Block every certificate of each key that has had the name or overlay address, and renew none again.
Hosts close their tunnels to it as they hear of that. One that is off hears as it starts.

It succeeds once the revocation is published and a lighthouse has stored it, and says how many hosts have it.`,
		Example: "  laneway fleet revoke render-17",
		Args:    arguments(1, math.MaxInt, "the name or overlay address of each host"),
		RunE:    onFleet(func(f *fleet, hosts []string) error { return f.revoke(hosts, force) }),
	}
	cmd.Flags().BoolVar(&force, "force", false, "even the last lighthouse")
	return cmd
}

func (f *fleet) revoke(hosts []string, force bool) error {
	// A stray file must not hold up a revocation, but it may be a certificate of the same host.
	unread := f.importDirectory()
	if unread != nil {
		unread = fmt.Errorf("a certificate that was signed by hand may be missed, so remove the cause and run this again: %w", unread)
	}
	r, err := f.Revoke(f.ctx, hosts, force)
	if err != nil {
		return errors.Join(err, unread)
	}
	for _, h := range r.Hosts {
		f.outcome.addHost(h)
		f.say("Revoked %s at %s.", h.Current.Name, h.Current.Addrs[0])
		f.say("  If that was a mistake, it can join again, with a new key and address, by: %s", tokenFor(h))
	}
	for _, t := range r.Tokens {
		f.warn("it could join again with its token: run 'laneway fleet token withdraw %s'", t.ID())
	}
	if r.Lighthouse {
		f.warn("hosts go on calling it as a lighthouse: take it out with 'laneway fleet policy'")
	}
	return errors.Join(f.publish(r.Head), unread)
}

// tokenFor returns the command for a token that grants what a host's certificate does.
func tokenFor(h *store.Host) string {
	var routed []string
	if certs, err := h.Certs(); err == nil {
		for _, network := range certs[len(certs)-1].UnsafeNetworks() {
			routed = append(routed, network.String())
		}
	}
	flag := func(name string, values ...string) string {
		if len(values) == 0 {
			return ""
		}
		return fmt.Sprintf(" --%s '%s'", name, strings.ReplaceAll(strings.Join(values, ","), "'", `'\''`))
	}
	grants := flag("groups", h.Current.Groups...) + flag("unsafe-networks", routed...)
	if until := h.Until(); !until.IsZero() {
		grants += flag("until", until.UTC().Format(time.RFC3339))
	}
	if h.Ephemeral() { // whose name is not free until its certificate has expired
		return "laneway fleet token --ephemeral" + grants
	}
	return "laneway fleet token" + flag("name", h.Current.Name) + grants
}

func groupsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "groups NAME GROUP,...",
		Short: "Change a host's groups",
		Long: `Give a host a certificate with these groups in place of its own, or with none for ''. Its earlier
certificates are blocked if they have a group that it loses, so its tunnels are then made again.`,
		Example: "  laneway fleet groups render-17 render,gpu",
		Args:    arguments(2, 2, "a host's name or overlay address, and then its groups, with commas between them"),
		RunE: onFleet(func(f *fleet, args []string) error {
			keys, err := f.keysToSign()
			if err != nil {
				return err
			}
			h, head, err := f.SetGroups(f.ctx, keys, args[0], certcmd.SplitList(args[1]))
			if err != nil {
				return err
			}
			f.outcome.addHost(h)
			f.say("%s has the groups %q.", h.Current.Name, h.Current.Groups)
			if h.Membership == nil {
				f.warn("it has not joined, so give it the file from 'laneway fleet export %s'", h.Current.Addrs[0])
			}
			return f.publish(head, h)
		}),
	}
}

// keysToSign first reads the directory, which may have a later certificate or a revocation.
func (f *fleet) keysToSign() (*keyring.Keyring, error) {
	if err := f.importDirectory(); err != nil {
		return nil, err
	}
	keys, _, err := f.keys()
	return keys, err
}

// publish waits until the changes up to head are in a policy and at a lighthouse, and says how far
// that policy has spread. A host that has been given a new certificate counts once it has that too.
func (f *fleet) publish(head int64, reissued ...*store.Host) error {
	serial, err := f.AwaitPublished(f.ctx, head)
	if err != nil {
		return fmt.Errorf("no host has the change yet, so run this again later: %w", err)
	}
	unconfirmed := f.Confirm(f.ctx, head)
	if unconfirmed == nil {
		unconfirmed = f.ConfirmPolicy(f.ctx, serial)
	}
	tally, err := f.AwaitSerial(f.ctx, serial, hostsTime, reissued...)
	if err != nil {
		return err
	}
	f.outcome.Spread = &spread{serial, tally}
	f.say("Policy %d is in force on %d of %s.", serial, tally.Confirmed, units.Count(tally.Confirmed+tally.Left(), "host"))
	f.nameTheRest(tally, maxNamed)
	return notYetSafe(unconfirmed)
}

func notYetSafe(err error) error {
	if err != nil {
		return fmt.Errorf("this is not yet safe, so run it again later: %w", err)
	}
	return nil
}

func (f *fleet) nameTheRest(t admin.Tally, limit int) {
	for _, rest := range []struct {
		names []string
		what  string
	}{
		{t.Online, "Online, but yet to confirm it (see 'laneway fleet status')"},
		{t.Offline, "Not connected, and will get it from a lighthouse or the authority"},
		{t.Unsure, "Not connected, and not covered without 'laneway fleet export' if it runs Nebula, or has not reloaded since its join"},
		{t.NotJoined, "Not joined, and not covered without 'laneway fleet export'"},
	} {
		if len(rest.names) > 0 {
			f.say("%s: %s.", rest.what, someOf(rest.names, limit))
		}
	}
}

// someOf lists up to limit of some names.
func someOf(names []string, limit int) string {
	if more := len(names) - limit; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:limit], ", "), more)
	}
	return strings.Join(names, ", ")
}
