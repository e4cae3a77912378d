// Package nstest lets a test meet the real kernel without touching the host. It
// gives the test's thread a network namespace of its own, and can then take away
// that thread's privileges or a kernel feature. The thread ends with the test.
//
// Other goroutines, subtests included, are not affected. The tests need root.
package nstest

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Enter moves the calling goroutine into a new namespace, with loopback up.
func Enter(t testing.TB) {
	t.Helper()
	runtime.LockOSThread() // never unlocked, so that Go does not reuse the thread
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Fatalf("make a network namespace (this test needs root): %v", err)
	}
	Run(t, "ip link set lo up")
}

// Run runs a command, split at spaces, in the namespace and returns its output.
func Run(t testing.TB, command string) string {
	t.Helper()
	words := strings.Fields(command)
	out, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, out)
	}
	return string(out)
}

// Await returns the positions in fds of the readable ones, and fails if none
// becomes readable.
func Await(t testing.TB, fds ...int) (ready []int) {
	t.Helper()
	polls := make([]unix.PollFd, len(fds))
	for i, fd := range fds {
		polls[i] = unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}
	}
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		if n, _ := unix.Poll(polls, 100); n <= 0 {
			continue
		}
		for i, poll := range polls {
			if poll.Revents != 0 {
				ready = append(ready, i)
			}
		}
		return ready
	}
	t.Fatal("nothing arrived")
	return nil
}

// Unprivileged makes the thread run as nobody, holding only the given
// capabilities. Files still see root as their owner, because test machines
// differ in who may open /dev/net/tun.
func Unprivileged(t testing.TB, capabilities ...int) {
	t.Helper()
	const nobody = 65534
	// The raw calls change one thread. Go's wrappers would change them all.
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, nobody, nobody, 0); errno != 0 {
		t.Fatalf("setresuid: %v", errno)
	}
	_, _, _ = unix.RawSyscall(unix.SYS_SETFSUID, 0, 0, 0)
	var sets [2]unix.CapUserData
	for _, c := range capabilities {
		sets[c/32].Permitted |= 1 << (c % 32)
		sets[c/32].Effective |= 1 << (c % 32)
	}
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		t.Fatalf("capset: %v", err)
	}
}

// Refuse plays an older kernel: on this thread, the system call fails with errno
// whenever its argument number arg, from 0, equals value.
func Refuse(t testing.TB, call, arg, value uint32, errno unix.Errno) {
	t.Helper()
	const load, jumpIfEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	const argsOffset = 16 // in struct seccomp_data, whose arguments are little-endian here
	code := []unix.SockFilter{
		{Code: load},
		{Code: jumpIfEqual, K: call, Jf: 3},
		{Code: load, K: argsOffset + 8*arg},
		{Code: jumpIfEqual, K: value, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(errno)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	if _, _, errno := unix.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Fatalf("seccomp: %v", errno)
	}
}
