package config

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestRevocationsOutlastAnyOtherMistake(t *testing.T) {
	other := strings.Repeat("cd", 32)
	dir := writeTree(t, map[string]string{
		"b.yml": "\tnot YAML", "c.yml": "pki: {blocklist: [typo, " + sha + "]}\ncipher: rot13", "d/e.yml": "pki.blocklist: " + other,
	})
	if err := os.Symlink("gone", dir+"/a.yml"); err != nil {
		t.Fatal(err)
	}
	if got, folders := Revocations(dir); !slices.Equal(got, []string{sha, other}) || len(folders) != 1 || !slices.Equal(folders["d"], []string{other}) {
		t.Errorf("got %q, from %q", got, folders)
	}
}

func TestAPostQuantumFingerprintIsAnEntry(t *testing.T) {
	if got, err := ParseBlocklist("b.yml", []byte("pki: {blocklist: ["+sha+sha+"]}")); err != nil || len(got) != 1 {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := ParseBlocklist("b.yml", []byte("pki:\n  blocklist:\n    - "+sha+"\n      "+sha)); err == nil {
		t.Error("an entry that lacks its dash was joined to the one before")
	}
}

func TestAFolderThatLostItsYAMLKeepsItsBlocklist(t *testing.T) {
	load := func(name, text string) *File {
		f, err := Load(writeTree(t, map[string]string{"a.yml": minimalPKI, name: text}))
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	earlier := load("share/lists/b.yml", "pki: {blocklist: ["+sha+"]}").Blocklists
	for left, want := range map[string]int{"share/NOT_MOUNTED": 1, "share/lists/README": 1, "share/empty.yml": 0, "share/lists/b.yml": 0, "other": 0} {
		f := load(left, "")
		warnings := append(f.KeepUnmounted(earlier), f.KeepUnmounted(earlier)...)
		if len(warnings) != want || len(f.Config.PKI.Blocklist) != want || len(f.Blocklists) != want {
			t.Errorf("with %s, the list is %q, and the warnings %v", left, f.Config.PKI.Blocklist, warnings)
		}
	}
}
