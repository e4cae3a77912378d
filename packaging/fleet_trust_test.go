package packaging

import (
	"errors"
	"strings"
	"testing"
)

// renewFromABackup updates some hosts from before a revocation. The hosts that match behind have not been updated since.
func renewFromABackup(t *testing.T, hosts, behind string) error {
	b := newBench(t, "")
	b.must("cp -r . ../backup; . ./fleet.sh; revoke lost && update $(hosts)")
	b.must("mv ../ca ../newest && mv ../backup ../ca")
	if behind != "*" {
		b.must("rm original.stamp") // so that only the hosts can tell
	}
	lostIsBehind := `. ./fleet.sh; applied() { [[ $1 == ` + behind + ` ]] || cat ../etc/applied-by-fleet.yml; }; push() { ls "${@:3}" >>../pushed; false; }; `
	if b.fails(renewed+lostIsBehind+"update "+hosts, "Not updated"); strings.Contains(read(t, b.dir+"/pushed"), "renewed.yml") {
		return errors.New("the revoked host was sent a certificate that is on no blocklist")
	}
	return nil
}

func TestADirectoryFromABackupSendsNoCertificate(t *testing.T) {
	t.Parallel()
	check(t, renewFromABackup(t, "lost render", "lost"))
}

func TestUpdateOfARevokedHostAloneSendsNoCertificate(t *testing.T) {
	t.Parallel()
	check(t, renewFromABackup(t, "lost", "lost"))
}

func TestUpdateOfARevokedHostSendsNoCertificateWhenNoHostAskedIsAhead(t *testing.T) {
	t.Parallel()
	check(t, renewFromABackup(t, "lost", "*"))
}

func TestASlowUpdateUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must(`. ./fleet.sh; echo 'pki:
  blocklist:
    - ` + strings.Repeat("ab", 32) + `' >blocklist.yml; mkfifo ../pushing
		(push() { echo >../pushing; command sleep 3; command cp "${@:3}" "$2"; }; update render) & slow=$!
		read -t 60 <>../pushing && revoke lost && update render && wait $slow`)
	if n := b.host().BlocklistEntries; n != 2 {
		t.Errorf("the host blocks %d certificates of 2", n)
	}
}

func TestANewCAKeepsRulesThatNameTheCA(t *testing.T) {
	t.Parallel()
	b, rotation := newBench(t, "laneway cert ca --name 'a farm'"), fleetScript(t, "A new CA")
	const addRule = `. ./fleet.sh; echo "firewall: {inbound: [{proto: tcp, port: 22, ca_sha: $(ask '.[0].fingerprint | ascii_upcase' $ca)}]}" >../etc/$file`
	b.must(addRule, "ca=ca.crt", "file=old.yml")
	before := b.host()
	if b.fails(rotation, "ca_sha", "skip=lost"); b.host().AuthoritiesDigest != before.AuthoritiesDigest {
		t.Error("the script went on")
	}
	b.must(strings.NewReplacer("ca_sha: ", "ca_sha: [x, ", "$ca)", "$ca)]").Replace(addRule), "ca=next/ca.crt", "file=next.yml")
	b.fails(rotation, "rules of their own", "skip=lost") // a list matches nobody
	b.must(addRule, "ca=next/ca.crt", "file=next.yml")
	b.must(addRule, "ca=ca.crt", "file=old2.yml")
	b.fails(rotation, "ca_sha", "skip=lost")
	b.must(addRule, "ca=next/ca.crt", "file=next2.yml")
	b.must(rotation, "skip=lost")
	if name := b.must(`. ./fleet.sh; ask '.[0].details.name' ca.crt`); name != "a farm" {
		t.Errorf("the new CA is named %q", name)
	}
}

func TestANewCAKeepsTheOtherCAs(t *testing.T) {
	t.Parallel()
	b, rotation := newBench(t, ""), fleetScript(t, "A new CA")
	b.must(`laneway cert ca --name other --out-crt ../other.pem --out-key ../other.key; . ./fleet.sh; inline ca ca.crt ../other.pem >../etc/site.yml; laneway reload`)
	before := b.host()
	if b.fails(rotation, "other-cas.pem", "skip=lost"); b.host().AuthoritiesDigest != before.AuthoritiesDigest || b.must("ls | grep -c trust.yml || :") != "0" {
		t.Error("the script went on")
	}
	b.must("cp ../other.pem other-cas.pem\n"+rotation, "skip=lost")
	want := b.must(`. ./fleet.sh; cat ca.crt ../other.pem | ask '[.[].fingerprint] | unique[]' - | sha256sum`)
	if got := b.host().AuthoritiesDigest; got != want[:16] {
		t.Error("the host does not trust just the new CA and the other")
	}
}

func TestUpdateSendsACertificateThatWasSignedAgain(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must(`. ./fleet.sh; laneway cert sign --name render --networks 10.42.0.2/16 --groups web --version 1,2 --in-pub render.crt --out-crt - >../new &&
		mv ../new render.crt && echo 'pki: {initiating_version: 2}' >../etc/version.yml && update render`)
	if c := b.host().Certificate; len(c.Groups) != 1 || c.Version != 2 {
		t.Errorf("the daemon runs with %+v", c)
	}
}

// OpenSSH says what it makes of each call's options. With no interval, it waits hours for a host that has died.
func TestUpdateGivesUpOnAHostThatDies(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	out := b.must(`. ./fleet.sh; ssh() { command ssh -F none -G "$@"; }; scp() { ssh "${@:1:$#-2}" render; }; on render true; push render there here`)
	if n := strings.Count(out, "\nserveraliveinterval 10\n"); n != 2 {
		t.Errorf("%d calls of 2 would notice", n)
	}
}

func TestARevocationChangesOnlyTheBlocklist(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	before := b.host()
	b.must(renewed + `laneway cert ca --name other --out-crt ../other.pem --out-key ../other.key; . ./fleet.sh; inline ca ca.crt ../other.pem >trust.yml`)
	b.must(fleetScript(t, "Revocation"), "lost=lost")
	if h := b.host(); h.BlocklistEntries != 2 || h.Certificate.Fingerprint != before.Certificate.Fingerprint || h.AuthoritiesDigest != before.AuthoritiesDigest {
		t.Errorf("%+v\nbecame\n%+v", before, h)
	}
}

// What the link led to may hold a certificate of the lost host.
func TestRevocationNamesABrokenLinkAndFails(t *testing.T) {
	t.Parallel()
	b, script := newBench(t, ""), fleetScript(t, "Revocation")
	for _, link := range []string{"stray.crt", "inventory.yml", "replaced.pem"} {
		b.fails("ln -s gone "+link+"\n"+script, link, "lost=lost")
		b.must("rm " + link)
	}
	if b.must(script, "lost=lost"); b.host().BlocklistEntries != 1 {
		t.Error("the host lacks the list")
	}
}

func TestADirectoryFromABackupUndoesNoSecondRevocation(t *testing.T) {
	t.Parallel()
	b, script := newBench(t, ""), fleetScript(t, "Revocation")
	b.must(script, "lost=lost")
	b.must(". ./fleet.sh; sed -i '/# lost/d' blocklist.yml && update render && cp -r . ../backup")
	b.must(script, "lost=lost")
	b.must("mv ../ca ../newest && mv ../backup ../ca")
	if b.fails(". ./fleet.sh; update render", "older than"); b.host().BlocklistEntries != 1 {
		t.Error("the revoked host is admitted again")
	}
}

func TestTakingAHostsListTellsOfARevocationThatItDrops(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must("echo 'pki: {blocklist: []}' >../etc/blocklist.yml; . ./fleet.sh; revoke lost")
	b.fails(strings.ReplaceAll(fleetScript(t, "Backups"), "/etc/laneway", b.dir+"/etc"), "again: "+b.must(". ./fleet.sh; ask '.[0].fingerprint' lost.crt"), "host=render")
}

func TestBackupsReplacesNoListInSilence(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	script, byHand := strings.ReplaceAll(fleetScript(t, "Backups"), "/etc/laneway", b.dir+"/etc"), strings.Repeat("ab", 32)
	b.must(". ./fleet.sh; inline ca ca.crt >trust.yml && revoke lost && update render")
	b.fails("echo '    - "+byHand+"' >>blocklist.yml\n"+script, byHand, "host=render")
	b.fails("echo '    - "+strings.Repeat("AB:", 31)+"AB' >>blocklist.yml\n"+script, byHand, "host=render")
	b.must(". ./fleet.sh; laneway cert ca --name removed --out-crt ../old.pem --out-key ../old.key && inline ca ca.crt ../old.pem >../etc/trust.yml")
	b.fails(script, "another trust.yml", "host=render")
}

func TestANewCARefusesABundleInPlaceOfTheOldOne(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must(`laneway cert ca --name other --out-crt ../other.pem --out-key ../other.key; cat ../other.pem >>ca.crt; . ./fleet.sh; inline ca ca.crt >../etc/site.yml`)
	b.fails(fleetScript(t, "A new CA"), "holds 2 CAs", "skip=lost")
	b.must("[[ ! -e trust.yml && ! -e next ]]")
}

const signRender = ". ./fleet.sh; laneway cert sign --name render --in-pub render.crt --out-crt ../new --networks 10.42.0.2/16"

func TestACertificateThatNeedsARestartHoldsUpNoRevocation(t *testing.T) {
	t.Parallel()
	for _, before := range []string{"", renewed + ". ./fleet.sh; update render"} {
		b := newBench(t, "")
		b.must(before)
		running := b.host().Certificate.Fingerprint
		b.fails(signRender+",fd42::2/64 && mv ../new render.crt && update render", "renewed.yml.next")
		b.must(fleetScript(t, "Revocation"), "lost=lost")
		if h := b.host(); h.BlocklistEntries == 0 || h.Certificate.Fingerprint != running {
			t.Errorf("the host is %+v", h)
		}
		b.must(". ./fleet.sh; inline cert render.crt | cmp - ../etc/renewed.yml.next")
	}
}

func TestUpdateFailsIfALaterFileHidesTheCertificate(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must("mv ../etc/config.yml ../etc/south.yml; . ./fleet.sh; update render")
	b.must(renewed)
	for _, daemon := range []string{"laneway", "none"} {
		b.fails(". ./fleet.sh; update render", "overrides renewed.yml", "DAEMON="+daemon)
	}
}

// nebula-cert adds nothing to issued.pem.
func TestADirectoryFromABackupUndoesNoCertificateOfAnotherTool(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must(". ./fleet.sh; update render && cp -r . ../backup")
	b.must(signRender + " --groups web && mv ../new render.crt && cp ../backup/issued.pem . && update render")
	b.fails("cd ../backup; . ./fleet.sh; update render", "older than")
}

func TestANewCAWaitsForACertificateThatTheOldOneSignedMeanwhile(t *testing.T) {
	t.Parallel()
	b, script := newBench(t, ""), fleetScript(t, "A new CA")
	b.fails("sleep() { "+signRender+" && mv ../new render.crt; }\n"+script, "run this again", "skip=lost")
	b.must(script, "skip=lost")
	b.wantCurrent()
}

func TestBlockFailsOnAStoppedHostThatWillReadOneFile(t *testing.T) {
	t.Parallel()
	b, script := newBench(t, ""), fleetScript(t, "Revocation")
	b.fails("echo LANEWAY_CONFIG = $BENCH/etc/config.yml >../laneway\n"+script, "will not read", "lost=lost", "DAEMON=none")
	b.must("rm ../laneway; mkdir ../lib; echo Environment=LANEWAY_CONFIG=$BENCH/etc/config.yml >../lib/laneway.service") // as 0.1.0's
	b.fails(script, "will not read", "lost=lost", "DAEMON=none")
	b.must("sed -i s,/config.yml,, ../lib/laneway.service\n"+script, "lost=lost", "DAEMON=none")
	b.must("mkdir ../laneway.service.d; echo Environment=LANEWAY_CONFIG=$BENCH/etc/config.yml >../laneway.service.d/00-one-file.conf")
	b.fails(script, "will not read", "lost=lost", "DAEMON=none")
	b.must(`echo "LANEWAY_CONFIG='$BENCH/etc/'" >../laneway`)
	b.must(script, "lost=lost", "DAEMON=none")
}

func TestBlockFailsOnAStoppedHostThatWillReadAnotherPath(t *testing.T) {
	t.Parallel()
	b, script := newBench(t, ""), fleetScript(t, "Revocation")
	b.must("cp -r ../etc ../etc.old; ln -s etc ../link")
	for unit, reads := range map[string]bool{
		"Environment=LANEWAY_CONFIG=@/etc.old":                                         false,
		"ExecStart=laneway -config @/etc/config.yml\nEnvironment=LANEWAY_CONFIG=@/etc": false,
		`ExecStart=laneway --config="@/etc/%H.yml"`:                                    false,
		`Environment="LANEWAY_CONFIG=@/link" TZ=Europe/Oslo`:                           true,
		"ExecStart=laneway -config @/etc\nEnvironment=LANEWAY_CONFIG=@/etc/config.yml": true,
		"ExecStart=laneway -config \"${LANEWAY_CONFIG}\"\n#ExecStart=x -config /old":   true,
	} {
		b.must(`echo "$UNIT" >../laneway.service`, "UNIT="+strings.ReplaceAll(unit, "@", b.dir))
		if _, err := b.try(script, "lost=lost", "DAEMON=none"); (err == nil) != reads || err != nil && !strings.Contains(err.Error(), "will not read") {
			t.Errorf("with %q: %v", unit, err)
		}
	}
}

func TestALaterUpdateRemovesTheCertificateThatWasSetAside(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.fails(signRender+",fd42::2/64 --groups admin && mv ../new render.crt && update render", "renewed.yml.next")
	b.must(signRender + " && mv ../new render.crt && update render")
	if files := b.must("ls ../etc"); strings.Contains(files, ".next") {
		t.Error("the command that the first update printed would bring its certificate back")
	}
}

// Signing can take as long as a person does to type the CA's passphrase.
func TestRegroupSavesNothingThatWasOvertaken(t *testing.T) {
	t.Parallel()
	for heading, c := range map[string]struct{ sign, says string }{
		"Revocation": {`other && command laneway "$@"`, "render is revoked"},
		"A new CA":   {`command laneway "$@" && other`, "run this again"},
	} {
		t.Run(heading, func(t *testing.T) {
			t.Parallel()
			b := newBench(t, "")
			regroup := fleetScript(t, "Changing a host's groups")
			b.must(regroup, "host=render", "groups=admin")
			b.fails(`plain=$(declare -f laneway timeout); other() { bash -c "$plain; $OTHER" >&2 && cp render.crt ../left; }
				laneway() { if [[ $2 == sign ]]; then `+c.sign+`; else run laneway "$@"; fi; }; `+regroup,
				c.says, "host=render", "groups=web", "lost=render", "skip=lost north", "OTHER="+strings.Replace(fleetScript(t, heading), " && block $(hosts)", "", 1))
			b.must("cmp render.crt ../left")
		})
	}
}
