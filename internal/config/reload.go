package config

import (
	"net/netip"
	"reflect"
)

// UntilRestart is what a host that a fleet has made a lighthouse goes on using while it does not yet run as one.
type UntilRestart struct{ Lighthouses, Relays []netip.Addr }

// inRoleOf returns a copy of c that suits the role of a running host.
func (c *Config) inRoleOf(running *Config) *Config {
	next := *c
	if !running.Lighthouse.AmLighthouse && c.UntilRestart.Lighthouses != nil {
		next.Lighthouse.Hosts, next.Relay.Relays = c.UntilRestart.Lighthouses, c.UntilRestart.Relays
	}
	return &next
}

// Changes lists the keys that differ between two configurations.
type Changes struct {
	Applied     []string // a reload puts these into effect
	NeedRestart []string // a reload keeps their old values
}

// Diff compares the running configuration with a newly loaded one. It sees only the configuration:
// a new certificate at an unchanged path is no change here.
func Diff(running, loaded *Config) Changes {
	var changes Changes
	before := settings(running)
	for i, s := range settings(loaded.inRoleOf(running)) {
		switch {
		case reflect.DeepEqual(before[i].field.Interface(), s.field.Interface()):
		case s.restart:
			changes.NeedRestart = append(changes.NeedRestart, s.key)
		default:
			changes.Applied = append(changes.Applied, s.key)
		}
	}
	if running.Lanes.CountSet != loaded.Lanes.CountSet && running.Lanes.Count == loaded.Lanes.Count {
		changes.Applied = append(changes.Applied, "lanes.count")
	}
	return changes
}

// Reloaded returns what is in force after a reload: loaded, but with the running values of the keys that need a restart.
func Reloaded(running, loaded *Config) *Config {
	next := loaded.inRoleOf(running)
	before := settings(running)
	for i, s := range settings(next) {
		if s.restart {
			s.field.Set(before[i].field)
		}
	}
	return next
}
