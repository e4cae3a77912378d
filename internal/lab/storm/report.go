package storm

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"laneway/internal/lab/traffic"
)

// Report is what a run measured.
type Report struct {
	Seed        uint64    `json:"seed"`
	Peers       int       `json:"peers"`
	EmptyHubRSS int       `json:"empty_hub_rss_bytes"` // before any peer came
	Storms      []Storm   `json:"storms"`
	Idle        *IdleCost `json:"idle,omitempty"`
	// Orphans lists what the hub kept after the peers had left.
	Orphans []string `json:"orphans"`
}

// Storm is what one event did to its target: the hub, or the lighthouse that restarted.
type Storm struct {
	Event Event `json:"event"`
	// Bases is the time until each peer's first ping was answered, and Lanes
	// until each lane was up at the target.
	Bases       traffic.Percentiles `json:"bases"`
	Lanes       traffic.Percentiles `json:"lanes"`
	LanesWanted int                 `json:"lanes_wanted"`
	// Early counts the peers that a Laneway target had reached before the clock started.
	Early int `json:"early"`

	// Heard is counted until every peer is answered by a target with a quota, or while the hub is paused.
	Heard Heard `json:"heard_per_peer"`
	// Made and Moves count the tunnels that all Laneway hosts made, and the paths that they left as faulty.
	Made       uint64  `json:"tunnels_made"`
	Moves      uint64  `json:"moves"`
	PulledGbit float64 `json:"pulled_gbit,omitempty"`

	// TimedOut counts failed handshakes on every Laneway host. Refused and Shed
	// count those that the target found bad, or had no room for.
	TimedOut uint64 `json:"handshakes_timed_out"`
	Refused  uint64 `json:"handshakes_refused"`
	Shed     uint64 `json:"handshakes_shed"`
	Junk     int    `json:"junk_sent"`
	// Overflow counts what the target's sockets and queues had no room for, and
	// ProbeBytes what all Laneway hosts spent on testing paths.
	Overflow   uint64 `json:"overflow"`
	ProbeBytes uint64 `json:"probe_bytes"`

	CPU      time.Duration `json:"cpu_ns"` // includes carrying the witness's transfer
	RSS      int           `json:"rss_bytes"`
	LogLines int           `json:"log_lines"`

	Witness    *Witness `json:"witness,omitempty"` // absent when the hub restarts or is under strain
	Violations []string `json:"violations"`
}

func (s *Storm) violate(format string, args ...any) {
	s.Violations = append(s.Violations, fmt.Sprintf(format, args...))
}

// Witness is what a transfer and a ping that were already running saw.
type Witness struct {
	GbitBefore float64 `json:"gbit_before"`
	WorstGbit  float64 `json:"gbit_in_worst_second"`
	Error      string  `json:"error,omitempty"`

	Before Pings `json:"pings_before"`
	During Pings `json:"pings"`
	// Bare is a ping beside the tunnel. Its delay is the lab's own.
	Bare Pings `json:"bare_pings"`
}

// IdleCost is what the hub spends on peers that have nothing to say.
type IdleCost struct {
	Sent     float64 `json:"packets_sent_per_s"`
	Received float64 `json:"packets_received_per_s"`
	Cores    float64 `json:"cores"`
	RSS      int     `json:"rss_bytes"`
}

// Violations lists every broken invariant of the run.
func (r *Report) Violations() []string {
	all := slices.Clone(r.Orphans)
	for _, s := range r.Storms {
		for _, v := range s.Violations {
			all = append(all, fmt.Sprintf("%s: %s", s.Event, v))
		}
	}
	return all
}

// Print writes the report as a table, with a column for each storm.
func (r *Report) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	row := func(title string, cell func(Storm) string) {
		cells := []string{title}
		for _, s := range r.Storms {
			cells = append(cells, cell(s))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	witnessRow := func(title string, cell func(*Witness) string) {
		row(title, func(s Storm) string {
			if s.Witness == nil {
				return "-"
			}
			return cell(s.Witness)
		})
	}
	row(fmt.Sprint(r.Peers, " peers"), func(s Storm) string { return string(s.Event) })
	row("reached before the start", func(s Storm) string { return fmt.Sprint(s.Early) })
	row("bases: median, p99, worst (s)", func(s Storm) string { return spread(s.Bases) })
	row("lanes: median, p99, worst (s)", func(s Storm) string { return spread(s.Lanes) })
	row("lanes up", func(s Storm) string { return fmt.Sprintf("%d of %d", s.Lanes.Count, s.LanesWanted) })
	row("from each peer: handshakes, tests, other", func(s Storm) string {
		if s.Heard.Total() == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f, %.1f, %.1f", s.Heard.Handshakes, s.Heard.Tests, s.Heard.Other)
	})
	row("tunnels made, moves, Gbit/s pulled", func(s Storm) string { return fmt.Sprintf("%d, %d, %.2f", s.Made, s.Moves, s.PulledGbit) })
	row("handshakes timed out, refused, shed", func(s Storm) string { return fmt.Sprintf("%d, %d, %d", s.TimedOut, s.Refused, s.Shed) })
	row("overflow, probes", func(s Storm) string { return fmt.Sprintf("%d, %s", s.Overflow, megabytes(int(s.ProbeBytes))) })
	row("junk sent, lines logged", func(s Storm) string { return fmt.Sprintf("%d, %d", s.Junk, s.LogLines) })
	row("target's CPU and memory", func(s Storm) string { return fmt.Sprintf("%.2f s, %s", s.CPU.Seconds(), megabytes(s.RSS)) })
	witnessRow("transfer before, and its worst second", func(w *Witness) string {
		return fmt.Sprintf("%.2f Gbit/s, %.0f%%", w.GbitBefore, 100*w.WorstGbit/w.GbitBefore)
	})
	witnessRow("pings lost", func(w *Witness) string { return fmt.Sprintf("%d of %d", w.During.Lost, w.During.Sent) })
	witnessRow("worst ping: before, during, bare (ms)", func(w *Witness) string {
		return fmt.Sprintf("%.1f, %.1f, %.1f", w.Before.RTT.Max.Seconds()*1e3, w.During.RTT.Max.Seconds()*1e3, w.Bare.RTT.Max.Seconds()*1e3)
	})
	fmt.Fprintf(table, "\nhub before any peer: %s\n", megabytes(r.EmptyHubRSS))
	if i := r.Idle; i != nil {
		fmt.Fprintf(table, "idle hub: %.1f packets/s sent, %.1f received, %.2f%% of a core, %s\n", i.Sent, i.Received, 100*i.Cores, megabytes(i.RSS))
	}
	return table.Flush()
}

func spread(p traffic.Percentiles) string {
	if p.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f, %.2f, %.2f", p.P50.Seconds(), p.P99.Seconds(), p.Max.Seconds())
}

func megabytes(n int) string { return fmt.Sprintf("%.0f MB", float64(n)/1e6) }
