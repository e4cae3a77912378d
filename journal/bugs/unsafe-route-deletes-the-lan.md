# An unsafe route overwrote the host's own, for good

**Found by** a tester that is a model: `reports-unsafe-route-deletes-the-lan` and `reports-many-routes-are-added-again`.

**How it showed.** A fleet shares one list of unsafe routes, and one host is itself on such a LAN. Its connected route has the same prefix and metric, so ours replaced it, and it was still gone after a stop. A default route went the same way under `0.0.0.0/0`. Nebula 1.11.1 does that too. `status` said nothing.

**Fix** (`tun/table.go`). IPv4 keeps any number of routes with one prefix and metric, and uses the first. So ours is added beside the host's, and nothing needs putting back, even after a crash.

| The host's route of that prefix | Ours | `status` |
|---|---|---|
| Connected, same metric | Goes behind it, also if the LAN comes later, and takes over if it goes | "is not in use" |
| Connected, worse metric | Wins, by its metric | "hides this host's own network" |
| By a gateway, same metric | Goes ahead of it. IPv6 cannot prepend, so there ours takes a metric of one less | Nothing: that is what the config asks for |
| Any part of the overlay, on another link | The kernel decides | "the overlay overlaps" |

| Not chosen | Why |
|---|---|
| Replace, and put the old one back at a stop | A crash loses it, an upgrade must hand it over, and DHCP may have changed it since |
| Always go behind | An exit route would silently leave all traffic in clear |
| Give way to a connected route of any metric | NetworkManager gives every LAN 100 or more. A laptop on a foreign LAN with the office's numbers would then send the office's traffic there |

**Thousands of routes.** Every change of any route had the daemon add each of its own again and look it up: 17 to 27% of a core for 5,000 routes and two changes a second.
An event now prompts a look only if it is for the device, a wanted prefix or part of the overlay, and a look is one listing. A report names five routes, and counts the rest.

**Thousands of addresses,** as kube-proxy's IPVS mode makes. With 4,000 on one link an idle daemon took 4 to 7% of a core, since it asked for the link's name once for each, every 5 s. It now asks once for each link, and only if `lighthouse.local_allow_list` names interfaces, and takes 1%.
`status` printed 207 kB there, and 311 lines with 300 links. It now names three addresses of a link, and eight links that no peer uses. A table of 100,000 routes of the host's own cost under 1% before and after.
**Left:** each change of a route still has all links and addresses listed, up to once a second. With 300 addressed links and two changes a second, that was 9% of a core.
