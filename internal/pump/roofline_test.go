package pump

import (
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
	"laneway/internal/offload"
	"laneway/internal/tun"
	"laneway/internal/udp"
)

// BenchmarkKernelSteps times each system call of a super-packet's way apart, on one core with warm
// caches. The long one has 44 full datagrams, and the short one only what a call costs.
func BenchmarkKernelSteps(b *testing.B) {
	for name, size := range map[string]int{"long": 44 * 1400, "short": 64} {
		b.Run(name, func(b *testing.B) {
			nstest.Enter(b)
			here, there := netip.MustParseAddrPort("10.0.0.1:7000"), netip.MustParseAddrPort("10.0.0.2:7000")
			dev := must(tun.Open(tun.Options{Networks: []netip.Prefix{netip.PrefixFrom(here.Addr(), 24)}, MTU: 1440, Queues: 1, TSO: true, USO: true}))
			defer dev.Close()
			ports := must(udp.Listen(udp.Options{Host: netip.IPv4Unspecified(), Receivers: 1, PoolSize: 1, GSO: true, GRO: true}))
			defer ports.Close()
			app := must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(here)))
			defer app.Close()
			_ = must(app.SyscallConn()).Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 1400) // the first read shows a failure
				_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
			})
			queue, socket, reader, writer := dev.Queues()[0], ports.Sockets()[len(ports.Sockets())-1], udp.NewReader(1), ports.NewWriter()
			route := udp.Route{To: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ports.Numbers()[1])}
			payload, packet, n := make([]byte, size), make([]byte, tun.MaxRead), 0
			spent := map[string]time.Duration{}
			timed := func(step string, call func()) {
				start := time.Now()
				call()
				spent[step] += time.Since(start)
			}
			for b.Loop() {
				must(app.WriteToUDPAddrPort(payload, there))
				timed("read", func() { n = must(queue.Read(packet)) })
				if n < size {
					b.Fatalf("read %d bytes of %d", n, size)
				}
				timed("send", func() { writer.Write(route, []udp.GSOBatch{{Data: packet[:size], Segment: 1400}}) })
				timed("receive", func() { must(reader.Read(socket, 1)) })
				// With its addresses swapped the packet is a reply, and its checksums still hold.
				addrs := packet[offload.HeaderLen+12:]
				addrs[3], addrs[7] = addrs[7], addrs[3]
				timed("write", func() { _ = queue.Write([][]byte{packet[:n]}) })
				must(app.Read(payload))
			}
			for step, d := range spent {
				b.ReportMetric(float64(d)/float64(b.N), "ns/"+step)
			}
		})
	}
}

// BenchmarkWakeUp gives the CPU time, of both threads, for one to wake another on an idle core.
func BenchmarkWakeUp(b *testing.B) {
	var allowed unix.CPUSet
	var cpus []int
	_ = unix.SchedGetaffinity(0, &allowed) // cannot fail for ourselves
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	bells, used := [2]int{must(unix.Eventfd(1, 0)), must(unix.Eventfd(0, 0))}, make(chan int64)
	for side, bell := range bells {
		defer unix.Close(bell)
		go func() {
			runtime.LockOSThread() // for good, so that the affinity ends with the goroutine
			var one unix.CPUSet
			one.Set(cpus[side*(len(cpus)-1)])
			_ = unix.SchedSetaffinity(0, &one)
			var before, after unix.Timespec
			_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
			word := make([]byte, 8)
			for range b.N {
				must(unix.Read(bell, word))
				must(unix.Write(bells[1-side], word))
			}
			_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
			used <- after.Nano() - before.Nano()
		}()
	}
	b.ReportMetric(float64(<-used+<-used)/float64(2*b.N), "CPU-ns/wake")
}
