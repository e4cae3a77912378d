package wire

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const helloBeforeTail = "010000000300000002400040109200000000000000000000"

func TestTailSkipsWhatItDoesNotKnow(t *testing.T) {
	// Number 5 as field 1, a fixed32 as 2, "ab" as 3, and then 7 as field 1 again.
	m, err := ParseLaneMessage(fromHex(helloBeforeTail + "0d" + "0805" + "1501020304" + "1a026162" + "0807"))
	if err != nil {
		t.Fatal(err)
	}
	tail := m.(*Hello).Tail
	if tail.Number(1) != 7 || string(tail.Bytes(3)) != "ab" {
		t.Errorf("field 1 is %d, and 3 is %q", tail.Number(1), tail.Bytes(3))
	}
	if tail.Number(2) != 0 || tail.Number(3) != 0 || tail.Bytes(1) != nil || tail.Number(4) != 0 {
		t.Error("a field that is absent, or of another type, is not zero")
	}
	if zeros := (Tail{}).WithNumber(1, 0).WithBytes(2, nil); zeros != (Tail{}) {
		t.Errorf("zeros take %q", zeros)
	}
}

func TestMalformedTailIsRefused(t *testing.T) {
	for _, tail := range []string{"", "0108", "020a05", "020000", "ffffffffffffffffff01"} {
		if m, err := ParseLaneMessage(fromHex(helloBeforeTail + tail)); err == nil {
			t.Errorf("%s is %+v", tail, m)
		}
	}
}

func FuzzTail(f *testing.F) {
	f.Add(fromHex("08051a026162"), uint16(0), uint64(9))
	f.Fuzz(func(t *testing.T, fields []byte, n uint16, v uint64) {
		m, err := ParseLaneMessage(Tail{string(fields)}.appendTo(fromHex(helloBeforeTail)))
		if err != nil {
			return
		}
		hello, tag := m.(*Hello), Tag(n)+1
		before := hello.Tail.Bytes(tag)
		hello.Tail = hello.Tail.WithNumber(tag, v|1)
		if m, err = ParseLaneMessage(hello.Append(nil)); err != nil {
			t.Fatal(err)
		}
		if got := m.(*Hello).Tail; got.Number(tag) != v|1 || !bytes.Equal(got.Bytes(tag), before) {
			t.Errorf("%x with %d as field %d is %x", fields, v|1, tag, got.fields)
		}
	})
}

// echoProgram prints each message as its version of this package understands it.
const echoProgram = `package main

import ("encoding/hex"; "fmt"; "os"; "laneway/internal/wire")

func main() {
	for _, text := range os.Args[1:] {
		b, _ := hex.DecodeString(text)
		m, err := wire.ParseLaneMessage(b)
		if err != nil {
			panic(err)
		}
		fmt.Printf("%x\n", m.Append(nil))
	}
}`

func TestReleaseWithoutTailsIgnoresThem(t *testing.T) {
	var sent, want []string
	for _, hello := range []Hello{
		{Serial: 1},
		{Serial: 2, Ask: true, Streams: true, Frames: true, Version: "v", SearchPorts: []uint16{61000}},
		{Serial: 3, Addresses: []Address{{netip.MustParseAddr("10.0.0.1"), 20}}, Reflection: Reflection{netip.MustParseAddrPort("10.0.0.1:4242"), KeepsPorts}},
	} {
		want = append(want, hex.EncodeToString(hello.Append(nil)))
		hello.Tail = Tail{}.WithNumber(1, 300).WithBytes(2, bytes.Repeat([]byte{0xff}, 200))
		sent = append(sent, hex.EncodeToString(hello.Append(nil)))
	}
	tree := t.TempDir()
	if err := os.WriteFile(filepath.Join(tree, "main.go"), []byte(echoProgram), 0o600); err != nil {
		t.Fatal(err)
	}
	const script = `set -o pipefail; git -C ../.. --git-dir .git archive e3a2b90a go.mod go.sum internal | tar -xC "$0" && cd "$0" && go run -trimpath . "$@"`
	run := exec.Command("bash", append([]string{"-c", script, tree}, sent...)...)
	run.Stderr = t.Output()
	got, err := run.Output()
	if err != nil || strings.TrimSpace(string(got)) != strings.Join(want, "\n") {
		t.Errorf("the release read\n%s(%v), want\n%s", got, err, strings.Join(want, "\n"))
	}
}
