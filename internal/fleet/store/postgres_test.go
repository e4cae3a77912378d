package store

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/fleet/policy"
	pgserver "laneway/internal/lab/postgres"
)

func writersSetting(t *testing.T, s *Store, name string) (value string) {
	t.Helper()
	if err := s.Update(t.Context(), func(tx *Tx) (err error) { value, err = one[string](tx, "SHOW "+name); return err }); err != nil {
		t.Fatal(err)
	}
	return value
}

// selfSigned returns a certificate for an address with its key, and the path of a file that has the certificate.
func selfSigned(t *testing.T, addr string) (both, path string) {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.ParseIP(addr)}}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
	path = filepath.Join(t.TempDir(), "root.crt")
	must(0, os.WriteFile(path, certificate, 0o600))
	return string(certificate) + string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})), path
}

func TestAServerOnAnotherMachineIsVerified(t *testing.T) {
	t.Parallel()
	const elsewhere = "0.0.0.0" // for all that the URL shows. Linux connects to loopback
	server := pgserver.ForTest(t)
	sound, soundCA := selfSigned(t, elsewhere)
	misnamed, misnamedCA := selfSigned(t, "192.0.2.1")
	for certificate, opens := range map[string]map[string]bool{
		"": {"": false, "?sslmode=prefer": false, "?sslmode=allow": false, "?sslmode=no-verify": false, "?sslmode=disable": true},
		sound: {
			"": false, "?sslmode=require": false, "?sslmode=verify-ca": false, "?sslrootcert=" + misnamedCA: false,
			"?sslrootcert=" + soundCA: true, "?connect_timeout=9&sslmode=no-verify": true,
		},
		misnamed: {"?sslrootcert=" + misnamedCA: false, "?sslmode=verify-ca&sslrootcert=" + misnamedCA: true},
	} {
		port := server.ListenOnLoopback(t, certificate)
		openForTest(t, fmt.Sprintf("postgres://laneway@127.0.0.1:%d/postgres", port)).Close()
		for options, want := range opens {
			s, err := Open(t.Context(), fmt.Sprintf("postgres://laneway@%s:%d/postgres%s", elsewhere, port, options))
			if err == nil {
				s.Close()
			}
			if (err == nil) != want || err != nil && !strings.Contains(err.Error(), "?sslrootcert=FILE") {
				t.Errorf("with TLS %v, %q gives: %v", certificate != "", options, err)
			}
		}
	}
}

// A container's published port is such a forwarder.
func TestTheAddressThatWasDialledIsTheServers(t *testing.T) {
	t.Parallel()
	port, published := pgserver.ForTest(t).ListenOnLoopback(t, ""), must(net.Listen("tcp", "127.42.0.7:0"))
	defer published.Close()
	go func() {
		for outside, err := published.Accept(); err == nil; outside, err = published.Accept() {
			inside := must(net.Dial("tcp", fmt.Sprint("127.0.0.1:", port)))
			go func() { _, _ = io.Copy(inside, outside); inside.Close() }()
			go func() { _, _ = io.Copy(outside, inside); outside.Close() }()
		}
	}()
	s := openForTest(t, fmt.Sprintf("postgres://laneway@%s/postgres", published.Addr()))
	if got := must(Read(t.Context(), s, (*Tx).ServerAddrs)); !slices.Equal(got, []netip.Addr{netip.MustParseAddr("127.42.0.7")}) {
		t.Errorf("got %v", got)
	}
}

// keepsRules writes and reads rules with letters that no one legacy encoding has.
func keepsRules(t *testing.T, s *Store) {
	t.Helper()
	const text = "# é 描画 한 😀"
	if err := s.Update(t.Context(), func(tx *Tx) error { return tx.PutRules(&policy.Rules{Text: text}) }); err != nil {
		t.Fatal(err)
	}
	if got := must(Read(t.Context(), s, (*Tx).Rules)).Text; got != text {
		t.Errorf("got %q", got)
	}
}

func TestAPoolerKeepsTheGuardAgainstAFrozenWriter(t *testing.T) {
	t.Parallel()
	server := pgserver.ForTest(t)
	for mode, options := range map[string]string{"session": "", "transaction": "&default_query_exec_mode=exec"} {
		s := openForTest(t, server.Pooled(t, mode)+options)
		keepsRules(t, s)
		if got := writersSetting(t, s, "idle_in_transaction_session_timeout"); got != "5s" {
			t.Errorf("in %s mode the timeout is %s", mode, got)
		}
	}
}

func TestAnyEncodingKeepsAnyText(t *testing.T) {
	t.Parallel()
	server := pgserver.ForTest(t)
	for _, encoding := range []string{"EUC_JP", "LATIN1", "SQL_ASCII"} {
		keepsRules(t, openForTest(t, must(server.NewDatabase("TEMPLATE template0 ENCODING", encoding))))
	}

	// The last release stored UTF-8 as it was.
	url := must(server.NewDatabase("TEMPLATE template0 ENCODING LATIN1"))
	s := openForTest(t, url)
	must(0, pgserver.Exec(url, `INSERT INTO settings VALUES ('rules', 1, 0, '{"text":"描画"}')`))
	if got := must(Read(t.Context(), s, (*Tx).Rules)).Text; got != "描画" {
		t.Errorf("got %q", got)
	}
}
