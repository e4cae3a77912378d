package config

import (
	"regexp"
	"strings"
)

var domainName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

// domain returns a DNS name with no dot at either end.
func domain(v value) (string, error) {
	name := strings.Trim(v.word(), ".")
	if !domainName.MatchString(name) {
		return "", v.expected("a domain, such as farm.internal")
	}
	return name, nil
}
