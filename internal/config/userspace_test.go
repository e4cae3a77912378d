package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestUserspaceAsPeopleWriteIt(t *testing.T) {
	for text, want := range map[string]string{
		`socks5: 1080`:                            "127.0.0.1:1080",
		`socks5: "localhost:1080"`:                "127.0.0.1:1080",
		`socks5: " [::1]:1080 "`:                  "[::1]:1080",
		`http_proxy: ":3128", password: 1234`:     "0.0.0.0:3128 1234",
		`socks5: ""`:                              "true invalid",
		`forward: "8445:files-a:445"`:             "{127.0.0.1:8445 files-a:445 false}",
		`forward: ["[::1]:53:[fd00::1]:53/UDP"]`:  "{[::1]:53 [fd00::1]:53 true}",
		`forward: ["53:a:53", "53:a:53/udp"]`:     "a:53 false} {127.0.0.1:53 a:53 true}",
		`expose: 8080`:                            "{[::]:8080 127.0.0.1:8080 false}",
		`expose: [22:22, "80:web.svc:8080/tcp"]`:  "{[::]:22 127.0.0.1:22 false} {[::]:80 web.svc:8080 false}",
		`socks5: 1080, expose: 1080, password: a`: "[::]:1080",
	} {
		f, err := Parse("c.yml", []byte(minimalPKI+"userspace: {enabled: true, "+text+"}"))
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if got := fmt.Sprint(f.Config.Userspace); !strings.Contains(got, want) {
			t.Errorf("%s is %s, want %s", text, got, want)
		}
	}
}

func TestUserspaceMistakesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		`socks5: ":1080"`: "set userspace.password",
		`http_proxy: "10.0.0.1:3128", password: " "`: "set userspace.password",
		`socks5: true`:                                    "a port on loopback",
		`socks5: 0`:                                       "a port on loopback",
		`socks5: 65536`:                                   "a port on loopback",
		`socks5: 1080, http_proxy: 1080`:                  "given twice",
		`socks5: 1080, forward: "1080:a:1"`:               "given twice",
		`expose: [22, "22:2222"]`:                         "given twice",
		`forward: "0.0.0.0:445:files-a:445"`:              "not on loopback",
		`forward: ":445:files-a:445", password: a`:        "not on loopback",
		`forward: "files-a:445"`:                          "a local port, a host and its port",
		`forward: "445:files-a:0"`:                        "a local port, a host and its port",
		`expose: "22/sctp"`:                               "an overlay port",
		`expose: [{port: 22}]`:                            "an overlay port",
		`password: ` + strings.Repeat("a", maxPassword+1): "longer than",
	} {
		if _, err := Parse("c.yml", []byte(minimalPKI+"userspace: {enabled: true, "+text+"}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", text, err, want)
		}
	}
}

func TestExposedPortThatNoRuleOpensDrawsAWarning(t *testing.T) {
	f, err := Parse("c.yml", []byte(minimalPKI+"userspace: {enabled: true, expose: [22, 22/udp]}\nfirewall.inbound: [{proto: tcp, port: 22, host: any}]"))
	if err != nil {
		t.Fatal(err)
	}
	if got := f.CheckExposed(); len(got) != 1 || !strings.Contains(got[0].Cause, "{proto: udp, port: 22,") {
		t.Errorf("the warnings are %v", got)
	}
}
