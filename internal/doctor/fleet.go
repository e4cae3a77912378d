package doctor

import (
	"fmt"
	"strings"

	"laneway/internal/api"
)

// fleet finds nothing on a host that follows none.
func fleet(h api.Host) []api.Finding {
	if h.Fleet == nil {
		return nil
	}
	found := []api.Finding{fleetAuthority(h.Fleet), fleetPolicy(h.Fleet)}
	if h.Fleet.Settings != nil {
		found = append(found, fleetSettings(h.Fleet.Settings))
	}
	var says []string
	if h.Fleet.StateError != "" {
		says = append(says, "A restart would lose the fleet's policy and this host's certificate: "+h.Fleet.StateError+".")
	}
	if h.Fleet.LedgerError != "" {
		says = append(says, "This lighthouse cannot keep its copy of the authority's records: "+h.Fleet.LedgerError+".")
	}
	if len(says) > 0 {
		found = append(found, check("fleet_state").is(api.Warning, "make room in the state directory, remove a file that is damaged, or set state.dir; if it is read-only under the unit, restart the daemon", "%s", strings.Join(says, " ")))
	}
	return found
}

func fleetAuthority(f *api.Fleet) api.Finding {
	const c check = "fleet_authority"
	switch {
	case f.ShutOut:
		return c.is(api.Failure, "to come back with a new key and address, rename config.yml to config.yml.old, run 'laneway join' with a token made with --name, and restart the daemon", "The fleet refuses this host: %s.", f.AuthorityError)
	case f.AuthorityError != "" && f.AuthorityWaits:
		return c.is(api.Warning, "run 'laneway fleet status' at the authority", "The authority runs, but renewals wait: %s.", f.AuthorityError)
	case f.AuthorityError != "":
		return c.is(api.Warning, "check that 'laneway fleet serve' runs, and that this host can reach its TCP port",
			"Renewals wait, and policy comes only from peers: %s.", f.AuthorityError)
	}
	return c.ok("The fleet's authority answers.")
}

func fleetPolicy(f *api.Fleet) api.Finding {
	const c check = "fleet_policy"
	switch {
	case f.UpdateError != "":
		return c.is(api.Failure, "check this host's clock and version, and install a certificate with other addresses by hand, as pki.cert", "This host refuses what the fleet has sent, and has policy %d: %s.", f.Serial, oneLine(f.UpdateError))
	case f.Freshness == api.Unconfirmed && f.LighthousesOnly:
		return shutGate(c, f)
	case f.Freshness == api.Unconfirmed:
		return c.is(api.Warning, "let this host reach the authority or a lighthouse that has joined",
			"Nobody has confirmed that policy %d is the newest, so this host may admit one that has been revoked.", f.Serial)
	}
	return c.ok("The fleet's policy %d is in force.", f.Serial)
}

func fleetSettings(s *api.FleetSettings) api.Finding {
	const c check = "fleet_settings"
	const fix = "at the authority, correct the settings in the shared rules, or run: laneway fleet policy --revert"
	switch {
	case s.State == "undone":
		return c.is(api.Warning, fix, "This host has undone the fleet's new settings, as with them %s.", s.Why)
	case s.State == "refused":
		return c.is(api.Warning, fix, "The fleet's settings do not suit this host: %s.", oneLine(s.Why))
	case s.StartError != "":
		return c.is(api.Warning, fix, "The daemon could not start with the fleet's settings, so it lacks those that need a restart: %s.", oneLine(s.StartError))
	case len(s.Unknown) > 0:
		return c.is(api.Warning, "upgrade Laneway", "This version does not take %s from the fleet.", strings.Join(s.Unknown, ", "))
	case s.State == "trying":
		return c.ok("New settings from the fleet are on trial.")
	case len(s.Own) > 0:
		return c.ok("The fleet's settings are in force, but for %s, where this host's own files win.", strings.Join(s.Own, ", "))
	}
	return c.ok("The fleet's settings are in force.")
}

func shutGate(c check, f *api.Fleet) api.Finding {
	until, fix := "it gets the newest from the authority, or from a lighthouse that has joined", "start or reconnect the authority"
	switch {
	case f.WaitsForAny > 0 && f.WaitsForAny < len(f.WaitsFor):
		until = fmt.Sprintf("it hears from the authority, from a confirmed lighthouse, or for a majority, from %d of the lighthouses %v", f.WaitsForAny, f.WaitsFor)
	case len(f.WaitsFor) > 0:
		until = fmt.Sprintf("it hears from the authority, from a confirmed lighthouse, or from each of the lighthouses %v", f.WaitsFor)
	}
	if f.AuthorityWaits {
		fix = "run 'laneway fleet status' at the authority, which waits too"
	}
	return c.is(api.Failure, fix+", or bring back those lighthouses, and see the status of any that runs; if they are gone, set fleet.admit_unconfirmed on a lighthouse or here, and reload",
		"Policy %d may lack a revocation, so this host admits only lighthouses until %s.", f.Serial, until)
}
