package e2e

import (
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flynn/noise"
	"github.com/slackhq/nebula/cert"
	"google.golang.org/protobuf/encoding/protowire"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// A release and then Laneway run on the same files, and a bare Noise peer records
// both handshake messages of each. Only the ephemeral key, the sender's index and
// its clock may differ. None of Laneway's codecs takes part in the comparison.
func TestHandshakeBytesMatchNebula(t *testing.T) {
	t.Parallel()
	for certVersion, since := range map[cert.Version]string{cert.Version1: "1.6.1", cert.Version2: "1.10.3"} {
		for _, version := range releasesSince(since) {
			t.Run(fmt.Sprintf("%s/v%d", version, certVersion), func(t *testing.T) {
				t.Parallel()
				l := lab.ForTest(t, lab.Options{Hosts: 2})
				options := lab.DaemonOptions{Binary: software(t, version).Binary, Settings: eagerLanes}
				options.Cert.Versions = []cert.Version{certVersion}
				subject, err := l.Hosts[0].Start(options)
				check(t, err)
				other, err := l.Hosts[1].Prepare(options)
				check(t, err)
				recorder := handshakeRecorder{subject: subject.Host, self: other}
				recorder.namesVersion = slices.Contains(releasesSince("1.10.3"), version)

				want1, want2 := recorder.record(t)
				check(t, subject.Swap(software(t, ours).Binary))
				got1, got2 := recorder.record(t)

				// An initiator cannot know which release will answer. With a version 1
				// certificate it speaks as 1.6 to 1.9 do, which all releases read.
				if certVersion == cert.Version1 {
					want1 = strings.TrimSuffix(want1, " 4001")
				}
				if got1 != want1 {
					t.Errorf("message 1:\nLaneway %s\nNebula  %s", got1, want1)
				}
				if got2 != want2 {
					t.Errorf("message 2:\nLaneway %s\nNebula  %s", got2, want2)
				}
			})
		}
	}
}

// handshakeRecorder plays a Nebula host, with the files of a daemon that never starts.
type handshakeRecorder struct {
	subject      *lab.Host
	self         *lab.Daemon
	namesVersion bool // as 1.10 and later do
}

const (
	initiatorIndexField = 2
	responderIndexField = 3
	timeField           = 5
)

// record returns the subject's message 1 and message 2 in hex, with their keys and
// payloads in clear.
func (r handshakeRecorder) record(t *testing.T) (msg1, msg2 string) {
	conn, err := r.self.Host.ListenUDP(lab.Port)
	check(t, err)
	defer conn.Close()
	check(t, conn.SetReadDeadline(time.Now().Add(30*time.Second)))

	_, err = traffic.Ping(t.Context(), r.subject.Tunnelled(), r.self.Host.Overlay, traffic.PingOptions{Count: 1, Wait: time.Millisecond})
	check(t, err)
	first := readHandshake(t, conn, 1)
	msg1 = fmt.Sprintf("%x <e> %x %s", first[:16], first[48:80], maskPayload(t, first[80:], initiatorIndexField))

	state, hello := r.hello(t)
	_, err = conn.WriteToUDPAddrPort(hello, r.subject.Endpoint())
	check(t, err)
	second := readHandshake(t, conn, 2)
	payload, _, _, err := state.ReadMessage(nil, second[16:])
	check(t, err)
	return msg1, fmt.Sprintf("%x <e> %x %s", second[:16], state.PeerStatic(), maskPayload(t, payload, responderIndexField))
}

func (r handshakeRecorder) hello(t *testing.T) (*noise.HandshakeState, []byte) {
	own, _, err := cert.UnmarshalCertificateFromPEM(r.self.Identity.CertPEM)
	check(t, err)
	key, _, _, err := cert.UnmarshalPrivateKeyFromPEM(r.self.Identity.KeyPEM)
	check(t, err)
	short, err := own.MarshalForHandshakes()
	check(t, err)
	details := protowire.AppendBytes([]byte{0x0a}, short)
	details = protowire.AppendVarint(append(details, 0x10), 0xc0ffee)
	details = protowire.AppendVarint(append(details, 0x28), uint64(time.Now().UnixNano()))
	if r.namesVersion {
		details = append(details, 0x40, byte(own.Version()))
	}
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:       noise.HandshakeIX,
		Initiator:     true,
		StaticKeypair: noise.DHKey{Private: key, Public: own.PublicKey()},
	})
	check(t, err)
	hello, _, _, err := state.WriteMessage([]byte{0: 0x10, 15: 1}, protowire.AppendBytes([]byte{0x0a}, details))
	check(t, err)
	return state, hello
}

func readHandshake(t *testing.T, conn *net.UDPConn, counter uint64) []byte {
	buf := make([]byte, 9001)
	for {
		n, err := conn.Read(buf)
		if err != nil {
			t.Fatalf("waiting for message %d: %v", counter, err)
		}
		if n > 80 && buf[0] == 0x10 && binary.BigEndian.Uint64(buf[8:]) == counter {
			return buf[:n]
		}
	}
}

// maskPayload prints each details field in hex, except that the sender's index and
// clock are checked for what they must be, and then named.
func maskPayload(t *testing.T, payload []byte, indexField protowire.Number) string {
	details, _ := protowire.ConsumeBytes(payload[1:])
	if !slices.Equal(payload, protowire.AppendBytes([]byte{0x0a}, details)) {
		t.Fatalf("the payload is not details alone: %x", payload)
	}
	var fields []string
	for len(details) > 0 {
		num, _, n := protowire.ConsumeField(details)
		check(t, protowire.ParseError(n))
		field := details[:n]
		details = details[n:]
		v, _ := protowire.ConsumeVarint(field[1:])
		shortest := slices.Equal(field, protowire.AppendVarint([]byte{byte(num << 3)}, v))
		switch {
		case num == indexField && shortest && v > 0 && v < 1<<32:
			fields = append(fields, fmt.Sprintf("%x<index>", field[0]))
		case num == timeField && shortest && time.Since(time.Unix(0, int64(v))).Abs() < time.Minute:
			fields = append(fields, fmt.Sprintf("%x<now>", field[0]))
		default:
			fields = append(fields, fmt.Sprintf("%x", field))
		}
	}
	return strings.Join(fields, " ")
}
