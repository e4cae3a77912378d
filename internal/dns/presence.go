package dns

import "laneway/internal/pki"

// presence is how likely a host is to be running, least first.
type presence int

const (
	gone presence = iota
	// awaited was answering when the last process ended, and no host with its name has connected since.
	awaited
	// silent has a tunnel, but leaves tests unanswered.
	silent
	answering
)

// rivalsFor returns the records of a name if it has several.
func (z *zone) rivalsFor(name string) []*record {
	if _, shared := z.shared[name]; shared {
		return z.names[name]
	}
	return nil
}

// rivals returns the connected hosts whose name another has too.
func (z *zone) rivals() (peers []*pki.Peer) {
	z.mu.RLock()
	defer z.mu.RUnlock()
	for name := range z.shared {
		peers = z.appendRivals(peers, name)
	}
	return peers
}

// namesakes is rivals for one peer's name.
func (z *zone) namesakes(peer *pki.Peer) []*pki.Peer {
	z.mu.RLock()
	defer z.mu.RUnlock()
	if r := z.hostAt(peer.Addrs[0]); r != nil {
		return z.appendRivals(nil, r.name)
	}
	return nil
}

func (z *zone) appendRivals(peers []*pki.Peer, name string) []*pki.Peer {
	for _, r := range z.rivalsFor(name) {
		if r.connected() {
			peers = append(peers, r.peer)
		}
	}
	return peers
}

func (z *zone) weigh(peers []*pki.Peer, isSilent func(*pki.Peer) (bool, error)) {
	for _, peer := range peers {
		switch is, err := isSilent(peer); {
		case err != nil:
			return
		case is:
			z.setPresence(peer, silent)
		default:
			z.setPresence(peer, answering)
		}
	}
}

func (z *zone) setPresence(peer *pki.Peer, p presence) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if r := z.hostAt(peer.Addrs[0]); r != nil && r.connected() && r.presence != p {
		r.presence = p
		z.changes++
	}
}
