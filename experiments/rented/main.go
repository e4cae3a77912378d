// Rented times hosts that have no TUN device or no UDP, and Tailscale beside them. It needs root.
//
//	rented [-runs 3] CASE...
//
// A case is PROGRAM,MODE,NETWORK,INTERFACE,LOAD, and all run in turn. PROGRAM is a laneway, or a directory that has
// tailscaled, tailscale and tailscale_control.go's program as tscontrol. The tables in this package have the other words.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"laneway/internal/lab"
)

func shaped(delay time.Duration, loss float64) lab.Options {
	return lab.Options{Plain: true, Path: lab.Path{Rate: 200 * lab.Mbit, Queue: 20 * time.Millisecond, Delay: delay, Loss: loss}}
}

// networks have 8 paths. A relayed pair crosses twice, so its round trip is double.
var networks = map[string]lab.Options{
	"unshaped": {}, "20ms": shaped(10*time.Millisecond, 0), "lossy": shaped(10*time.Millisecond, 0.001),
	"far": shaped(40*time.Millisecond, 0.001), "bad": shaped(40*time.Millisecond, 0.01),
}

// figures are a run's, by their units.
type figures map[string]float64

var outer = flag.String("outer", "cubic", "the congestion control of TCP outside the tunnels; if empty, each socket has its choice")

func main() {
	runs := flag.Int("runs", 3, "of each case")
	flag.Parse()
	all := map[string][]figures{}
	for range *runs {
		for _, name := range flag.Args() {
			f := run(name)
			fmt.Fprintf(os.Stderr, "%s %v\n", filepath.Base(name), f)
			all[name] = append(all[name], f)
		}
	}
	for _, name := range flag.Args() {
		fmt.Print(filepath.Base(name))
		for _, unit := range slices.Sorted(maps.Keys(all[name][0])) {
			var values []float64
			for _, f := range all[name] {
				values = append(values, f[unit])
			}
			slices.Sort(values)
			fmt.Printf(" | %s %.4g (%.4g–%.4g)", unit, values[len(values)/2], values[0], values[len(values)-1])
		}
		fmt.Println()
	}
}

func run(name string) figures {
	words := strings.Split(name, ",")
	if len(words) != 5 {
		log.Fatalf("%s is not PROGRAM,MODE,NETWORK,INTERFACE,LOAD", name)
	}
	load := pick(loads, words[4])
	s := newSite(words[0], pick(modes, words[1]), pick(networks, words[2]), load.hosts)
	defer func() { check(s.Close()) }()
	s.connect(pick(interfaces, words[3]))
	load.run(s)
	s.figures["peak-MB"] = s.peakMemory() / 1e6
	return s.figures
}

func pick[T any](table map[string]T, word string) T {
	v, ok := table[word]
	if !ok {
		log.Fatalf("%q is none of %v", word, slices.Sorted(maps.Keys(table)))
	}
	return v
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
