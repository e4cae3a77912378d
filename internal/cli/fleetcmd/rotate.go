package fleetcmd

import (
	"errors"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/keyring"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

const (
	// stageTime is how long the online hosts have for one stage. Ten thousand need that many renewals.
	stageTime = 2 * time.Minute
	// tunnelTime is how long a host takes to replace its tunnels once it has a new certificate.
	tunnelTime = 15 * time.Second
)

type rotateOptions struct {
	admin.Rotation
	force    bool
	advanced bool // this run has itself reached the present stage
}

func rotateCommand() *cobra.Command {
	var o rotateOptions
	cmd := &cobra.Command{
		Use:   "rotate-ca",
		Short: "Move the fleet to a new CA, with no outage",
		Long: `Make a new CA like the present one. The hosts first trust both, then get new certificates, and
then trust the new one alone. If this is interrupted, run it again.

After each of the first two stages it stops if a host has not confirmed it, and names all such hosts.
One that follows the fleet and is switched off catches up by itself later, so it is safe to go on with --force.
While another CA is trusted it stops after the first stage, as that one's hosts must be given the new CA by hand.
Each stage also waits until a lighthouse has stored it.
To one that has not joined or runs Nebula, give the file from 'laneway fleet export NAME', at both stops and at the end.`,
		Args: cobra.NoArgs,
		RunE: onFleet(o.run),
	}
	cmd.Flags().DurationVar(&o.Lifetime, "duration", 0, "how long the new CA is valid (default as long as the old one was)")
	cmd.Flags().BoolVar(&o.force, "force", false, "go on past one stop")
	return cmd
}

func (o *rotateOptions) run(f *fleet, _ []string) (err error) {
	if err := f.importDirectory(); err != nil {
		return err
	}
	defer f.noteCAs()
	o.Admin = f.Admin
	if o.Keys, _, err = f.keys(); err != nil {
		return err
	}
	if err := f.AwaitSigning(f.ctx); err != nil {
		return err
	}
	for {
		stage, signing, err := o.Stage(f.ctx)
		if err != nil {
			return err
		}
		if err := f.updateCA(o.Keys); err != nil && !errors.Is(err, keyring.ErrKeyLost) {
			return err
		}
		if err := o.complete(f, stage); err != nil {
			return err
		}
		if err := o.Advance(f.ctx, stage); err != nil {
			return err
		}
		if o.advanced = true; stage == admin.Renewing {
			f.say("The old CA is retired. The new one expires on %s.", signing.NotAfter().UTC().Format(time.DateOnly))
			o.nameThoseBehind(f)
			return nil
		}
	}
}

// nameThoseBehind comes after the last stage. The files that were exported at the stops have both CAs.
func (o *rotateOptions) nameThoseBehind(f *fleet) {
	tally, err := o.AwaitHosts(f.ctx, hostsTime)
	if err == nil {
		f.outcome.Spread = &spread{Tally: tally}
	}
	if err == nil && !tally.Complete() {
		f.say("These hosts go on trusting the old CA until they have the newest policy.")
		f.nameTheRest(tally, math.MaxInt32)
	}
	if err != nil { // which is no failure, as a second run would begin another change
		f.warn("see 'laneway fleet status' for the hosts that still trust it, and give a new export to each that has not joined: %v", err)
	}
}

// updateCA gives "init" and "cert" the CA that the authority signs with, if the directory has one that the fleet has left.
func (f *fleet) updateCA(keys *keyring.Keyring) error {
	trust, err := store.Read(f.ctx, f.Store, (*store.Tx).Trust)
	if err != nil {
		return err
	}
	signing, err := keys.Signer(trust)
	if err != nil {
		return err
	}
	return f.ReplaceCA(trust.HasLeft, signing, func() error {
		if err := f.readManifest(); err != nil {
			return err
		}
		f.manifest.Keys[pki.Fingerprint(signing.Cert)] = keys.Wrap(signing)
		return f.manifest.write(f.File(manifestFile))
	})
}

// complete returns once the next stage would cut no host off.
func (o *rotateOptions) complete(f *fleet, stage admin.Stage) error {
	if stage == admin.Settled {
		return nil
	}
	if err := f.importDirectory(); err != nil { // "init" may have added a host meanwhile
		return err
	}
	tally, err := o.AwaitHosts(f.ctx, stageTime)
	if err != nil {
		return err
	}
	f.outcome.Spread = &spread{Tally: tally}
	if stage == admin.Trusting {
		f.say("Hosts that trust the new CA: %d.", tally.Confirmed)
	} else {
		f.say("Hosts that have a certificate from the new CA: %d.", tally.Confirmed)
	}
	f.nameTheRest(tally, math.MaxInt32)
	otherSites, err := f.nameOtherSites(stage)
	if err != nil {
		return err
	}
	slow, err := o.SlowClocks(f.ctx)
	if err != nil {
		return err
	}
	tooEarly := stage == admin.Trusting && len(slow) > 0
	if tooEarly {
		f.say("Their clocks are slow, so they would refuse the new certificates: %s.", strings.Join(slow, ", "))
	}
	if otherSites || tooEarly || !tally.Complete() {
		if err := o.stop(f, stage); err != nil {
			return err
		}
	}
	if stage == admin.Renewing && tally.Confirmed+len(tally.NotJoined)+len(tally.Unsure) > 0 {
		f.say("Waiting %v for them to replace their tunnels.", tunnelTime)
		time.Sleep(tunnelTime)
	}
	return nil
}

// stop fails unless --force passes it. A run that repeats an interrupted one has that flag for the first stop, and not for the second.
func (o *rotateOptions) stop(f *fleet, stage admin.Stage) error {
	if stage == admin.Renewing {
		unseen, err := o.NoteSecondStop(f.ctx)
		if err != nil {
			return err
		}
		o.force = o.force && (o.advanced || !unseen)
	}
	if !o.force {
		return errors.New("stopped, and no host is cut off: see to those hosts and run this again, or pass --force to go on without their word")
	}
	o.force = false
	return nil
}
