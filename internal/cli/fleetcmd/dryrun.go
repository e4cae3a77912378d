package fleetcmd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/units"
)

const nebulaDir = "/etc/nebula"

var errIsNebulas = errors.New("this machine is in the network already, by the files in " + nebulaDir +
	": to keep its name and address pass --dir " + nebulaDir + ", or for a second host, --dir " + defaultHostDir)

// dryRun makes the checks that need the fleet's word before a host joins.
type dryRun struct {
	client   *protocol.Client
	fleetKey policy.Key
	request  protocol.Join
	possible bool // see protocol.Hello
}

// ask returns the policy, and the fingerprints that the fleet's hosts refuse. question is for an authority that cannot be asked, and says how to go on.
func (d dryRun) ask(ctx context.Context, question string) (*policy.Signed, []string, error) {
	if !d.possible {
		return nil, nil, errLocal{fmt.Errorf("the authority must be upgraded before it can tell %s", question)}
	}
	d.request.DryRun = true
	reply, err := d.client.Join(ctx, d.request)
	if err != nil {
		return nil, nil, err
	}
	p, err := policy.Open(reply.Policy, d.fleetKey)
	if err != nil {
		return nil, nil, errLocal{err}
	}
	return p, slices.Concat(p.Blocklist, reply.Invalid), nil
}

// checkBlocklist stops the adoption of a network whose revocations the fleet lacks. Only the operator
// can add them, since any host could otherwise shut out any other.
func (d dryRun) checkBlocklist(ctx context.Context, dir *hostDir) error {
	f, err := withoutExports(dir.files).LoadPart()
	if err != nil {
		return errLocal{err}
	} else if len(f.Config.PKI.Blocklist) == 0 {
		return nil
	}
	missing := map[string]bool{}
	for _, entry := range f.Config.PKI.Blocklist {
		for _, fingerprint := range pki.FingerprintsIn(entry) {
			missing[fingerprint] = true
		}
	}
	_, refused, err := d.ask(ctx, "whether the fleet has this host's blocklist. If that is in its blocklist.yml, or is meant for this host alone, pass --own-blocklist")
	for _, fingerprint := range refused {
		delete(missing, fingerprint)
	}
	if err != nil || len(missing) == 0 {
		return err
	}
	return errLocal{f.Problem("pki.blocklist", "the fleet's other hosts would admit %s on it. Copy the list to blocklist.yml in the authority's directory, "+
		"and run this again, or pass --own-blocklist if it is meant for this host alone. The fleet lacks %s",
		units.Count(len(missing), "certificate"), someOf(slices.Sorted(maps.Keys(missing)), maxNamed))}
}

// checkNotNebulas keeps a machine that has yet to move from Nebula from joining as a second host, which would never run.
func (d dryRun) checkNotNebulas(ctx context.Context) error {
	files, _ := config.ReadDraft(nebulaDir) // which most machines lack
	f, _ := files.LoadPart()                // a mistake in some other key does not matter
	if f == nil {
		return nil
	}
	own, _ := pki.Read(f.Config.PKI)
	if len(own.Certs) == 0 {
		return nil
	}
	p, _, err := d.ask(ctx, "whether the files in "+nebulaDir+" are of this fleet. If they are, pass --dir "+nebulaDir+", or else --dir "+defaultHostDir)
	if c := own.Certs[0]; err == nil && slices.Contains(p.Lineage, c.Issuer()) && !p.Blocks(c) && !p.Expels(c) {
		return errLocal{errIsNebulas}
	}
	return err
}
