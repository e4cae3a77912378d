package wire

import "bytes"

// A fleet's directions travel outside any tunnel, after the header of a recv_error for no index, which Nebula ignores.
var (
	directionsQuery  = Header{Type: TypeRecvError}
	directionsAnswer = Header{Type: TypeRecvError, Counter: 1}
)

// MaxDirections is their greatest length. A query is padded to it, so that no answer is longer.
const MaxDirections = 1184

// DirectionsQuery returns the datagram in which a host shows its own directions, and asks for any others.
func DirectionsQuery(own []byte) []byte {
	padded := make([]byte, MaxDirections)
	copy(padded, own)
	return append(directionsQuery.Append(nil), padded...)
}

// ParseDirectionsQuery returns the part of a datagram that has the sender's directions, or nil.
func ParseDirectionsQuery(b []byte) []byte {
	if h, _ := ParseHeader(b); h != directionsQuery || len(b) != HeaderLen+MaxDirections {
		return nil
	}
	return bytes.TrimRight(b[HeaderLen:], "\x00")
}

// DirectionsAnswer returns the datagram that answers a query.
func DirectionsAnswer(directions []byte) []byte {
	return append(directionsAnswer.Append(nil), directions...)
}

// ParseDirectionsAnswer returns the part of a datagram that has the directions, or nil.
func ParseDirectionsAnswer(b []byte) []byte {
	if h, _ := ParseHeader(b); h != directionsAnswer {
		return nil
	}
	return b[HeaderLen:]
}
