// Package handover is the format in which a daemon passes its work to the binary
// that replaces it. It holds what the protocol fixes: keys, counters, indexes and
// stamps. Of what a host has measured, it holds only the paths in use and their round trips.
//
// Every later release must read it. Fields go by name, so one may be added, and is
// zero from an older release, but none may be renamed or change its meaning.
// A change that an older reader could not safely ignore takes a new Version.
package handover

import (
	"net/netip"
	"time"

	"laneway/internal/packet"
)

// Setup is what a successor can work on while the old process still carries the traffic.
type Setup struct {
	// Settings are those that the descriptors and keys depend on, by their names in the config.
	Settings    map[string]string
	Descriptors Descriptors
	// Certs are the peers', so that their signatures can be checked in advance.
	Certs []Cert
	// Paths are those of the tunnels, so that the kernel can be asked for their routes in advance.
	Paths []Path
	// Conntrack is the firewall's flows. State then adds those that have changed.
	Conntrack []Conn
	ConnTable ConnTable
	// Routes are those that the config has asked for on the device.
	Routes []Route
	// Blocklists are the entries that each subfolder of the config gave, as it may no longer be mounted.
	Blocklists map[string][]string
	// Fleet is nil if the host has followed none.
	Fleet *Fleet
	// History is what the state directory's file of that name should hold.
	History []byte
}

// Fleet is what a host has from its fleet, which the disk may lack.
type Fleet struct {
	State     []byte // as agent.State encodes it
	Freshness uint8  // a gossip.Freshness
}

// Route is how the kernel tells a route from the others.
type Route struct {
	Prefix netip.Prefix
	Metric int
}

// Descriptors gives the numbers of the inherited descriptors, in the successor.
type Descriptors struct {
	// API listens on control.socket.
	API int
	// Sockets are those of listen.port in the order they were bound, then the pool in the order of its slots.
	Sockets []int
	// Queues are the TUN device's. Restorer, if not 0, is the line to the process that restores a persistent one.
	Queues   []int
	Restorer int
}

// Cert is a peer's certificate, as a handshake carries it.
type Cert struct {
	Version        uint8
	Raw, PublicKey string
}

// State is a host at the moment that it stopped. It holds session keys.
type State struct {
	// Epoch is the one that new tunnels take.
	Epoch Epoch
	// Peers that are reached directly come first, since the others need them as relays.
	Peers     []Peer
	Conntrack []Conn
	// Departed are the peers that have no tunnel, but may still have flows.
	Departed []Departed
	// LateSenders are oldest first.
	LateSenders []LateSender
	// Served are the names that a lighthouse answers for, first to expire in front. Resolved are the last answers for those in the config.
	Served, Resolved []Name
	// LearnsNames is for how much longer Served may lack hosts that are running.
	LearnsNames time.Duration
	// PathFailed is how long ago some path was last found dead, or 0 if none has been.
	PathFailed time.Duration
	// Closes are those still due to Nebulas for tunnels that have ended, as in the state directory.
	Closes []byte
	// FirstCalls are handshakes to hosts that have no tunnel yet, and so may run Nebula.
	FirstCalls  []FirstCall
	LastWays    []LastWay
	NATSessions []NATSession
	// Waiting are the packets that wait for a tunnel.
	Waiting []Waiting
	// Fragmented are the datagrams whose later fragments may still be in the device, the older ones of each queue first.
	Fragmented []Fragmented
	// Stranded has the last segment of each TCP flow that has sent one to a peer that may be out of reach.
	Stranded []Stranded
	// SendSockets are those that have been used. Their descriptors go with the message, in this order.
	SendSockets []SendSocket
	// DNS is nil unless the host serves it. Its descriptor goes ahead of those.
	DNS *DNSSocket
}

// Stranded is a segment that came from a queue of the device, Age ago.
type Stranded struct {
	Flow  packet.Flow
	Seq   uint32
	Queue uint8
	Age   time.Duration
	// Retry is the segment, with its virtio header, if it has been withheld.
	Retry []byte
}

// NATSession is one that counts against lanes.nat.sessions. Port is a slot.
type NATSession struct {
	Port int
	To   netip.AddrPort
	Idle time.Duration
}

// LastWay is how a peer was reached until it fell silent. Path is zero if that was by a relay.
type LastWay struct {
	Addr netip.Addr
	Path Path
}

// DNSSocket is where a lighthouse's queries wait. Configured is the address that it was opened for.
type DNSSocket struct {
	FD         int
	Configured string
}

// SendSocket is a socket that only sends. Row and Fragmenting are its place in package udp's table.
type SendSocket struct {
	FD               int
	Row, Fragmenting int
	IPv6             bool
	// Link is the interface that it is bound to, or 0, and CPU the one that chose its transmit ring.
	Link, CPU int
	// Card is the interface that its datagrams leave by, or 0 for any.
	Card int
}

// Fragmented is a datagram whose first fragment has been read from a queue of the device. Only that one has the ports.
type Fragmented struct {
	Flow  packet.Flow
	ID    uint32
	Queue uint8
	// Unsent says that the first has been dropped, or is Waiting.
	Unsent bool
}

// Name is a DNS name. One that is served expires after Left, unless its host has a tunnel.
type Name struct {
	Name  string
	Addrs []netip.Addr
	Left  time.Duration
	// A served name has these of its certificate. The times are in Unix seconds, or 0.
	Fingerprint         string
	NotBefore, NotAfter int64
	CertPEM             []byte
	// Recalled says that it is known only from the state directory.
	Recalled bool
	// Awaited says that its host was running, as far as is known.
	Awaited bool
}

// LateSender is a peer whose tunnel has just ended, so that a program may still ask who sent its packets.
type LateSender struct {
	CertPEM string
	Addrs   []netip.Addr
	// Age is how long ago the tunnel ended.
	Age time.Duration
}

// Waiting is the packets for one overlay address, in order, each with its virtio header.
type Waiting struct {
	Addr    netip.Addr
	Packets [][]byte
}

// Epoch is one of this host's runs of generations, and the last generation used.
type Epoch struct{ ID, Generation uint64 }

// Conn is a flow that the firewall has let through.
type Conn struct {
	// Key is the firewall's: both addresses, the ports and protocol, and the peer.
	Key                [6]uint64
	Outbound, Answered bool
	Left               time.Duration
	// Closed has a bit for each direction of a TCP connection that has ended: 1 inbound, 2 outbound. It may also have the flags below.
	Closed uint8
}

const (
	// SureOpener marks a Conn whose opener is no guess.
	SureOpener = 8
	// SecondBucket marks one that lies in the second of its two buckets of the ConnTable.
	SecondBucket = 16
)

// ConnTable is the shape of the firewall's hash table. In any other, the flows of a full one might not all fit.
type ConnTable struct {
	Seed [6]uint64
	// Buckets has the size of each shard.
	Buckets []int
}

// Departed is what the firewall knows of the certificate that last had an address.
type Departed struct {
	Addr netip.Addr
	// Host is the last word of its flows' keys, and Version stands for the certificate.
	Host, Version       uint64
	Name, PublicKey, CA string
	Groups              []string
	Addrs               []netip.Addr
	UnsafeNetworks      []netip.Prefix
	// Left is how long its flows may last, or 0 for as long as any.
	Left time.Duration
}

// Peer is one overlay host.
type Peer struct {
	// Tunnels has the primary first, if there is one.
	Tunnels []Tunnel
	Order   Order
	// Addrs and Relays are what a lighthouse tells others of it.
	Addrs  []netip.AddrPort
	Relays []netip.Addr
	// Seen is the last address of each family that it has sent from.
	Seen []netip.AddrPort
	// Hints are where else it may be reached, if its path fails.
	Hints []Hint
	// Called says that a handshake of ours to it was still being repeated.
	Called bool
	// Call is that handshake, or one that is no longer needed, if the peer runs Nebula, which sends on a tunnel as soon as it has answered.
	Call *Call
}

// Call is a handshake of ours that may yet be answered.
type Call struct {
	Attempt Attempt
	// Version is the certificate's, or 0 for the default.
	Version uint8
	// Silence and LostTunnel say that it is wanted only for as long as the peer seems silent, or to have lost the tunnel.
	Silence, LostTunnel bool
	// CallBack, Control and Data say what else it is for. With none of these five it is a renewal.
	CallBack, Control, Data bool
	// Early has the datagrams that have come ahead of the reply.
	Early []Early
}

// FirstCall is a Call to an overlay address that has no tunnel.
type FirstCall struct {
	Addr netip.Addr
	Call Call
	// Lingering says that it is no longer repeated.
	Lingering bool
}

// Attempt is a message 1, and the private half of its ephemeral key.
type Attempt struct{ Message, Ephemeral []byte }

// Early is a datagram that is still sealed.
type Early struct {
	Data []byte
	From Path
	// Age is how long ago it was read.
	Age time.Duration
}

// Hint is what one source, a lighthouse or the host itself, last said of an overlay address.
type Hint struct {
	Host, Source netip.Addr
	Addrs        []netip.AddrPort
	Relays       []netip.Addr
}

// Order is what has been delivered from a peer.
type Order struct {
	// Rank is the highest given, Epoch the peer's that has it, and Serial the tunnel that took it, Since ago.
	Rank, Epoch, Serial uint64
	Since               time.Duration
	Floor               Stamp
	Flows               []Flow
	// Held has each flow's runs in order.
	Held    []Run
	Streams Streams
	// Channels and HeldFrames are as Flows and Held, for relay frames.
	Channels   []Flow
	HeldFrames []Run
	// Strayed is the last of a Nebula's fragments that was delivered with its flow unknown.
	Strayed Stamp
}

// Streams is those that come from a peer. Floor is the highest that has been forgotten.
type Streams struct {
	Floor   StreamID
	Streams []Reassembly
}

// StreamID names a stream.
type StreamID struct{ Rank, Generation uint64 }

// Reassembly is a stream that has been delivered up to Next, in so many Pieces.
type Reassembly struct {
	ID           StreamID
	Next, Pieces uint64
	Ended        bool
	Held         []Span
	// Start is the first bytes of a record, which await more.
	Start []byte
	// Unless Left is 0, so many bytes are to come of a packet with these Headers, from Offset in its payload.
	Headers               []byte
	Segment, Offset, Left int
	Allowed               bool
}

// Span is bytes of a stream that have come before their turn.
type Span struct {
	Offset uint64
	Bytes  []byte
	Marked bool
}

// Run is packets, with their virtio header, that wait for the marker on their flow's last leg. It is itself a marker if it Opens a generation.
type Run struct {
	ID          packet.Flow
	First, Last Stamp
	Late        bool
	Wait        time.Duration
	Opens       uint64
	Data        []byte
}

// Stamp is a packet's place in its sender's order.
type Stamp struct{ Rank, Counter uint64 }

// Flow is one inbound flow's place in that order.
type Flow struct {
	ID packet.Flow
	// Last is the last stamp delivered or, if Fresh, the floor. Open is the highest generation that need not wait.
	Last, Open Stamp
	Fresh      bool
}

// SentFlow is an outbound flow that is on a lane's last leg.
type SentFlow struct {
	ID packet.Flow
	// Queue is the number of the device's queue that it comes from.
	Queue uint8
	Heavy bool
	// Share picks a light flow's lane, while those are spread.
	Share      uint32
	Generation uint64
	// Wait is as on the wire, since a move so long ago.
	Wait  uint8
	Moved time.Duration
}

// Tunnel is one base tunnel.
type Tunnel struct {
	Cert Cert
	// OwnVersion and OwnFingerprint name the certificate that this host sent.
	OwnVersion     uint8
	OwnFingerprint string
	// Unconfirmed says that the peer has yet to prove its key, and Closing that we have sent a close.
	Unconfirmed, Closing bool
	Age, RTT             time.Duration
	Session              Session
	// ConfirmedAfter is the age at which the peer's first sealed packet came.
	ConfirmedAfter time.Duration
	// HoldDown is how much longer a Nebula peer's data is kept off the listen port's path, which was lossy.
	HoldDown time.Duration
	// Watched says that the path to a Nebula peer had just carried data, or had left a test unanswered.
	Watched bool
	// Suspect says that it was being tested, as the peer may be out of reach.
	Suspect bool
	// Silent says that such a test, or a poll, was overdue.
	Silent bool
	// NamedVersion says that the handshake named its certificate's version, which tells a newer Nebula from an old one.
	NamedVersion bool
	// Alias is the address from which a Nebula peer answers what is sent to AliasOf.
	Alias, AliasOf netip.AddrPort
	// RelaySalt gives the indexes of its relay entries, and RelayLapsed says that one has expired that Nebula may still use.
	RelaySalt   uint64
	RelayLapsed bool
	Relays      []Relay
}

// Relay is one hop's half of a relayed pair.
type Relay struct {
	Far                     netip.Addr
	LocalIndex, RemoteIndex uint32
	// Middle says that this host is the relay. Other is then the local index of the other half.
	Middle  bool
	Other   uint32
	NewForm bool
	// Newest is the highest counter of the frames that have been passed on.
	Newest uint64
	Inner  Inner
	// Awaited says that a Nebula relay has yet to grant the entry, whatever RemoteIndex is.
	Awaited bool
	// Holding says that the entry's datagrams are kept back. Held has them, or those that have yet to leave after a hold.
	Holding bool
	Held    [][]byte
}

// Inner is what a relay has seen of one direction of a pair's own tunnel.
type Inner struct {
	// Index is 0 if it has seen nothing.
	Index uint32
	// Called says that the sender began the tunnel.
	Called bool
	// DataAge is negative if no data has passed.
	DataAge time.Duration
}

// Session is a tunnel's keys, and how far each has been used.
type Session struct {
	// Serial rises with each tunnel that a host makes.
	Serial                        uint64
	LocalIndex, RemoteIndex       uint32
	Initiator, Confirmed, Laneway bool
	Send, Recv                    [32]byte
	Home                          Path
	Nebula                        Counters
	Rank                          uint64

	Idle Idle

	// The rest is set only if the handshake had an Offer.
	Offer     []byte
	Control   Counters
	Epoch     Epoch
	PeerEpoch uint64
	// Lanes are by number, from lane 0.
	Lanes []Lane
	// Agreement is set once the peer is known to run Laneway.
	Agreement *Agreement
}

// Idle is how long ago a session last received and sent anything, and data. It is negative for never.
// OwnHeard is DataHeard without relay frames.
type Idle struct{ Heard, Spoke, DataHeard, DataSpoke, OwnHeard time.Duration }

// Agreement is what two hosts have told each other about a tunnel's lanes.
type Agreement struct {
	// Own and Peer are the latest Hellos, and Reply a responder's last lane handshake, all as on the wire.
	Own, Peer, Reply []byte
	// Acked is the last of our serials that the peer has heard, and WantedSince the first of those that, unbroken, want lanes.
	Acked, WantedSince      uint32
	Attempt, Opened, Closed uint32
	// MTU is the longest packet that the paths carry, or 0 for any.
	MTU int
	// FrameMTU is the path MTU that relay frames call for, or 0.
	FrameMTU int
	// ClosedLost is how many datagrams were lost on lanes that have closed.
	ClosedLost uint64
	// PeerLost is the total in the peer's last Summary.
	PeerLost uint64
	// SpreadRate is the rate of the light flows, in bits a second, if they are spread over the lanes.
	SpreadRate float64
	// Learnt is the reverse of the paths that the peer has probed. Behind a NAT, it can be reached on no others.
	Learnt []Learnt
	// Streamed is how long the peer's latest run of data has lasted, unless its end has been seen.
	// ListenedAfter is how long the peer had been silent when it was probed for that, if it still is.
	Streamed, ListenedAfter time.Duration
}

// Learnt is a path, and what the peer says that its end of it costs.
type Learnt struct {
	Path Path
	Cost int
}

// Counters are the first that one key has not yet sealed, and what the other has opened.
type Counters struct {
	Send uint64
	// Bytes is how much the sending key has sealed.
	Bytes uint64
	Recv  Window
}

// Window is a replay window.
type Window struct {
	// Next is above every sequence number that has been accepted.
	Next uint64
	// Missing has a bit for each below it that may yet come. Word i is for the 64 from ((Next-1)/64 - i) * 64.
	Missing []uint64
	// Accepted is the count for reports.
	Accepted uint32
	// Classes, if there are any, take the place of Next and Missing, which are otherwise class 0's. Unused, unless it is zero,
	// stands for each other class. They are numbered as by plane's replayClass, for the sockets that are handed over.
	Classes []Seen
	Unused  Seen

	// Partial and Arriving are what the accepted datagrams have brought only in part.
	Partial  *Partial
	Arriving []Arriving
}

// Partial is the last packet or relay frame that a leg has carried in several datagrams.
type Partial struct {
	// State is plane's spanState. Head and Last are the counters of its first datagram, and of the latest.
	State      uint8
	Head, Last uint64
	// These are for the slices of a TCP super-packet. Opening is the payload in its head, and Stride the length of a body.
	Headers                  []byte
	Segment, Opening, Stride int
	// Pieces is what has come of anything else, and ECN the highest mark on that.
	Pieces []byte
	ECN    uint8
	// Joined has the sequence number of the last piece of each packet that came whole.
	Joined Seen
}

// Arriving is an inner datagram of which some fragments have come. Flow has ports once it has Begun, with its first.
type Arriving struct {
	Flow       packet.Flow
	ID         uint32
	Begun      bool
	Generation uint64
	// Next is the offset of the next fragment, while they come in order. So many bytes Came, of a Size that is 0 until it is known.
	Next, Came, Size int
}

// Seen is the replay window of one class of a session's datagrams. Next and Missing are as in Window.
type Seen struct {
	Class   uint16
	Next    uint64
	Missing []uint64
}

// Lane is a lane's secrets, and how far each direction has got.
type Lane struct {
	LocalIndex, RemoteIndex uint32
	Send, Recv              [32]byte
	Attempt                 uint32

	// NextLeg is our first unused leg. The one before it has sealed so many Datagrams and Bytes, and is still in use if Steered.
	NextLeg          int
	Datagrams, Bytes uint64
	Steered          bool
	Path             Path
	RTT, MinRTT      time.Duration
	Pace             Pace
	Flows            []SentFlow
	// Before counts the datagrams of our earlier legs. Reached and Count are from the peer's last report.
	Before         uint64
	Reached, Count uint32
	// Lost is how many have been counted as lost, with those that no report has covered.
	Lost uint64
	// Unanswered is how long ago the path of an idle lane into a NAT was last known to work.
	Unanswered time.Duration
	// Failing says that another path was being looked for. A lane with no data out would not find that out again.
	Failing bool

	// The peer's legs below FirstLeg have ended, unless they are listed. Ended counts their datagrams.
	FirstLeg int
	Ended    uint32
	Legs     []Leg
}

// Pace is the bytes a second that a leg's streams may send, or 0, and its round trip with no queue.
type Pace struct {
	Rate float64
	RTT  time.Duration
}

// Leg is one of the peer's legs.
type Leg struct {
	Number uint16
	Window Window
}

// Path is a way to a peer: from a port slot to Addr, or through the relay entry with a local index.
type Path struct {
	Port    int
	Local   netip.Addr
	Link    int
	Addr    netip.AddrPort
	Whole   bool
	Relay   uint32
	Channel uint8
	Carrier uint8
}
