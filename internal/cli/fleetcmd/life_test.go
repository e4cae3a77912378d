package fleetcmd

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

func TestAReimagedMachineTakesItsOwnPlace(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		north := r.lighthouse()
		old := r.add("gate", "--groups", "admin", "--unsafe-networks", "172.16.0.0/24").start()
		token, second := r.token("--replace", "gate"), r.token("--replace", addrOf(old.cert()).String())
		r.run("groups", "gate", "render") // after the token, which must not bring the old ones back
		old.await("regrouped", func() bool { return old.cert().Groups()[0] == "render" })
		if !north.admits(old.cert()) {
			t.Error("the token alone has shut the machine out")
		}
		wantError(t, r.newHost().tryJoin(token, "--name", "other"), `already has the name "gate"`)
		wantError(t, r.add("bystander").tryJoin(token), "is for a new key")
		wantError(t, old.tryJoin(token), "is for a new key")

		backup := r.backUp()
		next := r.newHost().join(token).start()
		was, is := old.cert(), next.cert()
		if is.Name() != "gate" || fmt.Sprint(is.Networks(), is.Groups(), is.UnsafeNetworks()) != fmt.Sprint(was.Networks(), was.Groups(), was.UnsafeNetworks()) {
			t.Errorf("it was %v, and is %v", was, is)
		}
		north.await("rid of the old key", func() bool { return !north.admits(was) && north.admits(is) })
		wantText(t, gist(r.entries("--name", "gate")), "revoke gate, join gate$")

		r.restore(backup).serve()
		wantError(t, r.newHost().tryJoin(token), "is spent")
		wantError(t, r.newHost().tryJoin(second), "has been revoked or replaced since")
		wantError(t, old.tryJoin(r.token()), "has been revoked")
		third := r.token("--replace", "gate")
		r.run("revoke", "gate")
		wantError(t, r.newHost().tryJoin(third), "has been revoked or replaced since")
	})
}

func TestWhatCannotBeReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.add("spot", "--ephemeral")
	r.add("pc")
	for name, why := range map[string]string{"north": "is a lighthouse", "spot": "is ephemeral", "nobody": "no host has the name", "": "takes a host's name"} {
		r.refuses(why, "token", "--replace", name)
	}
	r.refuses("groups replace", "token", "--replace", "pc", "--groups", "admin")
	r.refuses("replace uses", "token", "--replace", "pc", "--uses", "2")
	r.stop()
	r.serve().token("--replace", "pc") // which waits for the authority to catch up
}

func TestAGuestEnds(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	until := time.Now().Add(30 * time.Hour).UTC().Truncate(time.Second)
	guestToken := func(flags ...string) string { return r.token(append(flags, "--until", until.Format(time.RFC3339))...) }
	guest := r.newHost().join(guestToken("--groups", "vendor", "--lifetime", "20h"), "--name", "guest").start()
	endsWithIt := func(h *host) bool { return h.cert().NotAfter().Sub(until).Abs() < 3*time.Second }

	r.ahead.Store(int64(15 * time.Hour))
	r.run("policy", r.rules("relays:", "relays: []")) // which ends its wait
	guest.await("renewed up to its end", func() bool { return endsWithIt(guest) })
	r.ahead.Store(0)
	r.run("groups", "guest", "vendor,review")
	guest.await("regrouped", func() bool { return len(guest.cert().Groups()) == 2 })
	if guest.cert().NotAfter().After(until.Add(3 * time.Second)) {
		t.Errorf("a change of groups lets it stay until %v", guest.cert().NotAfter())
	}
	wantError(t, r.add("lasting").tryJoin(guestToken()), "would outlast this token's --until")
	wantError(t, guest.tryJoin(r.token()), "is a guest, whose time only a token with its groups")
	guest.stop()
	first := r.token("--replace", "guest")
	if guest = r.newHost().join(first); !endsWithIt(guest) {
		t.Errorf("its successor can stay until %v", guest.cert().NotAfter())
	}

	extension, replacement := r.token("--groups", "vendor,review", "--expires", "100h"), r.token("--replace", "guest", "--expires", "100h")
	r.ahead.Store(int64(31 * time.Hour))
	wantError(t, r.newHost().tryJoin(replacement), "time is up")
	wantError(t, guest.syncOnce(), "was a guest until")
	wantError(t, guest.tryJoin(first), "was a guest until")
	hosts := r.status().Hosts
	if i := slices.IndexFunc(hosts, func(h admin.HostStatus) bool { return h.State() == "ended" && !h.Revoked }); i < 0 || len(hosts[i].Problems) > 0 || north.admits(guest.cert()) {
		t.Errorf("it is admitted, or is not shown as ended in %+v", hosts)
	}
	check(t, guest.tryJoin(extension))
	check(t, guest.syncOnce())
}

func TestARevokedGuestIsOfferedATokenThatEnds(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	until := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	r.newHost().join(r.token("--until", until), "--name", "guest")
	wantText(t, r.run("revoke", "guest"), "fleet token --name 'guest' --until '"+until+"'")
}

// "nebula-cert" signs any name, and the configuration that a join writes has that in a comment.
func TestANameDoesNotBecomePartOfASuccessorsConfiguration(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.sign("--name", "odd\ncipher: chachapoly #", "--networks", "10.76.0.9/16", "--out-crt", r.file("odd.crt"), "--out-key", r.file("odd.key"))
	successor := r.newHost().join(r.token("--replace", "10.76.0.9"))
	wantText(t, read(t, successor.file(configFile)), `^# .*odd\\u000acipher`)
}

func (h *host) syncOnce() error {
	ctx, now := h.rig.t.Context(), h.current.Load()
	client := now.state.NewClient(now.cfg)
	defer client.Close()
	check(h.rig.t, client.Identify(ctx, h.material.Curve, h.material.Key))
	_, err := client.Sync(ctx, protocol.Sync{Certificate: pki.EncodeCerts(h.cert()), Header: now.state.Policy.Append(nil)})
	return err
}

func TestTheDatesOfAGuest(t *testing.T) {
	now := time.Date(2027, 3, 1, 12, 0, 0, 0, time.FixedZone("", -8*3600))
	for text, want := range map[string]string{
		"2027-03-01": "2027-03-02 08:00", " 2027-03-31T18:00:00+02:00\n": "2027-03-31 16:00",
		"2027-02-28": "in the past", "03/04/2027": "is not like", "2027-02-30": "is not like", "": "is not like",
	} {
		until, err := parseUntil(text, now)
		wantText(t, fmt.Sprint(until, err), want)
	}
}

func TestASpotHostLeaves(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		north, token := r.lighthouse(), r.token("--ephemeral", "--uses", "2")
		leave := func(h *host) error { _, err := laneway(t.Context(), "leave", "--dir", h.dir); return err }
		wantError(t, leave(r.add("lasting")), "only an ephemeral host.*fleet revoke lasting")
		wantError(t, leave(r.newHost()), "has no host that is in a fleet")

		spot := r.newHost().join(token, "--name", "spot").start()
		first, config, backup := spot.cert(), read(t, spot.file(configFile)), r.backUp()
		check(t, leave(spot))
		north.await("rid of it", func() bool { return !north.admits(first) })
		spot.stop()
		r.restore(backup).serve().policy()
		if row := r.row("spot"); row.Name != "" {
			t.Errorf("it is still listed: %+v", row)
		}

		if spot.join(token, "--name", "spot"); addrOf(spot.cert()) == addrOf(first) || !north.admits(spot.cert()) {
			t.Error("the next has its address while its certificate lasts, or is refused")
		}
		wantText(t, gist(r.entries("--name", "spot")), "^join spot, leave spot, join spot$")
		write(t, spot.file(configFile), config)
		wantError(t, spot.tryJoin(r.token()), "has been revoked")
		check(t, leave(spot)) // as after a reply that was lost
		if !r.row("spot").Joined {
			t.Error("the old key has taken the new host out")
		}
	})
}

func TestAFullNetworkGivesOutTheAddressesOfHostsThatHaveLeft(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		north, token := r.lighthouse(), r.token("--ephemeral", "--uses", "10")
		spots := map[string]*host{}
		for _, name := range []string{"a", "b", "c", "d", "revoked"} {
			spots[name] = r.newHost().join(token, "--name", name)
		}
		r.run("revoke", "revoked")
		backup := r.backUp()
		for _, name := range []string{"b", "a"} {
			r.must("leave", "--dir", spots[name].dir)
		}
		for _, name := range []string{"b", "a"} {
			next, old := r.newHost().join(token, "--name", name), spots[name].cert()
			if addrOf(next.cert()) != addrOf(old) {
				t.Errorf("%s has %v, and not the address that has been vacant longest", name, addrOf(next.cert()))
			}
			north.await("rid of the old key alone", func() bool { return !north.admits(old) && north.admits(next.cert()) })
		}
		r.restore(backup).serve()
		wantError(t, r.newHost().tryJoin(token), "no address left")
		if row := r.row("a"); !row.Joined || row.Revoked {
			t.Errorf("after a restore the new holder is %+v", row)
		}
		wantText(t, r.run("revoke", addrOf(spots["a"].cert()).String()), "Revoked a")
	}, "--network", "10.42.0.0/29")
}
