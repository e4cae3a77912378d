package packaging

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// blockRender lists the certificate that render has at that moment, and no other.
const blockRender = `. ./fleet.sh; echo "pki:
  blocklist:
    - $(ask '.[0].fingerprint' render.crt)" >`

func TestADemotedHostStaysInTheFleet(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	regroup := fleetScript(t, "Changing a host's groups")
	b.fails("laneway init --lighthouse 192.0.2.1 --groups admin render", "Changing a host's groups")
	b.must(regroup, "host=render", "groups=admin,web")
	b.must(blockRender + "../demoted")
	b.must(regroup, "host=render", "groups=web")
	b.must("mv ../demoted blocklist.yml\n"+fleetScript(t, "Revocation"), "lost=lost")
	if h := b.host(); h.BlocklistEntries != 2 || !slices.Equal(h.Certificate.Groups, []string{"web"}) {
		t.Errorf("the demoted host is %+v", h)
	}
	b.fails(regroup, "revoked", "host=lost", "groups=web")
	b.must(fleetScript(t, "A new CA"))
	b.wantCurrent()
}

// The directory cannot tell whether such a host is live on its new certificate, or shut out on its old one.
func TestAHostListedByAnEarlierCertificateGetsTheListsAlone(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	before := b.host().Certificate.Fingerprint
	b.must(blockRender + "blocklist.yml\n" + renewed)
	b.fails(fleetScript(t, "Revocation"), "revoke render", "lost=lost")
	if h := b.host(); h.BlocklistEntries != 3 || h.Certificate.Fingerprint != before {
		t.Errorf("the host is %+v", h)
	}
	b.fails(fleetScript(t, "A new CA"), "revoke render")
	b.fails(fleetScript(t, "Changing a host's groups"), "revoked", "host=render", "groups=web")
	b.must(": >blocklist.yml; . ./fleet.sh; update render")
	if b.host().Certificate.Fingerprint == before {
		t.Error("with the entry gone, the host is not given its certificate")
	}
}

func TestADirectoryFromABackupGivesNebulaHostsNothing(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	const functions = `. ./fleet.sh; nebula=old; give_nebula() { cp "$2/blocklist.yml" ../given; }; `
	b.must("laneway init --lighthouse 192.0.2.1 old && echo 'pki: {blocklist: []}' >blocklist.yml && cp -r . ../backup")
	b.must("rm blocklist.yml; " + functions + "revoke lost && update $(hosts)")
	b.must(functions+"update old", "FAULT=ssh.1") // a Laneway host that is off holds nothing up
	b.must("mv ../ca ../newest && mv ../backup ../ca")
	for _, hosts := range []string{"$(hosts)", "old"} {
		if b.fails(functions+"update "+hosts, "older than"); !strings.Contains(read(t, b.dir+"/given"), "# lost") {
			t.Fatalf("update %s gave the Nebula host the older list", hosts)
		}
	}
}

func TestABusyHostIsNotCalledMissed(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	const stall = `laneway() {
		case $1 in reload | status) kill -STOP $PID; { command sleep 4; kill -CONT $PID; } & ;; esac
		run laneway "$@"
	}; export -f laneway
	`
	if b.must(stall+fleetScript(t, "Revocation"), "lost=lost", fmt.Sprint("PID=", b.pid)); b.host().BlocklistEntries != 1 {
		t.Error("the host lacks the list")
	}
}

func TestARevokedHostStaysOutWhenItsExpiredEntryIsPruned(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must(`. ./fleet.sh; laneway cert renew --duration 1s lost.crt && revoke lost &&
		sed -i "/$(ask '.[0].fingerprint' lost.crt)/d" blocklist.yml && command sleep 2`)
	if got := b.must(". ./fleet.sh; hosts"); got != "render" {
		t.Errorf("the hosts are %q", got)
	}
	if got := b.must(": >blocklist.yml; . ./fleet.sh; hosts"); got != "lost\nrender" {
		t.Errorf("with all its entries gone, the hosts are %q", got)
	}
}

func TestADemotedAndRevokedHostStaysOutWhenItsExpiredEntryIsPruned(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	regroup := strings.Replace(fleetScript(t, "Changing a host's groups"), "./fleet.sh", "./fleet.sh; update() { :; }", 1)
	b.must(regroup, "host=lost", "groups=admin")
	b.must(`. ./fleet.sh; ask '.[0].fingerprint' lost.crt >../admin`)
	b.must(regroup, "host=lost", "groups=web")
	b.must(`. ./fleet.sh; laneway cert renew --duration 1s lost.crt && revoke lost &&
		echo "pki: {blocklist: [$(<../admin)]}" >blocklist.yml && command sleep 2`)
	if got := b.must(". ./fleet.sh; hosts"); got != "render" {
		t.Errorf("the hosts are %q", got)
	}
}

func TestBlockFailsWithNoListToSend(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must(fleetScript(t, "Revocation"), "lost=lost")
	b.fails("rm blocklist.yml; . ./fleet.sh; block render", "no blocklist.yml")
}

// Here render has missed the removal of a CA, which the host that is called lost has taken.
func TestBackupsAsksEveryHostForItsCAs(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must(`. ./fleet.sh; laneway cert ca --name other --out-crt ../other.crt --out-key ../other.key &&
		inline ca ca.crt ../other.crt >trust.yml && update render`)
	script := `ssh() { if [[ $* == *root@lost*trust.yml* ]]; then inline ca ca.crt; else run ssh "$@"; fi; }
	` + fleetScript(t, "Backups")
	b.fails(script, "lost and render differ", "host=render")
	b.must(script, "host=render", "skip=lost")
}

// A new host has no record of its own to be ahead with.
func TestADirectoryFromABackupEnrolsNobody(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must("cp -r . ../backup; . ./fleet.sh; revoke lost && update $(hosts)")
	b.must("mv ../ca ../newest && mv ../backup ../ca")
	b.fails(`. ./fleet.sh; send() { : >../sent; }; rm original.stamp; laneway init --lighthouse 192.0.2.1 new && enrol new`, "older than")
	b.must("[[ ! -e ../sent ]]")
}

func TestADirectoryFromABackupGivesNebulaHostsNothingWhenNoLanewayHostAnswers(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	const functions = `. ./fleet.sh; nebula=old; on() { false; }; give_nebula() { cp "$2/blocklist.yml" ../given; }; `
	b.must("laneway init --lighthouse 192.0.2.1 old && echo 'pki: {blocklist: []}' >blocklist.yml && cp -r . ../backup")
	b.must("rm blocklist.yml; " + functions + "revoke lost && update old")
	b.must("mv ../ca ../newest && mv ../backup ../ca")
	if b.fails(functions+"update old", "is a copy"); !strings.Contains(read(t, b.dir+"/given"), "# lost") {
		t.Error("the Nebula host was given the older list")
	}
	b.must(functions + "rm original.stamp && update old && laneway init --lighthouse 192.0.2.1 new")
}

// The host hung answers keep-alives, so OpenSSH would wait for ever. Here a minute passes in 0.1 s.
func TestAHungHostHoldsUpNoRevocation(t *testing.T) {
	t.Parallel()
	const hang = `laneway init --lighthouse 192.0.2.1 hung
	timeout() { limit=$(($2 / 60))e-1 "${@:3}"; }
	call() { if [[ $* == *root@hung$AT* ]]; then command timeout ${limit-0} sleep 5 && : >../waited; else run "$@"; fi; }
	ssh() { call ssh "$@"; }; scp() { call scp "$@"; }
	`
	for _, at := range []string{" *applied-by-fleet", " mktemp", ":", " cd "} {
		b := newBench(t, "")
		b.fails(hang+fleetScript(t, "Revocation"), "Not updated: hung\n", "lost=lost", "AT="+at)
		if _, err := b.try("[[ ! -e ../waited ]]"); err != nil || b.host().BlocklistEntries != 1 {
			t.Errorf("a hang at %q held up the next host", at)
		}
	}
}

func TestBlockReplacesNoEntryThatWasAddedOnTheHost(t *testing.T) {
	t.Parallel()
	b, revocation := newBench(t, ""), "lost=lost\n"+fleetScript(t, "Revocation")
	first, second := strings.Repeat("ab", 32), strings.Repeat("cd", 32)
	b.must("echo 'pki: {blocklist: [" + first + "]}' >../etc/blocklist.yml && laneway reload")
	b.fails(revocation, first)
	b.must("mv ../etc/blocklist.yml ../etc/own.yml\n" + revocation)
	b.must("echo '    - " + second + "' >>../etc/blocklist.yml && laneway reload")
	b.fails(revocation, second)
	if b.must("echo '    - " + strings.ToUpper(second) + "' >>blocklist.yml\n" + revocation); b.host().BlocklistEntries != 3 {
		t.Errorf("the host has %d entries of 3", b.host().BlocklistEntries)
	}
}

func TestAnEditorsLockHoldsUpNoRevocation(t *testing.T) {
	t.Parallel()
	b, revocation := newBench(t, ""), "lost=lost\n"+fleetScript(t, "Revocation")
	b.must("ln -s root@render.1 '../etc/.#config.yml'\n" + revocation)
	b.fails("ln -s gone ../etc/more.yml\n"+revocation, "more.yml", "DAEMON=none")
}

func TestAHostIsAdmittedAgainAfterAChangeOfCA(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	_, step, _ := strings.Cut(read(t, "../docs/fleet.md"), "If the CA has changed since, first run `")
	step, _, _ = strings.Cut(step, "`")
	b.must(revoked + fleetScript(t, "A new CA"))
	b.must("sed -i '/# lost/d' blocklist.yml && "+step+" && laneway cert verify --ca ca.crt --crt lost.crt", "host=lost")
	b.must(fleetScript(t, "Renewal"), "skip=lost")
}

// A host's shell outlives the ssh that gave up on it. Here it hangs in the trial, or just before it installs.
func TestACallThatWasGivenUpUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"laneway", "install"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			b := newBench(t, "")
			b.must(`. ./fleet.sh; mkfifo ../hung ../wake ../ended; exec 5<>../hung 6<>../wake 7<>../ended; revoke north
				hang="$HANGS() { $HANGS() { run $HANGS \"\$@\"; }; echo >&5; read -t 5 <&6; $HANGS \"\$@\"; }"
				(on() { if [[ $2 == cd* ]]; then (bash -c "$hang; $2"; echo >&7) 8>&- & read -t 60 <&5; false; else bash -c "${*:2}"; fi; }; ! block render) &&
				revoke lost && { block render || block render; } && echo >&6 && read -t 60 <&7`, "HANGS="+command)
			if n := b.host().BlocklistEntries; n != 2 {
				t.Errorf("the host blocks %d certificates of 2", n)
			}
		})
	}
}

func TestBlockReloadsADaemonWhoseFileHasAnotherName(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	if b.must(fleetScript(t, "Revocation"), "lost=lost", "DAEMON=laneway-canary"); b.host().BlocklistEntries != 1 {
		t.Error("the daemon lacks the list")
	}
}

func TestEnrolmentDropsNoBlocklistThatWasAddedOnTheHost(t *testing.T) {
	t.Parallel()
	b, entry := newBench(t, ""), strings.Repeat("ab", 32)
	const enrol = "; . ./fleet.sh; enrol render"
	add := "echo '  blocklist: [" + entry + "]' >>"
	b.must("cp ../etc/config.yml render.yml; echo 'firewall: {inbound: [{proto: any, port: any, ca_sha: " + entry + "}]}' >>../etc/config.yml" + enrol)
	b.fails(add+"../etc/config.yml"+enrol, entry)
	b.must(add + "render.yml" + enrol)
	if b.must("sed -i /blocklist/d render.yml" + enrol); b.host().BlocklistEntries != 0 {
		t.Error("an entry that came from here cannot be taken out")
	}
}

func TestADeletedBlocklistAdmitsNobody(t *testing.T) {
	t.Parallel()
	b, revocation := newBench(t, ""), fleetScript(t, "Revocation")
	b.must(revocation, "lost=lost")
	b.fails("rm blocklist.yml\n"+revocation, "blocklist.yml", "lost=north")
	b.fails(fleetScript(t, "Renewal"), "blocklist.yml")
	b.must("touch blocklist.yml\n"+fleetScript(t, "Backups"), "host=render")
	if b.must(revocation, "lost=north"); b.host().BlocklistEntries != 2 {
		t.Error("the page's way to go on lost an entry")
	}
}

func TestADeletedBlocklistThatRevokeNeverWroteAdmitsNobody(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	b.must(". ./fleet.sh; revoke lost && rm revoked.txt && block $(hosts)")
	b.fails("rm blocklist.yml\n"+fleetScript(t, "Revocation"), "blocklist.yml", "lost=north")
}

func TestAHostIsAdmittedAgainAfterItsCAHasExpired(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	_, steps, _ := strings.Cut(read(t, "../docs/fleet.md"), "take out all its entries and run `")
	steps, _, _ = strings.Cut(steps, "`")
	b.must(`. ./fleet.sh; laneway cert ca --name old --duration 1s --out-crt ../old.pem --out-key ../old.key && inline ca ../old.pem >../etc/trust.yml &&
		inline ca ca.crt >trust.yml && touch blocklist.yml && command sleep 2`)
	// SSH goes by the overlay, so render is out of reach until the other host has the shorter list.
	b.must(`. ./fleet.sh; eval "real_$(declare -f send)"
		send() { if [[ $1 == render ]]; then [[ -e unblocked ]] && real_send "$@"; else touch unblocked; fi; }; `+steps, "host=render")
	b.wantCurrent()
}
