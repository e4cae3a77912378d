package fleetcmd

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/store"
)

// decode reads the first thing that a command has printed.
func decode[T any](t testing.TB, out string) (value T) {
	t.Helper()
	if err := json.NewDecoder(strings.NewReader(out[max(0, strings.Index(out, "{\n")):])).Decode(&value); err != nil {
		t.Fatalf("%v in:\n%s", err, out)
	}
	return value
}

func (r *rig) entries(flags ...string) []store.Entry {
	r.t.Helper()
	return decode[struct{ Entries []store.Entry }](r.t, r.run(append([]string{"log", "--json"}, flags...)...)).Entries
}

func gist(entries []store.Entry) string {
	var all []string
	for _, e := range entries {
		all = append(all, strings.TrimSpace(string(e.Action)+" "+e.Host))
	}
	return strings.Join(all, ", ")
}

func TestTheLogHasEachChangeOnceAndOutlastsARestore(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		r.lighthouse()
		var backup string
		noneLost := changeAfterBackup(t, r, func() { backup = r.backUp() })
		r.refuses("no host has the name", "revoke", "late", "nobody")
		r.run("revoke", "revoked")
		before := r.entries()
		const want = "found, ca, sign north, token, join north, token, token, token, join revoked, token, join demoted, " +
			"join late, withdraw, revoke revoked, groups demoted, rules, token"
		if gist(before) != want {
			t.Fatalf("the log has %s", gist(before))
		}
		wantText(t, r.run("log", "--diff"), operator()+` +groups +demoted at 10\.42\.\S+, groups render, had admin\n`,
			`127\.\S+ +join +late at \S+, token `+before[5].Token, `the CA's directory +sign +north`, `\n\+relays: \[north\]\n`)

		r.restore(backup)
		if r.database != "" {
			r.database = newDatabase(t)
		}
		r.serve().policy()
		if after := r.entries(); !slices.EqualFunc(before, after, func(a, b store.Entry) bool { return fmt.Sprint(a) == fmt.Sprint(b) }) {
			t.Errorf("after the restore the log has %s", gist(after))
		}
		noneLost()
	})
}

func TestTheLogOfALostDatabaseComesBack(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.rotate()
	write(t, r.file("blocklist.yml"), "pki: {blocklist: ["+strings.Repeat("ab", 32)+"]}")
	r.token()
	before := r.run("log")
	wantText(t, before, `(?s)is new, and trusted.*no longer signs.* signs\n.*is retired.*block +1 fingerprint, the first being abab`)
	r.stop()
	check(t, os.Remove(r.file(databaseFile)))
	r.serve().policy()
	if after := r.run("log"); after != before {
		t.Errorf("the log was:\n%s\nand is:\n%s", before, after)
	}
}

func TestTheLogAndTheStatusAreFiltered(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	r.add("render-1", "--groups", "render").start()
	off := r.add("render-2", "--groups", "render,gpu")
	for flags, want := range map[string]string{
		"--name RENDER-*":                       "join render-1, join render-2",
		"--name " + addrOf(off.cert()).String(): "join render-2",
		"--group gpu":                           "token, join render-2",
		"--action join,revoke --name north,x":   "join north",
		"--since 1ns":                           "",
	} {
		if got := gist(r.entries(strings.Fields(flags)...)); got != want {
			t.Errorf("%s gives %q, want %q", flags, got, want)
		}
	}
	r.refuses(`"joins" is not one of found, token`, "log", "--action", "joins")

	if hosts := decode[admin.Status](t, r.run("status", "--json", "--group", "render", "--name", "*-2,north")).Hosts; len(hosts) != 1 || hosts[0].Name != "render-2" {
		t.Errorf("the status has %+v", hosts)
	}
	wantText(t, r.run("status", "--problems", "--name", "render-1"), "1 of 1 host online", "No problems")
	r.refuses("the fleet has 1 problem$", "status", "--problems")
	r.refuses("the fleet has 1 problem$", "status", "--problems", "--json")
	r.refuses("no host has such a name", "status", "--problems", "--group", "rendr")
	r.refuses("syntax error in pattern", "status", "--name", "[")
}

// warningLine matches what goes to standard error, which the rig mixes in.
var warningLine = regexp.MustCompile(`(?m)^(# )?warning: .*`)

func TestEveryCommandPrintsJSONAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	run := func(args ...string) (o outcome) {
		t.Helper()
		out, err := r.try(append(args, "--json")...)
		check(t, json.Unmarshal(warningLine.ReplaceAll([]byte(out), nil), &o))
		if o.OK != (err == nil) || err != nil && o.Error != err.Error() {
			t.Errorf("%q fails with %v, and prints %s", args, err, out)
		}
		return o
	}
	if tokens := run("token", "list").Tokens; tokens == nil || len(*tokens) != 0 {
		t.Errorf("the tokens are %v", tokens)
	}
	token := run("token", "--uses", "2").Token
	r.newHost().join(token.Secret, "--name", "pc")
	for what, right := range map[string]func() bool{
		"list": func() bool { all := *run("token", "list").Tokens; return all[0].Used == 1 && all[0].Secret == "" },
		"groups": func() bool {
			o := run("groups", "pc", "a")
			return o.Hosts[0].Groups[0] == "a" && o.Spread.Offline[0] == "pc"
		},
		"policy": func() bool { return *run("policy").Rules == r.run("policy") },
		"test":   func() bool { return len(run("policy", "--test", r.rules("relays:", "relays: []")).Change.Touched) == 2 },
		"trust":  func() bool { return run("trust").CAs[0].State == store.CASigning },
		"export": func() bool { return strings.Contains(run("export").File, "pki:") },
		"backup": func() bool { return run("backup", filepath.Join(t.TempDir(), "copy")).Backup != "" },
		"fail":   func() bool { return !run("revoke", "nobody").OK },
	} {
		if !right() {
			t.Errorf("%s is wrong", what)
		}
	}
	if o := run("rotate-ca"); o.OK || len(o.CAs) != 2 || o.Spread.Offline[0] != "pc" || len(o.Messages) == 0 {
		t.Errorf("rotate-ca stops with %+v", o)
	}
	if !run("token", "withdraw", token.ID).Token.Withdrawn || run("revoke", "pc").Spread.Confirmed != 1 {
		t.Error("withdraw or revoke is wrong")
	}
}
