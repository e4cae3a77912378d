package lease

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
	"laneway/internal/shape"
)

// The first byte of a message. What follows its fields is ignored.
const (
	kindRequest = iota + 1
	kindGrant
)

// capID names a cap by its groups, so that it outlasts a change of its rate or of the other rules.
type capID [8]byte

func idOf(s shape.Site) capID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s", s.From, s.To))
	return capID(sum[:])
}

// stamp is a moment on a dealer's clock, in one of its runs.
type stamp struct {
	Run uint32
	At  mono.Time
}

// request lends a rate, and asks for a lease.
type request struct {
	Cap capID
	// Sent is on the host's clock.
	Sent mono.Time
	// Holds is that of the last grant that the host has taken. It uses no earlier one.
	Holds stamp
	// Lends is lent until For after that grant arrived. So however late the request is, the dealer thinks it no longer than it is.
	Lends uint64
	For   time.Duration
	// Uses is what it has just used, and Wants what it is likely to. Waits says that packets of that Class are short of rate.
	Uses, Wants uint64
	Waits       bool
	Class       qos.Class
	// Peers is as in shape.Usage.
	Peers uint16
}

// grant leases a rate, until leaseTerm after its request was Sent.
type grant struct {
	Cap  capID
	Sent mono.Time
	Made stamp
	Rate uint64
}

func encode[T request | grant](kind byte, m T) []byte {
	b, _ := binary.Append([]byte{kind}, binary.BigEndian, m) // every field has a fixed size
	return b
}

func decode[T request | grant](kind byte, body []byte) (m T, ok bool) {
	if len(body) == 0 || body[0] != kind {
		return m, false
	}
	_, err := binary.Decode(body[1:], binary.BigEndian, &m)
	return m, err == nil
}

// term is a rate that is lent or leased until a time.
type term struct {
	rate  float64
	until mono.Time
}

func (t term) at(now mono.Time) float64 {
	if now < t.until {
		return t.rate
	}
	return 0
}

// highest returns the most that any of some terms has at a time. Each replaces the one before, so they do not add up.
func highest(terms []term, now mono.Time) (rate float64) {
	for _, t := range terms {
		rate = max(rate, t.at(now))
	}
	return rate
}
