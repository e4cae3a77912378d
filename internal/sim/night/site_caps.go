package night

import (
	"fmt"
	"slices"

	"laneway/internal/config"
	"laneway/internal/lab/night/plan"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

// capSites gives the hosts so far a lighthouse in each site, and a cap on each trunk. It precedes their start.
func (f *farm) capSites() {
	if f.SiteCap == 0 {
		return
	}
	group := func(site int) string { return fmt.Sprint("site-", site) }
	members, caps := slices.Clone(f.Hosts()), config.SiteCaps{Hosts: map[string]int{}}
	for _, t := range f.Trunks() {
		caps.Caps = append(caps.Caps, config.SiteCap{From: group(t.From), To: group(t.To), Rate: f.SiteCap * f.Capacity(t)})
	}
	var lighthouses []*sim.Host
	for site := range f.Sites {
		l := f.host(f.Host(site, plan.Lighthouse, 0))
		lighthouses, caps.Dealers = append(lighthouses, l), append(caps.Dealers, l.Addr)
	}
	for _, h := range members {
		own := group(slices.Index(f.sites, h.Site))
		caps.Hosts[own]++
		h.Reissue(func(spec *pkitest.Host) { spec.Groups = []string{own} })
		for _, l := range lighthouses {
			h.UseLighthouse(l)
		}
	}
	for _, h := range f.Hosts() {
		h.Config.SiteCaps = caps
	}
}
