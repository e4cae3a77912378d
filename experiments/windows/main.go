// Command windows compares designs for a lane's congestion controller on a model of one link.
// journal/window-controller.md has the results.
package main

import (
	"flag"
	"fmt"
	"log"
	"regexp"
	"slices"
	"sync"
	"time"

	"laneway/internal/sim/bottleneck"
	"laneway/internal/window"
)

var designs = map[string]func() bottleneck.Controller{
	"laneway": func() bottleneck.Controller { return new(window.Controller) },
	"delay":   func() bottleneck.Controller { return new(delayOnly) },
	"rate":    bottleneck.BBR,
	"loss":    bottleneck.CUBIC,
}

func main() {
	name := flag.String("design", "laneway", "laneway, delay, rate or loss")
	pattern := flag.String("cases", "", "a regular expression for the cases to run")
	first := flag.Uint64("seed", 1, "the first seed")
	seeds := flag.Uint64("seeds", 5, "how many seeds each case runs")
	drawn := flag.Uint64("drawn", 200, "how many drawn links to run")
	rough := flag.Uint64("rough", 100, "how many drawn links with much loss or jitter to run")
	flag.Parse()
	wanted, err := regexp.Compile(*pattern)
	design := designs[*name]
	switch {
	case err != nil:
		log.Fatalf("-cases: %v", err)
	case design == nil:
		log.Fatalf("there is no design %q", *name)
	case *seeds == 0:
		log.Fatal("-seeds must be at least 1")
	}
	fmt.Println("Means, and the worst in brackets. Shares are in percent of an equal one.")
	for _, c := range slices.Concat(bottleneck.Alone, bottleneck.Rough, bottleneck.Crowds, bottleneck.Shared, bottleneck.BesideBBR) {
		if wanted.MatchString(c.Name) {
			report(&c, design, *first, *seeds)
		}
	}
	if *drawn > 0 {
		reportDrawn(bottleneck.Draw, design, *first, *drawn)
	}
	if *rough > 0 {
		reportDrawn(bottleneck.DrawRough, design, *first, *rough)
	}
}

func report(c *bottleneck.Case, design func() bottleneck.Controller, first, seeds uint64) {
	var used, ours, least, others, dropped, wait []float64
	for _, o := range sideBySide(seeds, func(i uint64) bottleneck.Outcome { return c.Run(design, first+i) }) {
		used, ours, least = append(used, o.Used), append(ours, o.Ours), append(least, o.Least)
		others, dropped, wait = append(others, o.Others), append(dropped, o.Dropped), append(wait, o.Wait.Seconds()*1000)
	}
	fmt.Printf("%-18s used %3.0f (%3.0f) dropped %5.2f queue %4.1f ms", c.Name, mean(used), slices.Min(used), mean(dropped), mean(wait))
	if c.Ours+c.Others > 0 {
		fmt.Printf(" ours %3.0f (%3.0f) others %3.0f (%3.0f)", mean(ours), slices.Min(least), mean(others), slices.Min(others))
	}
	fmt.Println()
}

func reportDrawn(draw func(uint64) bottleneck.Case, design func() bottleneck.Controller, first, count uint64) {
	var used, dropped []float64
	for i, o := range sideBySide(count, func(i uint64) bottleneck.Outcome { return new(draw(first+i)).Run(design, first+i) }) {
		c := draw(first + uint64(i))
		o.Used /= 1 - c.Loss
		used, dropped = append(used, o.Used), append(dropped, o.Dropped)
		if o.Used < 80 {
			fmt.Printf("%s used %.0f: %d on %.0f Mbit/s, round trip %v, queue %v, policer %t, loss %.2f%%, jitter %v, cross %.2f\n", c.Name, o.Used, max(c.Ours, 1),
				c.Mbit, c.RTT.Round(time.Millisecond), c.Queue.Round(time.Millisecond), c.Policer, 100*c.Loss, c.Jitter.Round(time.Millisecond), c.Cross)
		}
	}
	slices.Sort(used)
	fmt.Printf("drawn: used %.1f, 5th percentile %.0f, worst %.0f; dropped %.2f\n", mean(used), used[count/20], used[0], mean(dropped))
}

func sideBySide(runs uint64, run func(uint64) bottleneck.Outcome) []bottleneck.Outcome {
	var all sync.WaitGroup
	outcomes := make([]bottleneck.Outcome, runs)
	for i := range runs {
		all.Go(func() { outcomes[i] = run(i) })
	}
	all.Wait()
	return outcomes
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}
