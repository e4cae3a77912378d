package certcmd

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/lab/binaries"
	"laneway/internal/pki"
)

func TestInitWritesAWorkingNetwork(t *testing.T) {
	oldest := theirs(t, binaries.Binary, "1.6.1")
	t.Chdir(t.TempDir())
	run := ours(plainInit)
	run.must(t, "--lighthouse 192.0.2.1 --dir net --cert-version 1 --network 10.7.0.0/24 alpha beta")
	run.must(t, "--lighthouse 192.0.2.1 --dir net --allow tcp/22,udp/5000-5010 --stripe gamma")

	var lighthouse *pki.Identity
	for i, tc := range []struct {
		name, network string
		inbound       int
	}{{"alpha", "10.7.0.1/24", 1}, {"beta", "10.7.0.2/24", 1}, {"gamma", "10.7.0.3/24", 3}} {
		path := "net/" + tc.name + ".yml"
		oldest.must(t, "-test -config "+path)
		f, err := config.Load(path)
		if err != nil || len(f.Warnings) > 0 {
			t.Fatal(err, f)
		}
		c := f.Config
		id, err := pki.Load(c.PKI, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		if id.Networks()[0].String() != tc.network || c.Lighthouse.AmLighthouse != (i == 0) || len(c.Firewall.Inbound) != tc.inbound || c.Lanes.Stripe != (i == 2) {
			t.Errorf("%v: %+v", id, c)
		}
		if c.Relay.AmRelay != c.Lighthouse.AmLighthouse || !slices.Equal(c.Relay.Relays, c.Lighthouse.Hosts) {
			t.Errorf("the lighthouse is not the relay of %s: %+v", tc.name, c.Relay)
		}
		if i == 0 {
			lighthouse = id
		} else if h := c.StaticHosts[0]; !lighthouse.IsOwn(h.Addr) || h.Remotes[0].String() != "192.0.2.1:4242" || c.Lighthouse.Hosts[0] != h.Addr {
			t.Errorf("%s looks for its lighthouse at %v", tc.name, h)
		}
		if _, err := lighthouse.VerifyCert(id.Initiating().Cert, time.Now()); err != nil {
			t.Error(err)
		}
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
}

func TestTheDefaultNetworkIsNoneThatTheMachineUses(t *testing.T) {
	for local, want := range map[string]string{"10.42.0.1/24": "10.76.0.0/16", "10.76.3.1/24": "10.77.0.0/16"} {
		ip, network, _ := net.ParseCIDR(local)
		if got := defaultNetwork([]net.Addr{&net.IPNet{IP: ip, Mask: network.Mask}}); got.String() != want {
			t.Errorf("beside %s it is %v, want %s", local, got, want)
		}
	}
}

func TestANetworkKeepsTheAddressesOfAnEarlierDefault(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ours(plainInit)
	run.must(t, "--lighthouse 192.0.2.1 --network 10.42.0.0/16 alpha")
	run.must(t, "--lighthouse 192.0.2.1 beta")
	if text, err := os.ReadFile("beta.yml"); err != nil || !strings.Contains(string(text), "10.42.0.2") {
		t.Errorf("%v:\n%s", err, text)
	}
}

func TestInitRefusalsLeaveNoFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, want := range map[string]string{
		"a":                                           "--lighthouse is required",
		"--lighthouse 192.0.2.1:0 a":                  "not an address",
		"--lighthouse 192.0.2.300 a":                  "not an address",
		"--lighthouse 0.0.0.0:4242 a":                 "real address",
		"--lighthouse 10.76.3.4 a":                    "choose another --network",
		"--lighthouse 2001:db8::1 ../a":               "cannot be a host's name",
		"--lighthouse lh.example.com a a":             "a is named twice",
		"--lighthouse lh1,lh2 a":                      "no host is there to be it",
		"--lighthouse lh,lh a b":                      "given twice",
		"--lighthouse b=lh a":                         "no host is there to be it",
		"--lighthouse lh --allow ssh a":               "not like tcp/22",
		"--lighthouse lh --allow tcp/70000 a":         "not like tcp/22",
		"--lighthouse lh --allow tcp/9-1 a":           "a rising range",
		"--lighthouse lh --network 10.0.0.0/30 a b c": "no address left",
	} {
		if _, err := ours(plainInit)(line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: error = %v, want %q", line, err, want)
		}
		if files, _ := os.ReadDir("."); len(files) > 0 {
			t.Fatalf("%s left %v", line, files)
		}
	}
}

func TestInitRefusesFirstRunFlagsThatItCannotObey(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ours(plainInit)
	const first = "--lighthouse 192.0.2.1 --cert-version 2 --duration 100h --network 10.7.0.0/24 "
	run.must(t, first+"alpha")
	run.must(t, first+"beta")
	for _, flag := range []string{"--cert-version 1", "--duration 1h", "--network 10.8.0.0/24"} {
		name, _, _ := strings.Cut(flag, " ")
		if _, err := run("--lighthouse 192.0.2.1 gamma " + flag); err == nil || !strings.HasPrefix(err.Error(), name) {
			t.Errorf("%s: error = %v", flag, err)
		}
	}
}

func TestInitKeepsItsNetworkBesideHostsThatCertSigned(t *testing.T) {
	for signed, want := range map[string]string{
		"10.76.5.1/24":  "10.76.5.2/16",
		"10.76.0.9/32":  "10.76.0.10/16",
		"10.99.0.1/16":  "10.76.0.3/16",
		"fd00::9/64":    "10.76.0.3/16",
		"10.76.0.20/16": "10.76.0.21/16",
	} {
		t.Chdir(t.TempDir())
		ours(plainInit).must(t, "--lighthouse 192.0.2.1 alpha beta")
		ourCert.must(t, "sign --name odd --networks "+signed)
		ours(plainInit).must(t, "--lighthouse 192.0.2.1 gamma")
		text, err := os.ReadFile("gamma.yml")
		if err != nil || !strings.Contains(string(text), want) || !strings.Contains(string(text), `hosts: ["10.76.0.1"]`) {
			t.Errorf("beside %s, want %s and the first lighthouse: %v\n%.200s", signed, want, err, text)
		}
	}
}

func TestInitDoesNotReuseTheAddressOfAHostThatWasNotRenewed(t *testing.T) {
	t.Chdir(t.TempDir())
	ours(plainInit).must(t, "--lighthouse 192.0.2.1 alpha lost")
	if err := errors.Join(os.Rename("ca.crt", "old.pem"), os.Remove("ca.key")); err != nil {
		t.Fatal(err)
	}
	ourCert.must(t, "ca --name Next")
	ourCert.must(t, "renew --old-ca old.pem alpha.crt")
	ours(plainInit).must(t, "--lighthouse 192.0.2.1 gamma")
	if text, err := os.ReadFile("gamma.yml"); err != nil || !strings.Contains(string(text), "10.76.0.3/16") {
		t.Errorf("want the address after the lost host's: %v\n%.100s", err, text)
	}
}

// FuzzInitFlags checks that no flag's text becomes more than one value in the YAML.
func FuzzInitFlags(f *testing.F) {
	f.Add("192.0.2.1", "tcp/22")
	f.Add("[2001:db8::1]:4243", "udp/5000-5010")
	f.Add("lighthouse.example", "any")
	f.Fuzz(func(t *testing.T, address, allow string) {
		l, badLighthouse := parseLighthouse(address)
		l.Overlay = netip.MustParseAddr("10.76.0.1")
		host := hostFile{Name: "a", Network: netip.MustParsePrefix("10.76.0.2/16"), Lighthouses: []lighthouse{l}, CA: "a", Cert: "b", Key: "c"}
		var badAllow error
		if host.Inbound, badAllow = parseAllow([]string{allow}); badLighthouse != nil || badAllow != nil {
			return
		}
		text, err := host.render()
		if err != nil {
			return
		}
		file, _ := config.Parse("a.yml", text) // as render has
		if c := file.Config; len(c.StaticHosts) != 1 || len(c.StaticHosts[0].Remotes) != 1 || len(c.Firewall.Inbound) != 2 {
			t.Errorf("wrote %s", text)
		}
	})
}
