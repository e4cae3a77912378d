package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"laneway/internal/api"
)

const (
	// The alternate screen, with no cursor, and no wrapping when a name has wide characters.
	enterScreen = "\x1b[?1049h\x1b[?25l\x1b[?7l"
	topLeft     = "\x1b[H"
	eraseLine   = "\x1b[K"
	leaveScreen = "\x1b[?7h\x1b[?25h\x1b[?1049l"
)

func newTop() *cobra.Command {
	var (
		r        remote
		interval time.Duration
		count    uint
	)
	cmd := r.attach(&cobra.Command{
		Use:   "top [PEER]",
		Short: "Watch peers and lanes live",
		Long: `Show the peers, busiest first, above the lanes of the chosen one. The arrow
keys or j and k choose a peer, and q quits. The columns are those of status.

When the output is not a terminal, or with --count, each view is printed after
the last. With --json, each is one line.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: r.completePeer,
	}, func(cmd *cobra.Command, c *api.Client, args []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		fetch := func() (*api.Status, error) { return c.Query(ctx, api.Query{Peer: strings.Join(args, "")}) }
		out := cmd.OutOrStdout()
		if !r.json && count == 0 && newPage(out).height > 0 && term.IsTerminal(int(os.Stdin.Fd())) {
			return watch(ctx, out, interval, fetch)
		}
		return repeat(ctx, count, interval, func() error {
			status, err := fetch()
			if err != nil {
				return err
			}
			if r.json {
				return printJSON(out, status, "")
			}
			p := newPage(out)
			p.height = 0
			(&topView{status: status}).draw(p)
			_, err = fmt.Fprintln(out, p)
			return err
		})
	})
	durationFlag(cmd, &interval, "interval", time.Second, "the time between views")
	cmd.Flags().UintVarP(&count, "count", "c", 0, "stop after this many views (default: never)")
	return cmd
}

// repeat calls step count times, or without end if count is 0. Being interrupted is not an error.
func repeat(ctx context.Context, count uint, interval time.Duration, step func() error) error {
	tick := time.NewTicker(interval)
	defer tick.Stop()
	for done := uint(1); ; done++ {
		err := step()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil || done == count {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick.C:
		}
	}
}

// watch takes over the terminal. Once it has a first view it outlasts errors, so that it can sit through a restart.
func watch(ctx context.Context, out io.Writer, interval time.Duration, fetch func() (*api.Status, error)) error {
	var view topView
	if view.status, view.err = fetch(); view.err != nil {
		return view.err
	}
	saved, err := term.MakeRaw(int(os.Stdin.Fd()))
	if err != nil {
		return err
	}
	defer term.Restore(int(os.Stdin.Fd()), saved) //nolint:errcheck // The terminal may be gone.
	fmt.Fprint(out, enterScreen)
	defer fmt.Fprint(out, leaveScreen)

	// These goroutines end with the process: a read from a terminal cannot be cancelled.
	keys, updates, resized := make(chan string), make(chan topView), make(chan os.Signal, 1)
	signal.Notify(resized, syscall.SIGWINCH)
	go func() {
		defer close(keys)
		for buf := make([]byte, 4096); ; {
			n, err := os.Stdin.Read(buf)
			if err != nil {
				return
			}
			for _, key := range splitKeys(string(buf[:n])) {
				keys <- key
			}
		}
	}()
	go func() {
		for range time.Tick(interval) {
			status, err := fetch()
			updates <- topView{status: status, err: err}
		}
	}()

	for {
		p := newPage(out)
		p.clip = true
		view.draw(p)
		screen := make([]string, p.height)
		copy(screen, p.lines)
		fmt.Fprint(out, topLeft+eraseLine+strings.Join(screen, "\r\n"+eraseLine))
		select {
		case <-ctx.Done():
			return nil
		case <-resized:
		case update := <-updates:
			view.status, view.err = cmp.Or(update.status, view.status), update.err
		case key := <-keys:
			switch key {
			case "", "q", "\x1b", "\x03", "\x04": // end of input, Escape, Ctrl-C, Ctrl-D
				return nil
			case "j", "\x1b[B", "\x1bOB":
				view.move(1)
			case "k", "\x1b[A", "\x1bOA":
				view.move(-1)
			}
		}
	}
}

// keyPress matches an escape sequence, Alt with a key, or one character.
var keyPress = regexp.MustCompile(`(?s)\x1b(?:\[[0-?]*[@-~]|O.|.)?|.`)

// splitKeys parts one read into keys. A held key, or a slow link, delivers several at once.
func splitKeys(input string) []string { return keyPress.FindAllString(input, -1) }

// topView is the latest status and the user's choice within it.
type topView struct {
	status *api.Status
	err    error      // why status is stale
	chosen netip.Addr // until a key is pressed, the busiest peer stands in
}

// ranked sorts the peers, and finds the chosen one.
func (v *topView) ranked() (peers []api.Peer, chosen int) {
	peers = slices.SortedStableFunc(slices.Values(v.status.Peers), func(a, b api.Peer) int {
		return cmp.Compare(b.TxRate+b.RxRate, a.TxRate+a.RxRate)
	})
	return peers, max(0, slices.IndexFunc(peers, func(p api.Peer) bool { return p.Addrs[0] == v.chosen }))
}

func (v *topView) move(by int) {
	if peers, at := v.ranked(); len(peers) > 0 {
		v.chosen = peers[min(max(at+by, 0), len(peers)-1)].Addrs[0]
	}
}

func (v *topView) draw(p *page) {
	drawHost(p, v.status)
	drawSiteCaps(p, v.status.SiteCaps)
	drawClasses(p, v.status.Classes)
	if v.err != nil {
		p.prose(text(bad, "STALE "), text(bad, v.err.Error()))
	} else {
		drawHealth(p, v.status.Health)
	}
	peers, at := v.ranked()
	if len(peers) == 0 {
		return
	}

	room := len(peers)
	if p.height > 0 {
		const frame, fewest = 7, 3 // the blank lines and headings; the least worth listing
		room = min(room, max(p.height-len(p.lines)-frame-len(peers[at].Lanes), fewest))
	}
	first := max(0, at-room+1)
	var rows [][]span
	for i, peer := range peers[first : first+room] {
		row := peerRow(peer)
		marker := "  "
		if first+i == at {
			marker = "> "
		}
		row[0].text = marker + row[0].text
		rows = append(rows, row)
	}
	titles := peerTitles()
	titles[0] = "  " + titles[0]
	p.line()
	p.table(titles, rows)
	if room < len(peers) {
		p.line(textf(dim, "  and %d more", len(peers)-room))
	}
	p.line()
	p.line(text(bold, peers[at].Name), spaces(2), text(dim, peers[at].WhyNoLanes))
	drawLanes(p, peers[at])
	drawMoves(p, peers[at].Moves, v.status.Host.Time)
}
