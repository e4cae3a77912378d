// Package guest tests Laneway on Debian's own kernel, which is older than most
// developers' and has netem and fq_codel. The test boots that kernel under qemu,
// in software and with no network card, and runs itself again inside. The guest
// can read this machine's /usr and the unpacked file servers.
//
// scripts/unpack-kernel fetches the kernel. LANEWAY_GUEST names another, and
// LANEWAY_BINARY a daemon to test in place of the one built from this tree.
package guest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab/binaries"
	"laneway/internal/lab/fileserver"
)

// The programs, as the guest finds them.
const (
	laneway = "/bin/laneway"
	nebula  = "/bin/nebula"
)

const initScript = `#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /tmp /etc /run /usr /var/lib/nfs /cache/laneway-tools/file-servers
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs dev /dev
for module in /modules/*; do insmod $module; done
mount -t tmpfs tmp /tmp
mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 usr /usr
mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 servers /cache/laneway-tools/file-servers
ln -s usr/lib usr/lib64 /
echo root:x:0:0::/:/bin/sh >/etc/passwd
echo nobody:x:65534:65534::/:/bin/sh >>/etc/passwd
stty -onlcr
uname -r
IN_GUEST=1 XDG_CACHE_HOME=/cache PATH=/usr/bin:/usr/sbin:/bin /bin/guest.test -test.v -test.run '^%s$' -figures=%t
echo "exit status $?"
reboot -f
`

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// inGuest runs test inside the guest, which it first boots if this process is outside.
func inGuest(t *testing.T, test func(*testing.T)) {
	if os.Getenv("IN_GUEST") != "" {
		test(t)
		return
	}
	cache, err := os.UserCacheDir()
	check(t, err)
	guest := cmp.Or(os.Getenv("LANEWAY_GUEST"), filepath.Join(cache, "laneway-tools", "guest"))
	kernel := filepath.Join(guest, "vmlinuz")
	if _, err := os.Stat(kernel); err != nil {
		t.Fatalf("run scripts/unpack-kernel first: %v", err)
	}
	initramfs := pack(t, filepath.Join(guest, "root"))

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	// Reordering between CPUs needs at least two.
	qemu := exec.CommandContext(ctx, "qemu-system-x86_64", "-accel", "tcg,thread=multi", "-cpu", "max",
		"-smp", fmt.Sprint(min(max(runtime.NumCPU(), 2), 4)), "-m", "1024", "-nic", "none", "-nodefaults", "-display", "none", "-serial", "stdio",
		"-virtfs", "local,path=/usr,mount_tag=usr,security_model=none,readonly=on,multidevs=remap",
		"-virtfs", "local,path="+fileserver.Unpacked()+",mount_tag=servers,security_model=none,readonly=on",
		"-no-reboot", "-kernel", kernel, "-initrd", initramfs, "-append", "console=ttyS0 quiet panic=-1 mitigations=off")
	var console strings.Builder
	qemu.Stdout = io.MultiWriter(&console, t.Output())
	qemu.Stderr = qemu.Stdout
	check(t, qemu.Run())
	if !strings.Contains(console.String(), "--- PASS: "+t.Name()+" ") || !strings.Contains(console.String(), "exit status 0") {
		t.Error("the test failed in the guest")
	}
}

// pack returns an initramfs of base, the two daemons and this package's tests.
func pack(t *testing.T, base string) string {
	root := t.TempDir()
	check(t, os.CopyFS(root, os.DirFS(base)))
	ours, err := os.Getenv("LANEWAY_BINARY"), error(nil)
	if ours == "" {
		ours, err = binaries.Laneway()
	}
	check(t, err)
	theirs, err := binaries.Binary(binaries.Latest)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(root, "init"), fmt.Appendf(nil, initScript, strings.ReplaceAll(t.Name(), "/", "$/^"), *figures), 0o755))

	initramfs := filepath.Join(t.TempDir(), "initramfs")
	const script = `cp "$2" "$1"` + laneway + ` && cp "$3" "$1"` + nebula + ` &&
		CGO_ENABLED=0 go test -c -ldflags=-w -o "$1/bin/guest.test" . &&
		cd "$1" && find . | bin/busybox cpio -o -H newc >"$4"`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", root, ours, theirs, initramfs).CombinedOutput(); err != nil {
		t.Fatalf("packing the initramfs: %v\n%s", err, out)
	}
	return initramfs
}
