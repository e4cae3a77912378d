package policy

import (
	"encoding/hex"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"
)

// MaxExpulsions keeps them to about 200 KB of a policy. The oldest make room.
const MaxExpulsions = 1000

// Expulsion describes a revoked host, so that its certificates are refused even if they are not on record and the blocklist lacks them.
type Expulsion struct {
	Key   string       `json:"key"` // the public one, in hex
	Names []string     `json:"names"`
	Addrs []netip.Addr `json:"addrs"`
	At    int64        `json:"at"` // the Unix time of the revocation
}

// Covers reports whether c had begun by the revocation, with one of the host's names or addresses. It is then taken for an earlier key's.
func (e Expulsion) Covers(c cert.Certificate) bool {
	return c.NotBefore().Unix() <= e.At && (slices.Contains(e.Names, c.Name()) ||
		slices.ContainsFunc(c.Networks(), func(n netip.Prefix) bool { return slices.Contains(e.Addrs, n.Addr()) }))
}

// expulsions finds those of a policy by key, name or address, since every tunnel is checked every few seconds.
type expulsions struct {
	keys   map[string]bool
	byName map[string][]Expulsion
	byAddr map[netip.Addr][]Expulsion
}

func indexExpulsions(all []Expulsion) expulsions {
	index := expulsions{map[string]bool{}, map[string][]Expulsion{}, map[netip.Addr][]Expulsion{}}
	for _, e := range all {
		index.keys[e.Key] = true
		for _, name := range e.Names {
			index.byName[name] = append(index.byName[name], e)
		}
		for _, addr := range e.Addrs {
			index.byAddr[addr] = append(index.byAddr[addr], e)
		}
	}
	return index
}

// Expels reports whether a certificate of the fleet's own CAs is a revoked machine's, or has a group that its machine has lost.
func (s *Signed) Expels(c cert.Certificate) bool { return s.ExpelsDespite(c, nil) }

// ExpelsDespite is Expels for a host that has had grants in Directions.
func (s *Signed) ExpelsDespite(c cert.Certificate, directed Grants) bool {
	if !slices.Contains(s.Lineage, c.Issuer()) {
		return false
	}
	if s.Grants.exceededBy(c, directed) {
		return true
	}
	key, found := hex.EncodeToString(c.PublicKey()), s.expulsions.byName[c.Name()]
	for _, n := range c.Networks() {
		found = slices.Concat(found, s.expulsions.byAddr[n.Addr()])
	}
	return s.expulsions.keys[key] || slices.ContainsFunc(found, func(e Expulsion) bool { return e.Covers(c) }) && !slices.Contains(s.Successors, key)
}

// HasLost reports whether a certificate has a group that was taken away by one of kept, which are an earlier policy's grants.
func (s *Signed) HasLost(c cert.Certificate, kept, directed Grants) bool {
	return len(kept) > 0 && kept.exceededBy(c, s.Grants) && kept.exceededBy(c, directed) &&
		slices.Contains(s.Lineage, c.Issuer()) && !slices.Contains(s.Successors, hex.EncodeToString(c.PublicKey()))
}
