//go:build ignore

// Control serves Tailscale's test control server, a DERP and STUN at one address, until it is killed.
package main

import (
	"log"
	"net/http"
	"os"
	"testing"

	"tailscale.com/tstest/integration"
	"tailscale.com/tstest/integration/testcontrol"
	"tailscale.com/types/logger"
)

type notATest struct{ testing.TB }

func (notATest) Helper()             {}
func (notATest) Cleanup(func())      {}
func (notATest) Logf(string, ...any) {}
func (notATest) Fatal(args ...any)   { log.Fatal(args...) }

func main() {
	addr := os.Args[1] + ":9911"
	derp := integration.RunDERPAndSTUN(notATest{}, logger.Discard, os.Args[1])
	log.Fatal(http.ListenAndServe(addr, &testcontrol.Server{DERPMap: derp, ExplicitBaseURL: "http://" + addr, AllOnline: true}))
}
