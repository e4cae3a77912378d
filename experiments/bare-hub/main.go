// Command bare-hub is the least that a hub on a TUN device can do for a ping: no cipher, tables or control plane.
// Its CPU is the roofline in journal/hub-targets.md. Start it with the script "run" beside it.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/packet/packettest"
)

const (
	rate = 10000 // pings a second
	span = 4 * time.Second
	port = 4242
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	socket := must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0))
	check(unix.Bind(socket, &unix.SockaddrInet4{Port: port}))
	if os.Args[1] == "hub" {
		answer(socket)
	} else {
		ping(socket)
	}
}

// ping spins between pings that come at random, as those of many peers do. It leaves the answers unread.
func ping(socket int) {
	packet := packettest.Ping(netip.MustParseAddr("100.64.0.2"), netip.MustParseAddr("100.64.0.1"), 1, 1, make([]byte, 56))
	hub := &unix.SockaddrInet4{Addr: [4]byte{10, 0, 0, 1}, Port: port}
	for next, end := time.Now(), time.Now().Add(span+time.Second); next.Before(end); {
		if time.Now().After(next) {
			check(unix.Sendto(socket, packet, 0, hub))
			next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / rate))
		}
	}
}

// answer takes four raw system calls for each ping, and sleeps in the first.
func answer(socket int) {
	device, request := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0)), must(unix.NewIfreq("tun0"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(device, unix.TUNSETIFF, request))
	check(unix.Connect(socket, &unix.SockaddrInet4{Addr: [4]byte{10, 0, 0, 2}, Port: port}))
	const size = 1500
	var packet [size]byte
	call := func(trap uintptr, fd int, length uintptr) uintptr {
		n, _, errno := unix.RawSyscall(trap, uintptr(fd), uintptr(unsafe.Pointer(&packet)), length)
		if errno != 0 {
			log.Fatal(errno)
		}
		return n
	}
	const pings = rate * span / time.Second
	for range pings {
		call(unix.SYS_WRITE, device, call(unix.SYS_READ, socket, size))
		call(unix.SYS_WRITE, socket, call(unix.SYS_READ, device, size))
	}
	var used unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &used))
	fmt.Println(time.Duration(used.Utime.Nano()+used.Stime.Nano())/pings, "for each ping")
}
