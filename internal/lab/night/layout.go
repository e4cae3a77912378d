package night

import (
	"fmt"

	"laneway/internal/lab/night/plan"
)

// Span names the machines of a night that runs on several. The zero Span is this machine alone.
type Span struct {
	// Machines are TCP addresses, at which each listens for the others.
	Machines []string
	Index    int // of this one
}

// layout says what each machine runs. One alone runs all. Of several, the first have each site's servers, the next
// one trunk each, and the rest the render hosts of the sites in turn. So a machine's hosts are all of one site.
type layout struct {
	sites, machines int
}

func (o Options) layout() layout { return layout{o.Farm.Sites, max(len(o.Span.Machines), 1)} }

func (l layout) alone() bool { return l.machines == 1 }

// firstRender returns the first machine that has render hosts. The sites' servers and their trunks come before it.
func (l layout) firstRender() int { return l.sites * l.sites }

func (l layout) isTrunk(machine int) bool { return machine >= l.sites && machine < l.firstRender() }

func (l layout) ofHost(h plan.Host) int {
	switch {
	case l.alone():
		return 0
	case h.Role != plan.Render:
		return h.Site
	}
	each := (l.machines - l.firstRender()) / l.sites
	return l.firstRender() + h.Rank%each*l.sites + h.Site
}

// ofTrunk puts a site's own network on the machine of its first trunk.
func (l layout) ofTrunk(t plan.Trunk) int {
	if l.alone() {
		return 0
	}
	return l.sites + t.From*(l.sites-1) + (t.To-t.From-1+l.sites)%l.sites%(l.sites-1)
}

func (o Options) checkSpan() error {
	l, f := o.layout(), o.Farm
	if o.Span.Index < 0 || o.Span.Index >= l.machines {
		return fmt.Errorf("this machine's index is from 0 to %d, not %d", l.machines-1, o.Span.Index)
	}
	if l.alone() {
		return nil
	}
	render, renderHosts := l.machines-l.firstRender(), f.Hosts-f.Sites*(1+f.Filers)
	switch {
	case render < 1 || render%f.Sites != 0 || render > renderHosts:
		return fmt.Errorf("%d sites need %d machines for servers and trunks, and then a multiple of %d for render hosts, not %d in all",
			f.Sites, l.firstRender(), f.Sites, l.machines)
	case o.RealClients:
		return fmt.Errorf("real clients need one machine, not %d", l.machines)
	}
	return nil
}
