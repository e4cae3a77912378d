// Package nldump gets whole listings from netlink. A dump that takes several reads
// can skip entries that did not change, if others change between the reads.
package nldump

import (
	"errors"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A table that never stops changing is given up after both of these.
const (
	minTries = 5
	timeout  = time.Second
)

// routeTries leaves one chance in a million of missing a route that every other listing skips.
const routeTries = 20

// Whole repeats a listing until no change interrupts it. It returns nothing with an error, which is
// netlink.ErrDumpInterrupted if the changes did not stop.
func Whole[T any](list func() ([]T, error)) ([]T, error) {
	for tries, began := 1, time.Now(); ; tries++ {
		all, err := list()
		if err == nil {
			return all, nil
		}
		if !errors.Is(err, netlink.ErrDumpInterrupted) || tries >= minTries && time.Since(began) > timeout {
			return nil, err
		}
		time.Sleep(time.Duration(tries) * time.Millisecond)
	}
}

// Addrs lists the addresses of a link, or of all links if it is nil.
func Addrs(link netlink.Link) ([]netlink.Addr, error) {
	return Whole(func() ([]netlink.Addr, error) { return netlink.AddrList(link, netlink.FAMILY_ALL) })
}

// Qdiscs lists those of all links.
func Qdiscs() ([]netlink.Qdisc, error) {
	return Whole(func() ([]netlink.Qdisc, error) { return netlink.QdiscList(nil) })
}

// Routes repeats a listing of routes until no IPv6 route changes meanwhile. After such a change the kernel walks its tree afresh and
// skips as many nodes as it has given, but sets no flag. Beside a routing daemon that may never stop. It then returns all that
// routeTries listings saw, the newest first, so a route can appear several times, or have gone during the call.
func Routes[T any](list func() ([]T, error)) ([]T, error) {
	var seen []T
	for range routeTries {
		found, err := watchingRoutes(list)
		if !errors.Is(err, netlink.ErrDumpInterrupted) {
			return found, err
		}
		seen = append(found, seen...)
	}
	return seen, nil
}

func watchingRoutes[T any](list func() ([]T, error)) ([]T, error) {
	events, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_IPV6_ROUTE)
	if err != nil {
		return nil, err
	}
	defer events.Close()
	found, err := list()
	if _, _, quiet := unix.Recvfrom(events.GetFd(), nil, unix.MSG_DONTWAIT); err == nil && !errors.Is(quiet, unix.EAGAIN) {
		err = netlink.ErrDumpInterrupted
	}
	return found, err
}
