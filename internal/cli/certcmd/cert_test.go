package certcmd

import (
	"bytes"
	"image/png"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/lab/binaries"
	"laneway/internal/pki"
)

// A tool runs one command line, in the working directory, and returns what it printed.
type tool func(line string) (string, error)

func (run tool) must(t *testing.T, line string) string {
	t.Helper()
	out, err := run(line)
	if err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
	return out
}

func ours(newCommand func() *cobra.Command) tool {
	return func(line string) (string, error) {
		var out bytes.Buffer
		cmd := newCommand()
		cmd.SilenceErrors, cmd.SilenceUsage = true, true
		cmd.SetArgs(append([]string{}, strings.Fields(line)...))
		cmd.SetIn(strings.NewReader(""))
		cmd.SetOut(&out)
		cmd.SetErr(&out)
		err := cmd.Execute()
		return out.String(), err
	}
}

var ourCert = ours(func() *cobra.Command { return Cert(nil) })

func theirs(t *testing.T, find func(string) (string, error), version string) tool {
	t.Helper()
	path, err := find(version)
	if err != nil {
		t.Fatal(err)
	}
	return func(line string) (string, error) {
		out, err := exec.CommandContext(t.Context(), path, strings.Fields(line)...).CombinedOutput()
		return string(out), err
	}
}

func loadIdentity(t *testing.T, name string) *pki.Identity {
	t.Helper()
	id, err := pki.Load(config.PKI{CA: "ca.crt", Cert: name + ".crt", Key: name + ".key"}, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	return id
}

// Each step is done by one program and checked by the other, both ways round.
func TestFilesPassBetweenUsAndNebulaCert(t *testing.T) {
	t.Setenv(passphraseVariable, "correct horse")
	for _, tc := range []struct{ name, release, ca, oursOnly, keygen, address string }{
		{"v1 with 1.6.1", "1.6.1", "--ips 10.0.0.0/8", "--version 1", "", "--ip 10.0.0.1/24 --subnets 172.16.0.0/24"},
		{"v1", binaries.Latest, "--version 1", "", "", "--networks 10.0.0.1/24"},
		{"v2", binaries.Latest, "--groups a,b,c", "", "", "--networks 10.0.0.1/24,fd00::1/64 --unsafe-networks 172.16.0.0/24"},
		{"P-256", binaries.Latest, "--curve P256", "", "--curve P256", "--networks 10.0.0.1/24"},
		{"encrypted", binaries.Latest, "--encrypt --argon-memory 64", "", "", "--networks 10.0.0.1/24"},
	} {
		us, them := ourCert, theirs(t, binaries.CertTool, tc.release)
		for _, side := range []struct {
			name        string
			maker, user tool
			flags       string
		}{{"our CA", us, them, tc.oursOnly}, {"their CA", them, us, ""}} {
			t.Run(tc.name+"/"+side.name, func(t *testing.T) {
				t.Chdir(t.TempDir())
				side.maker.must(t, "ca --name farm "+tc.ca+" "+side.flags)
				side.maker.must(t, "sign --name one --groups a,b "+tc.address)
				side.maker.must(t, "keygen --out-key two.key --out-pub two.pub "+tc.keygen)
				side.user.must(t, "sign --name two --in-pub two.pub --duration 1h "+tc.address)
				for _, name := range []string{"one", "two"} {
					fingerprint := loadIdentity(t, name).Initiating().Fingerprint
					for _, run := range []tool{us, them} {
						run.must(t, "verify --ca ca.crt --crt "+name+".crt")
						if out := run.must(t, "print --path "+name+".crt"); !strings.Contains(out, fingerprint) {
							t.Errorf("no fingerprint %s in\n%s", fingerprint, out)
						}
					}
				}
				if a, b := us.must(t, "print --json --path one.crt"), them.must(t, "print --json --path one.crt"); tc.release == binaries.Latest && a != b {
					t.Errorf("our JSON\n%stheirs\n%s", a, b)
				}
			})
		}
	}
}

func TestSignBothVersions(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	run.must(t, "ca --name farm")
	run.must(t, "sign --name a --networks fd00::1/64,10.0.0.1/24 --version 1,2 --out-qr a.png")
	if id := loadIdentity(t, "a"); len(id.Credentials()) != 2 || len(id.Networks()) != 2 {
		t.Errorf("identity = %v", id)
	}
	data, _ := os.ReadFile("a.png")
	if _, err := png.Decode(bytes.NewReader(data)); err != nil {
		t.Error(err)
	}
	if info, err := os.Stat("a.key"); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("a.key: %v, %v", info, err)
	}
}

func TestRefusalsLeaveNoFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv(passphraseVariable, "")
	run := ourCert
	run.must(t, "ca --name farm --networks 10.0.0.0/8,fd00::/8 --duration 2h")
	run.must(t, "ca --name other --out-crt other.crt --out-key other.key")
	run.must(t, "sign --name a --networks 10.0.0.1/24")
	run.must(t, "keygen --curve P256 --out-key p.key --out-pub p.pub")
	before, _ := os.ReadDir(".")
	for line, want := range map[string]string{
		"ca --name again":                   "ca.key already exists",
		"ca":                                "--name is required",
		"ca --name x --encrypt":             passphraseVariable,
		"ca --name x --version 3":           "no certificate version 3",
		"sign --name b":                     "--networks is required",
		"sign --name b --networks 10.0.0.2": "such as 10.76.0.1/16",
		"verify --ca other.crt --crt a.crt": "could not find ca",
		"print --path a.key":                "a.key: PEM block 1",

		"sign --name b --networks 10.0.0.2/24 --out-crt a.crt":    "a.crt already exists",
		"sign --name b --networks 11.0.0.2/24":                    "outside the limitations",
		"sign --name b --networks 10.0.0.2/24 --duration 3h":      "the CA expires sooner",
		"sign --name b --networks fd00::2/64 --version 1":         "IPv4 only",
		"sign --name b --networks 10.0.0.2/24 --ca-key other.key": "not the key of a CA in ca.crt",
		"sign --name b --networks 10.0.0.2/24 --in-pub p.pub":     "the key is P256",
	} {
		if _, err := run(line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: error = %v, want %q", line, err, want)
		}
	}
	if after, _ := os.ReadDir("."); len(after) != len(before) {
		t.Errorf("files went from %v to %v", before, after)
	}
}

func TestPrintEscapesNames(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	run.must(t, "ca --name \x1b[2J\u202e")
	if out := run.must(t, "print --path ca.crt") + run.must(t, "print --json --path ca.crt"); strings.ContainsAny(out, "\x1b\u202e") {
		t.Errorf("printed %q", out)
	}
}

func plainInit() *cobra.Command { return Init(nil) }
