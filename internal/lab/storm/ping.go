package storm

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

var (
	pingReply = regexp.MustCompile(`icmp_seq=(\d+) ttl=\d+ time=([\d.]+) ms\n`)
	pingTotal = regexp.MustCompile(`(\d+) packets transmitted`)
)

// Pings is the record of a ping every 10 ms.
type Pings struct {
	Sent int                 `json:"sent"`
	Lost int                 `json:"lost"`
	RTT  traffic.Percentiles `json:"rtt"`
}

// ping runs the system's ping until ctx ends. One in this process would queue
// behind the crowd's goroutines, and charge 10 to 20 ms of that to the hub.
func ping(ctx context.Context, from *lab.Host, cpus []int, to netip.Addr) (Pings, error) {
	var out bytes.Buffer
	cmd := exec.Command("ping", "-n", "-i", "0.01", to.String())
	cmd.Stdout, cmd.Stderr, cmd.Env = &out, &out, append(os.Environ(), "LC_ALL=C")
	p, err := from.Spawn(cmd, lab.Limits{CPUs: cpus})
	if err != nil {
		return Pings{}, fmt.Errorf("run ping, from iputils: %w", err)
	}
	<-ctx.Done()
	_ = p.Signal(os.Interrupt) // if it has gone, its output says why
	_ = p.Wait()               // it fails if nothing was answered
	return parsePing(out.String())
}

// parsePing leaves out the last request if it was still in flight.
func parsePing(out string) (Pings, error) {
	total := pingTotal.FindStringSubmatch(out)
	if total == nil {
		return Pings{}, fmt.Errorf("ping printed no totals: %q", out[max(0, len(out)-200):])
	}
	sent, _ := strconv.Atoi(total[1]) // the patterns admit only numbers
	var times []time.Duration
	lastAnswered := false
	for _, reply := range pingReply.FindAllStringSubmatch(out, -1) {
		rtt, _ := time.ParseDuration(reply[2] + "ms")
		times, lastAnswered = append(times, rtt), lastAnswered || reply[1] == total[1]
	}
	if !lastAnswered && sent > 0 {
		sent--
	}
	return Pings{Sent: sent, Lost: sent - len(times), RTT: traffic.Summarise(times)}, nil
}
