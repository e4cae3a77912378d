package authority

import (
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
)

// edition is the policy in force, with the CA that signs under it.
type edition struct {
	*policy.Signed
	ca            cert.Certificate
	caFingerprint string
}

// dropGrace is how long ephemeral hosts have to ask for the renewals that an outage has kept from them.
const dropGrace = time.Minute

// dropExpired forgets ephemeral hosts, unless it may be the authority's fault that they have expired.
func (a *authority) dropExpired(tx *store.Tx, s standing) error {
	absent, err := tx.AbsentKeepers(store.NoSuccessor) // as it is when the authority's network is down
	if err != nil {
		return err
	}
	if s.stage != granting || len(absent) > 0 || !a.row.Running(time.Now().Round(0)) { // by the wall clock, which goes on in a suspend
		a.servingSince = a.Now()
	}
	if a.Now().Sub(a.servingSince) < dropGrace {
		return nil
	}
	freed, err := tx.DropExpired(a.presence.atMost(a.Now()))
	if freed > 0 {
		a.leaseFrom.Store(nil)
	}
	return err
}

// publish returns the edition that the database calls for, and signs a policy if the one in force says anything else.
// It returns last, which may be nil, if nothing has changed.
func (a *authority) publish(tx *store.Tx, last *edition, authorities []config.HostPort) (*edition, error) {
	trust, err := tx.Trust()
	if err != nil {
		return nil, err
	}
	if last == nil {
		last = &edition{}
	}
	inForce, err := tx.Policy(a.Keys.Public(), last.Signed)
	if err != nil {
		return nil, err
	}
	wanted, err := compose(tx, trust, authorities, a.lapseTime(inForce))
	if err != nil {
		return nil, err
	}
	if wanted.Sharing, err = a.sharing(tx, &wanted.Rules); err != nil {
		return nil, err
	}
	boosts, err := tx.Boosts()
	if err != nil {
		return nil, err
	}
	wanted.Boosts = boosts.InForce(a.Now())
	wanted.SignDirections(a.Keys.Signing)
	signed, err := a.sign(tx, wanted, inForce)
	if err != nil {
		return nil, err
	}
	signing := trust.In(store.CASigning)
	if signed == last.Signed && signing.Fingerprint == last.caFingerprint {
		return last, nil
	}
	ca, err := signing.Cert()
	return &edition{signed, ca, signing.Fingerprint}, err
}

func compose(tx *store.Tx, trust *store.Trust, authorities []config.HostPort, now time.Time) (policy.Policy, error) {
	p := policy.Policy{Authorities: authorities, Dropped: trust.Dropped, Added: map[string]time.Time{}}
	for _, ca := range trust.CAs {
		if ca.State != store.CARetired {
			p.CAs += ca.Certificate
		}
		if ca.State != store.CAForeign {
			p.Lineage = append(p.Lineage, ca.Fingerprint)
		} else if ca.AddedByCommand() {
			p.Added[ca.Fingerprint] = ca.Added
		}
	}
	rules, err := tx.Rules()
	if err != nil {
		return p, err
	}
	p.Rules = *rules
	if p.RevokedLighthouses, err = tx.RevokedLighthouses(rules); err != nil {
		return p, err
	}
	if p.Quorum, err = tx.Quorum(); err != nil {
		return p, err
	}
	if p.Expelled, p.Successors, err = tx.Expulsions(trust); err != nil {
		return p, err
	}
	if p.Grants, p.EphemeralGrants, err = tx.Grants(); err != nil {
		return p, err
	}
	p.Blocklist, err = tx.PolicyBlocklist(now)
	return p, err
}

func (a *authority) sign(tx *store.Tx, wanted policy.Policy, inForce *policy.Signed) (*policy.Signed, error) {
	if inForce != nil && inForce.Says(wanted) {
		return inForce, nil
	}
	revocations, err := tx.Revocations(wanted.Blocklist)
	if err != nil {
		return nil, err
	}
	wanted.Describe(revocations)
	serial, err := tx.Serial()
	if err != nil {
		return nil, err
	}
	signed, err := policy.Sign(wanted, serial+1, a.Keys.Signing)
	if err != nil {
		return nil, err
	}
	return signed, tx.PutPolicy(signed)
}
