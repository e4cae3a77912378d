package night

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

// cleanupLimit is how long a filer may take to forget the hosts whose tunnels it has closed.
const cleanupLimit = 45 * time.Second

// brokenPromises looks at what the traffic cannot show. It ends the render hosts' daemons.
func (f *farm) brokenPromises(ctx context.Context) (found []string, err error) {
	for _, n := range f.nodes {
		if n.daemon != nil && !n.daemon.Running() {
			log := n.daemon.Log()
			found = append(found, fmt.Sprintf("the daemon of %v died: %q", n, log[max(len(log)-500, 0):]))
		}
	}
	if err := f.crew.meet(); err != nil { // all side traffic has stopped
		return nil, err
	}
	var killed sync.WaitGroup // each waits for the kernel to remove its device
	for _, n := range f.here(plan.Render) {
		if n.daemon != nil {
			killed.Go(n.daemon.Kill)
		}
	}
	killed.Wait()
	filer := f.first(0, plan.Filer)
	if err := f.crew.meet(); err != nil || !filer.hasAPI() {
		return found, err
	}
	return append(found, f.checkFiler(ctx, filer)...), nil
}

// checkFiler closes a filer's tunnels to render hosts, and lists what it had or keeps that it should not.
func (f *farm) checkFiler(ctx context.Context, filer *node) (found []string) {
	client := filer.daemon.API()
	client.Timeout = cleanupLimit
	for began := time.Now(); ; {
		status, err := client.Status(ctx)
		if err != nil {
			return append(found, fmt.Sprintf("the status of %v: %v", filer, err))
		}
		left := leftovers(status)
		if len(left) == 0 || time.Since(began) > cleanupLimit {
			return append(found, left...)
		}
		found = append(found, f.lanesToNebulas(status)...)
		for _, p := range renderPeers(status) {
			_, _ = client.ClosePeer(ctx, p.Name) // it may have gone by itself, and the next status shows if it has not
		}
		traffic.Sleep(ctx, 200*time.Millisecond)
	}
}

func (f *farm) lanesToNebulas(status *api.Status) (found []string) {
	isNebula := map[string]bool{}
	for _, n := range f.nodes {
		isNebula[n.String()] = n.software == nebula
	}
	for _, p := range status.Peers {
		if isNebula[p.Name] && (p.Software != api.Nebula || len(p.Lanes) > 0) {
			found = append(found, fmt.Sprintf("%s runs Nebula, and the filer takes it for %s with %d lanes", p.Name, p.Software, len(p.Lanes)))
		}
	}
	return found
}

func renderPeers(status *api.Status) (peers []api.Peer) {
	for _, p := range status.Peers {
		if strings.HasPrefix(p.Name, "render") {
			peers = append(peers, p)
		}
	}
	return peers
}

// leftovers lists what a filer holds that its tunnels to filers and lighthouses do not explain.
func leftovers(status *api.Status) (found []string) {
	if n := len(renderPeers(status)); n > 0 {
		return []string{fmt.Sprintf("the filer still lists %d render hosts", n)}
	}
	lanes, tunnels := 0, 0
	for _, p := range status.Peers {
		lanes, tunnels = lanes+len(p.Lanes), tunnels+p.Tunnels
	}
	for table, most := range map[string]int{"tunnels": tunnels, "lane_links": tunnels, "lanes_up": lanes} {
		if size, ok := status.Tables[table]; !ok || size > most {
			found = append(found, fmt.Sprintf("the filer has %d in %s, and should have %d", size, table, most))
		}
	}
	return found
}
