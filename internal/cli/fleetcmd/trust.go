package fleetcmd

import (
	"errors"
	"slices"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

func trustCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "trust",
		Short: "Trust the other CAs that the directory lists, and no more",
		Long: `Have every host trust the CAs in the directory's other-cas.pem, trust.yml and ca.crt.

A CA that is taken out of those files is dropped without this command. One that is put in needs it,
so that an old copy of the directory brings none back.`,
		Args: cobra.NoArgs,
		RunE: onFleet(func(f *fleet, _ []string) error {
			defer f.noteCAs()
			dropped, err := f.dropUnlistedCAs() // which cannot wait for a lighthouse
			f.sayDropped(dropped)
			if err := errors.Join(err, f.ShareWithOwner()); err != nil {
				return err
			}
			if err := f.AwaitSigning(f.ctx); err != nil { // or a ledger could still bring another CA
				return err
			}
			add, drop, err := f.compareCAs()
			if err != nil {
				return err
			}
			head, err := f.ChangeOtherCAs(f.ctx, add, drop)
			if err != nil {
				return err
			}
			for _, ca := range add {
				f.say("The CA %q is trusted.", ca.Name())
			}
			f.sayDropped(drop)
			if _, err := f.dropUnlistedCAs(); err != nil { // which notes the new ones
				return err
			}
			return f.publish(head)
		}),
	}
}

func (f *fleet) sayDropped(fingerprints []string) {
	for _, fingerprint := range fingerprints {
		f.say("The CA %s is dropped.", fingerprint)
	}
}

// compareCAs returns the CAs that only the directory lists, and the fingerprints of others' that only the fleet trusts.
func (f *fleet) compareCAs() (untrusted []cert.Certificate, unlisted []string, err error) {
	trust, err := store.Read(f.ctx, f.Store, (*store.Tx).Trust)
	if err != nil {
		return nil, nil, err
	}
	listed, err := f.TrustedCAs()
	for _, ca := range trust.Foreign() {
		if !pki.Among(listed, ca) {
			unlisted = append(unlisted, pki.Fingerprint(ca))
		}
	}
	return slices.DeleteFunc(listed, func(ca cert.Certificate) bool { return trust.Has(pki.Fingerprint(ca)) }), unlisted, err
}

// dropUnlistedCAs returns the fingerprints of those that it has dropped.
func (f *fleet) dropUnlistedCAs() ([]string, error) {
	trust, err := store.Read(f.ctx, f.Store, (*store.Tx).Trust)
	if err != nil {
		return nil, err
	}
	drops, unnoted := f.TakenOut(trust, f.Now())
	gone := trust.Outdated(drops)
	if len(gone) == 0 {
		return nil, unnoted
	}
	if err := f.DropOtherCAs(f.ctx, drops); err != nil {
		return nil, err
	}
	return gone, unnoted
}

// directoryProblems returns what the database cannot tell of itself. unread is the error of importDirectory.
func (f *fleet) directoryProblems(unread error) []protocol.Problem {
	p := protocol.Problem{Check: "directory", Severity: "warning"}
	switch untrusted, unlisted, err := f.compareCAs(); {
	case unread != nil:
		p.Message, p.Fix = "Part of the directory is not on record: "+unread.Error(), "repair or remove that file"
	case err == nil && len(untrusted)+len(unlisted) > 0:
		p.Message, p.Fix = "The directory does not list the same other CAs as the fleet trusts.", "put the right ones in other-cas.pem, and run 'laneway fleet trust'"
	default:
		return nil
	}
	return []protocol.Problem{p}
}

// nameOtherSites reports whether the stage after this one would cut off the hosts of another CA, which cannot join, and says what they need.
func (f *fleet) nameOtherSites(stage admin.Stage) (bool, error) {
	trust, err := store.Read(f.ctx, f.Store, (*store.Tx).Trust)
	if err != nil || stage != admin.Trusting {
		return false, err
	}
	valid := slices.DeleteFunc(trust.Foreign(), func(ca cert.Certificate) bool { return ca.Expired(f.Now()) })
	for _, ca := range valid {
		f.say("The hosts of the CA %q cannot join: add to their pki.ca the CAs from 'laneway fleet export --force'.", ca.Name())
	}
	return len(valid) > 0, nil
}
