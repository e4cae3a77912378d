package pki_test

import (
	"crypto/rand"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

// threeCAs returns the PEM of three authorities, named a, b and c.
func threeCAs(t testing.TB) (a, b, c string) {
	one := func(name string) string {
		key, _ := pki.NewCAKey(cert.Curve_CURVE25519, rand.Reader)
		tbs := cert.TBSCertificate{Version: cert.Version2, Name: name, IsCA: true, PublicKey: key.Public, NotBefore: time.Unix(1, 0), NotAfter: time.Unix(2, 0)}
		ca, err := tbs.Sign(nil, cert.Curve_CURVE25519, key.Private)
		if err != nil {
			t.Fatal(err)
		}
		text, _ := ca.MarshalPEM()
		return string(text)
	}
	return one("a"), one("b"), one("c")
}

func namesIn(text string) (names string, err error) {
	certs, err := pki.ParseCerts([]byte(text))
	for _, c := range certs {
		names += c.Name()
	}
	return names, err
}

func TestABundleAsPeopleSaveItIsReadWhole(t *testing.T) {
	a, b, c := threeCAs(t)
	before := func(prefix, text string) string {
		return prefix + strings.ReplaceAll(strings.TrimSpace(text), "\n", "\n"+prefix) + "\n"
	}
	for name, tc := range map[string][2]string{
		"no final newline":      {strings.TrimSpace(a) + b + strings.TrimSpace(c), "abc"},
		"byte-order marks":      {"\ufeff" + a + "\ufeff" + b + c, "abc"},
		"indented":              {a + before(" \t", b) + c, "abc"},
		"CRLF and spaces":       {strings.ReplaceAll(a+b+c, "\n", " \r\n"), "abc"},
		"labels":                {"Site A:\n" + a + "# from -----BEGIN to -----END\n" + b + c + "That is all", "abc"},
		"a header":              {a + strings.Replace(b, "\n", "\nComment: B\n\n", 1) + c, "abc"},
		"commented out":         {a + before("# ", b) + c, "ac"},
		"the last commented":    {a + b + before("#", c), "ab"},
		"line breaks as spaces": {a + strings.ReplaceAll(b, "\n", " ") + c, "abc"},
	} {
		if got, err := namesIn(tc[0]); got != tc[1] || err != nil {
			t.Errorf("%s: read %q, %v", name, got, err)
		}
	}
}

func TestADamagedBundleIsRefused(t *testing.T) {
	a, b, c := threeCAs(t)
	damaged := []string{"old" + b, "# a note with no final newline" + b}
	for i := range len(b) - 1 {
		damaged = append(damaged, b[:i]+b[i+1:])
		if i >= len("-----BEGIN") {
			damaged = append(damaged, b[:i], b[:i]+"\n")
		}
	}
	lines := strings.SplitAfter(b, "\n")
	for i := range lines {
		damaged = append(damaged, strings.Join(slices.Delete(slices.Clone(lines), i, i+1), ""))
	}
	for _, text := range damaged {
		if got, err := namesIn(a + text + c); err == nil && got != "abc" || err != nil && !strings.HasPrefix(err.Error(), "PEM block 2, line ") || !strings.HasSuffix(got, "c") {
			t.Fatalf("%q: read %q, %v", text, got, err)
		}
	}
	if _, err := namesIn(a + b[:50] + b[51:]); err == nil || !strings.Contains(err.Error(), "line "+string(rune('1'+strings.Count(a, "\n")))+":") {
		t.Errorf("error = %v", err)
	}
}

func TestACertificateInUTF16IsRefusedAsSuch(t *testing.T) {
	a, b, c := threeCAs(t)
	wide := strings.Join(strings.Split(b, ""), "\x00")
	for _, text := range []string{"\xff\xfe" + wide + "\x00", "\xfe\xff\x00" + wide, a + wide + "\x00", a + "\x00" + wide + c} {
		if got, err := namesIn(text); err == nil || !strings.Contains(err.Error(), "UTF-16") {
			t.Errorf("%q: read %q, %v", text, got, err)
		}
	}
}

// FuzzBlocks checks that no text before a certificate makes it vanish in silence, but for a # that retires it.
func FuzzBlocks(f *testing.F) {
	a, b, _ := threeCAs(f)
	retiring := regexp.MustCompile(`^[ \t\r\x{feff}]*#[#\s]*$`)
	for _, seed := range []string{"", a, a[:70], "#", a + "#", a + "\f#", a + "#\ufeff", a + "# x", "-----BEGIN", "-----END X-----", "x: y"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, before string) {
		lead := before[strings.LastIndexByte(before, '\n')+1:]
		want, _ := namesIn(before)
		if !retiring.MatchString(lead) {
			want += "b"
		}
		if got, err := namesIn(before + b); err == nil && got != want {
			t.Errorf("read %q, want %q", got, want)
		}
	})
}

func TestAMarkBeforeItsBeginLineRetiresABlock(t *testing.T) {
	a, b, c := threeCAs(t)
	_, headless, _ := strings.Cut(b, "\n")
	for _, text := range []string{
		"#" + b + a + c, a + "  ## " + b + c, a + c + "#" + b, a + "#" + strings.TrimSpace(b) + c,
		a + "#" + b[:80] + "\n" + c, strings.ReplaceAll(a+"# "+b+c, "\n", "\r\n"),
	} {
		if got, err := namesIn(text); got != "ac" || err != nil {
			t.Errorf("%q: read %q, %v", text, got, err)
		}
	}
	for _, retired := range []string{"#" + a, "#" + strings.Replace(a, "-----END", "#-----END", 1)} {
		if _, err := namesIn(retired + headless + c); err == nil {
			t.Errorf("%q hides the damage after it", retired)
		}
	}
}
