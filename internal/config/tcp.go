package config

import (
	"net"
	"net/netip"
	"strings"
)

// tcpListen takes a port alone for every address's, as it is for other machines.
func tcpListen(v value) (string, error) {
	word := v.word()
	if v.tag == "!!str" && word == "" {
		return "", nil
	}
	if !strings.Contains(word, ":") {
		word = ":" + word
	}
	host, _, _ := net.SplitHostPort(word) // parseListener finds any mistake
	if _, ok := parseListener(word); !ok || strings.Contains(host, "%") {
		return "", v.expected(`a port, such as 443, or an IP address and port`)
	}
	return word, nil
}

func tcpRemotes(v value) (map[netip.Addr][]HostPort, error) {
	return mapOf(v, addr, oneOrMore(tcpRemote))
}

func tcpRemote(v value) (HostPort, error) {
	h, err := hostPort(v)
	if err == nil && !h.Reachable() {
		err = v.errorf("no host can connect to %s: give the real address and port", quote(v.text))
	}
	return h, err
}
