package packaging

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab/binaries"
)

// benchPrelude stands in for SSH, so that the one host is a directory, and wraps each command so that it can be made to fail.
// FAULT=mv.2 fails the second mv. A failed install leaves its target empty, as on a full disk.
const benchPrelude = `
run() {
  local made=("$BENCH/calls/$1".*) to=${!#} id
  id=$1.$([[ -e $made ]] && echo $((${#made[@]} + 1)) || echo 1)
  : >"$BENCH/calls/$id"
  [[ -z $TRACE ]] || echo "$id ${*//$'\n'/ }" >>"$TRACE"
  if [[ $id == "$FAULT" ]]; then [[ $1 != install ]] || : >"$to"; echo "$1: made to fail" >&2; return 2; fi
  case "$1 $2" in
    "ssh "*) bash -c "${*:6}" ;;
    "scp "*) command cp "${@:5:$#-5}" "${to#*:}" ;;
    "pidof "*) [[ $2 == "${DAEMON-laneway}" ]] ;;
    "sleep "*) ;;
    "laneway reload" | "laneway status") command "$@" --socket "$BENCH/$([[ ${DAEMON-laneway} == laneway* ]] || echo no)sock" ;;
    *) command "$@" ;;
  esac
}
for name in ssh scp pidof sleep laneway jq cat cp mv rm sed grep sync date mkdir mktemp install realpath sha256sum flock; do
  eval "$name() { run $name \"\$@\"; }; export -f $name"
done
export -f run
timeout() { "${@:3}"; }
skip+=" north"
`

// bench is a CA's directory and one host, render, whose daemon has no device and calls nobody. The host lost has only a certificate.
type bench struct {
	t   *testing.T
	dir string
	pid int // the daemon's
}

func newBench(t *testing.T, setup string) *bench {
	dir, err := os.MkdirTemp("", "bench") // short enough for a socket
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	b := &bench{t: t, dir: dir}
	functions := strings.NewReplacer("/etc/laneway", dir+"/etc", "/etc/default", dir, "/etc/systemd/system", dir,
		"/usr/lib/systemd/system", dir+"/lib", " -g laneway", "").Replace(fleetScript(t, "The functions"))
	check(t, os.Mkdir(dir+"/ca", 0o700))
	check(t, os.WriteFile(dir+"/ca/fleet.sh", []byte(functions), 0o600))
	b.must(setup + `
		laneway init --lighthouse 192.0.2.1 north render lost && mkdir ../etc && sed -n '/^pki:/,$p' render.yml >../etc/config.yml &&
		echo "{tun: {disabled: true}, listen: {host: 127.0.0.1}, routines: 1, control: {socket: $BENCH/sock}}" >../etc/bench.yml`)
	binary, err := binaries.Laneway()
	check(t, err)
	daemon := exec.Command(binary, "-config", dir+"/etc")
	check(t, daemon.Start())
	b.pid = daemon.Process.Pid
	t.Cleanup(func() { _, _ = daemon.Process.Kill(), daemon.Wait() })
	eventually(t, func() error { _, err := b.try("laneway status"); return err })
	return b
}

func (b *bench) try(script string, env ...string) (string, error) {
	binary, err := binaries.Laneway()
	check(b.t, err)
	check(b.t, os.RemoveAll(b.dir+"/calls"))
	check(b.t, os.Mkdir(b.dir+"/calls", 0o700))
	var said strings.Builder
	cmd := exec.Command("bash", "-c", benchPrelude+script)
	cmd.Dir, cmd.Stderr = b.dir+"/ca", &said
	cmd.Env = append(env, "BENCH="+b.dir, "TMPDIR="+b.dir, "NEBULA_CA_PASSPHRASE=secret", "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, said.String())
	}
	return strings.TrimSpace(string(out)), err
}

func (b *bench) must(script string, env ...string) string {
	b.t.Helper()
	out, err := b.try(script, env...)
	check(b.t, err)
	return out
}

func (b *bench) fails(script, says string, env ...string) {
	b.t.Helper()
	if _, err := b.try(script, env...); err == nil || !strings.Contains(err.Error(), says) {
		b.t.Errorf("want a failure that says %q, got %v", says, err)
	}
}

func (b *bench) host() api.Host {
	var s api.Status
	check(b.t, json.Unmarshal([]byte(b.must("laneway status --json")), &s))
	return s.Host
}

// wantCurrent checks that the daemon runs with the directory's certificate, and trusts the directory's CA alone.
func (b *bench) wantCurrent() {
	b.t.Helper()
	h := b.host()
	digest := b.must("laneway cert verify --ca ca.crt --crt render.crt && laneway cert print --path ca.crt | sed -n 's/^Fingerprint *//p' | sha256sum")
	if !strings.Contains(b.must("laneway cert print --path render.crt"), h.Certificate.Fingerprint) || digest[:16] != h.AuthoritiesDigest {
		b.t.Errorf("the daemon runs with %+v", h)
	}
}

const (
	renewed = "laneway cert renew --duration 100h *.crt\n"
	revoked = renewed + ". ./fleet.sh; revoke lost\n"
)

// Each script must either fail or have done its job, must leave the host able to start, and must do its job when it is run again.
func TestFleetScriptsWithEachCommandFailing(t *testing.T) {
	t.Parallel()
	varying := regexp.MustCompile(`/\S*bench\d+|tmp\.\w+|[0-9a-f]{8,}|(renewed|trusted)=\S*`)
	tried := map[string]bool{} // a call that several scripts make is failed once
	for _, s := range []struct {
		heading, before string
		done            func(b *bench, before string)
	}{
		{"Revocation", renewed, func(b *bench, _ string) {
			if n := b.host().BlocklistEntries; n != 2 {
				b.t.Errorf("the daemon blocks %d certificates of 2", n)
			}
		}},
		{"Renewal", revoked + "laneway cert renew --duration 50h render.crt; command sleep 1", func(b *bench, before string) {
			if b.wantCurrent(); !strings.Contains(before, b.must("cat lost.crt")) || strings.Contains(before, b.must("cat render.crt")) {
				b.t.Error("the revoked host was renewed, or the other was not")
			}
		}},
		{"A new CA", revoked, func(b *bench, before string) {
			b.wantCurrent()
			oldKey, _, _ := strings.Cut(before, "\n-----BEGIN NEBULA CERT")
			if !strings.Contains(b.must("cat retired-ca.*/ca.key"), oldKey) || b.must("cat ca.key") == oldKey || !strings.Contains(before, b.must("cat lost.crt")) {
				b.t.Error("the old key is lost or still in use, or the revoked host was renewed")
			}
		}},
	} {
		script := "lost=lost\n" + fleetScript(t, s.heading)
		attempt := func(t *testing.T, limit string, env ...string) {
			b := newBench(t, "")
			before := b.must("{ " + s.before + "\n} >/dev/null; cat ca.key lost.crt render.crt")
			if _, err := b.try(limit+script, env...); err != nil {
				b.must("laneway -config ../etc -test")
				b.must(script)
			}
			s.done(b, before)
		}
		trace := filepath.Join(t.TempDir(), "trace")
		attempt(t, "", "TRACE="+trace)
		for line := range strings.Lines(read(t, trace)) {
			id, call, _ := strings.Cut(line, " ")
			if call = varying.ReplaceAllString(call, ""); !tried[call] {
				tried[call] = true
				t.Run(s.heading+"/"+id, func(t *testing.T) { t.Parallel(); attempt(t, "", "FAULT="+id) })
			}
		}
		for kib := range 2 {
			t.Run(fmt.Sprint(s.heading, "/files end at KiB ", kib), func(t *testing.T) {
				t.Parallel()
				attempt(t, fmt.Sprintf("trap '' XFSZ; ulimit -f %d\n", kib))
			})
		}
	}
}

func TestRevocationOnListsAsPeopleSaveThem(t *testing.T) {
	t.Parallel()
	b, script := newBench(t, ""), fleetScript(t, "Revocation")
	b.fails(script, `No certificate here is named "lots"`, "lost=lots")
	b.fails(script, `No certificate here is named ""`)
	other := strings.Repeat("ab", 32)
	for list, works := range map[string]bool{
		"pki:\n  blocklist:\n    - " + other + " # no final newline":            true,
		"\ufeffpki:\r\n  blocklist:\r\n  - " + other + "\r\n":                   true,
		"pki:\n  blocklist:\n    - " + other + "\n  disconnect_invalid: true\n": false,
		"pki:\n  blocklist: [" + other + "]\n":                                  false,
	} {
		check(t, os.WriteFile(b.dir+"/ca/blocklist.yml", []byte(list), 0o600))
		if works {
			if b.must(script, "lost=lost"); b.host().BlocklistEntries != 2 {
				t.Errorf("%q became %q", list, read(t, b.dir+"/ca/blocklist.yml"))
			}
		} else if b.fails(script, "Add these", "lost=lost"); read(t, b.dir+"/ca/blocklist.yml") != list {
			t.Errorf("%q was changed", list)
		}
	}
	b.must(": >blocklist.yml; . ./fleet.sh; revoke lost && enrol lost render && sed -i '/# lost/s/^/#/' blocklist.yml")
	if got := b.must(". ./fleet.sh; hosts"); got != "lost\nrender" {
		t.Errorf("with an entry commented out, the hosts are %q", got)
	}
}

func TestUpdateRefusesWhatWouldHarmAHost(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	const update = ". ./fleet.sh; update render"
	b.fails("cp lost.yml trust.yml; "+update, "holds a private key")
	b.fails("rm trust.yml; ln -s gone blocklist.yml; "+update, "Not updated")
	b.fails("rm blocklist.yml; cp ../etc/config.yml ../etc/z.yml; laneway cert ca --name other --out-crt other.pem --out-key other.key;"+
		". ./fleet.sh; inline ca ca.crt other.pem >trust.yml; update render", "overrides trust.yml")
	b.fails("rm ../etc/z.yml; . ./fleet.sh; inline ca other.pem >trust.yml; update render", "would not trust the CA of its own")
	b.fails("rm trust.yml; "+renewed+update, "runs Nebula", "DAEMON=nebula")
	b.fails(update+" </dev/null", "Not updated", "nebula=render")
	b.must(update+" <<<''", "nebula=render")
	if got := b.must("ls ../etc"); got != "bench.yml\nconfig.yml" {
		t.Errorf("the host has %q", got)
	}
}

func TestANewCAIsLikeTheOldOne(t *testing.T) {
	t.Parallel()
	const describe = `laneway cert print --path ca.crt | grep -E '^(Kind|Networks|Unsafe|Groups)'; head -n 1 ca.key`
	for _, flags := range []string{"--version 1 --curve P256 --networks 10.42.0.0/16", "--groups 'a b,*' --unsafe-networks 10.1.0.0/16,fd00::/8 --encrypt"} {
		b := newBench(t, "laneway cert ca --name farm --argon-memory 64 "+flags)
		before := b.must(describe)
		b.must(strings.Replace(fleetScript(t, "A new CA"), "cert ca ", "cert ca --argon-memory 64 ", 1), "skip=lost")
		if b.wantCurrent(); b.must(describe) != before {
			t.Errorf("%s\nbecame\n%s", before, b.must(describe))
		}
	}
}

func TestANewCABringsBackAnExpiredFleet(t *testing.T) {
	b := newBench(t, "laneway cert ca --name farm --duration 10s") // before the parallel tests, so that the daemon starts in time
	expiry := time.After(10 * time.Second)
	t.Parallel()
	<-expiry
	b.must(fleetScript(t, "A new CA"), "skip=lost")
	b.wantCurrent()
}

func TestADirectoryFromABackupUndoesNothing(t *testing.T) {
	t.Parallel()
	b := newBench(t, "")
	const update = ". ./fleet.sh; update render"
	b.must("echo 'pki: {blocklist: []}' >blocklist.yml; " + update + " && cp -r . ../backup")
	b.must(": >blocklist.yml\n"+fleetScript(t, "Revocation"), "lost=lost")
	b.must("mv ../ca ../newest && mv ../backup ../ca")
	if b.fails(update, "older than"); b.host().BlocklistEntries != 1 {
		t.Error("the revoked host is admitted again")
	}
	b.must(strings.ReplaceAll(fleetScript(t, "Backups"), "/etc/laneway", b.dir+"/etc"), "host=render")
	if b.must(update); b.host().BlocklistEntries != 1 {
		t.Error("the page's way to go on lost the host's blocklist")
	}
	if out := b.must("echo 'pki: {blocklist: []}' >blocklist.yml; " + update); b.host().BlocklistEntries != 0 || !strings.Contains(out, "has lost 1 of") {
		t.Errorf("the list cannot be shortened on purpose, or the reload does not tell of it: %s", out)
	}
}
