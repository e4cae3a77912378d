package fleetcmd

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
)

var (
	benchHosts = flag.Int("fleet.hosts", 900, "the size of the fleet in BenchmarkCrowd and BenchmarkFleet")
	benchToken = flag.String("fleet.token", "", "makes a benchmark a generator, which plays hosts that join with this token")
)

// generatorHosts keeps a process within 20,000 open files.
const generatorHosts = 5000

// benchEachDatabase runs a benchmark on a rig with an authority and a lighthouse. In a generator it plays the hosts.
func benchEachDatabase(b *testing.B, play func(context.Context, *testing.B, string), bench func(*testing.B, *rig)) {
	if *benchToken != "" {
		go func() { _, _ = io.Copy(io.Discard, os.Stdin); os.Exit(1) }() // with the benchmark that started it
		play(b.Context(), b, *benchToken)
		select {}
	}
	for _, name := range []string{"SQLite", "PostgreSQL"} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b)
			if r.log = slog.New(slog.DiscardHandler); name == "PostgreSQL" {
				r.database = newDatabase(b)
			}
			r.serve().lighthouse()
			bench(b, r)
		})
	}
}

// generate starts the processes that play -fleet.hosts, and passes each line that they print to heard.
func generate(b *testing.B, token string, heard func(line string)) {
	benchmark, _, _ := strings.Cut(b.Name(), "/")
	for left := *benchHosts; left > 0; left -= generatorHosts {
		cmd := exec.Command(os.Args[0], "-test.run=^$", "-test.v", "-test.bench="+benchmark, "-fleet.token="+token, fmt.Sprint("-fleet.hosts=", min(left, generatorHosts)))
		cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "TMPDIR="+memoryDir(b))
		in, err := cmd.StdinPipe()
		check(b, err)
		out, err := cmd.StdoutPipe()
		check(b, err)
		check(b, cmd.Start())
		b.Cleanup(func() { in.Close(); _ = cmd.Wait() })
		go func() {
			for lines := bufio.NewScanner(out); lines.Scan(); {
				heard(lines.Text())
			}
		}()
	}
}

// memoryDir is for hosts' files, as real ones do not share a disk.
func memoryDir(b *testing.B) string {
	dir, err := os.MkdirTemp("/dev/shm", "fleet")
	check(b, err)
	b.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func generatedName(i int) string { return fmt.Sprint("render-", os.Getpid(), "-", i) }
