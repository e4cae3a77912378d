package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/fileserver"
)

// container is a machine whose only user is nobody, with no capability, and with a directory that has the program.
type container struct {
	*lab.Host
	t   *testing.T
	dir string
	env []string
}

const openFirewall = "firewall: {inbound: [{port: any, proto: any, host: any}]}\n"

func (f *managedFleet) addContainer(name string, env ...string) *container {
	f.t.Helper()
	h, err := f.lab.AddHost(lab.HostOptions{Name: name})
	check(f.t, err)
	dir, remove, err := lab.TempDir()
	check(f.t, err)
	f.t.Cleanup(func() { _ = remove() })
	c := &container{h, f.t, dir, append(env, "PATH="+dir+"/bin:"+os.Getenv("PATH"), "XDG_CONFIG_HOME="+dir, "RUNTIME_DIRECTORY="+dir+"/run")}
	c.copyIn(f.binary, "bin/laneway")
	check(f.t, os.Chown(dir, nobody, nobody))
	return c
}

const nobody = 65534

func (c *container) copyIn(path, name string) {
	c.t.Helper()
	runIn(c.t, c.Machine, "install -D -m 700 -o %d %s %s", nobody, path, filepath.Join(c.dir, name))
}

func (c *container) command(script string) []string {
	user := fmt.Sprint(nobody)
	return append(append([]string{"--reuid", user, "--regid", user, "--clear-groups", "--bounding-set", "-all", "--no-new-privs", "env", "-i", "-C", c.dir}, c.env...), "sh", "-ec", script)
}

func (c *container) try(script string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 4*patience)
	defer cancel()
	return c.Run(ctx, "setpriv", c.command(script)...)
}

func (c *container) sh(script string) string {
	c.t.Helper()
	out, err := c.try(script)
	if err != nil {
		c.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return out
}

func (c *container) fails(script, want string) {
	c.t.Helper()
	if out, err := c.try(script); err == nil || !strings.Contains(out+err.Error(), want) {
		c.t.Errorf("%s: got %v and %q, want a failure with %q", script, err, out, want)
	}
}

// echo returns each connection's bytes at a port of a host's every address.
func echo(t *testing.T, h *lab.Host, port uint16) {
	t.Helper()
	l, err := h.Listen(port)
	check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	go serveEach(l, func(c net.Conn) { _, _ = io.Copy(c, c) })
}

// echoes requires random bytes to come back whole, and then the end.
func echoes(t *testing.T, c net.Conn, err error) {
	t.Helper()
	check(t, err)
	defer c.Close()
	sent := make([]byte, 8<<20)
	_, _ = rand.Read(sent)
	check(t, c.SetDeadline(time.Now().Add(4*patience)))
	go func() {
		_, _ = c.Write(sent)
		_ = c.(*net.TCPConn).CloseWrite()
	}()
	if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came back, or they differ: %v", len(got), len(sent), err)
	}
}

func TestUnprivilegedContainerJoinsAndCopies(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{Plain: true, Path: lab.Path{Rate: 50 * lab.Mbit, Queue: 20 * time.Millisecond, Delay: time.Millisecond, Loss: 0.001}})
	files := f.addMachine(lab.HostOptions{Name: "files-a"})
	files.write("open.yml", openFirewall)
	files.join(f.token()).start().reach(f.lighthouse)
	web, shell := filepath.Join(f.lab.Dir, "web"), filepath.Join(f.lab.Dir, "shell")
	_, err := fileserver.Curl().Serve(t.Context(), files.Host, files.addr, web, 6<<20, lab.Limits{})
	check(t, err)
	_, err = fileserver.Rsync().Serve(t.Context(), files.Host, files.addr, shell, 1, lab.Limits{})
	check(t, err)

	c := f.addContainer("gpu-1", "LANEWAY_TOKEN="+f.token(), "LANEWAY_PROXY_PASSWORD=sesame")
	c.copyIn(filepath.Join(web, "frames", "scene.cache"), "want")
	c.copyIn(filepath.Join(shell, "key"), "key")
	c.sh("mkdir laneway; echo '" + openFirewall + "' >laneway/open.yml")
	c.fails("laneway run --name gpu-1", "userspace.enabled")
	const run = "exec laneway run --name gpu-1 --socks5 1080 --http-proxy :3128 --forward 8001:files-a:8000 --expose 7:7007"
	daemon := f.spawn(c.Host, "setpriv", c.command(run)...)
	awaitListener(t, c.Host, netip.MustParseAddrPort("127.0.0.1:8001"))

	const socks, http, url = "socks5h://any:sesame@127.0.0.1:1080", "http://any:sesame@127.0.0.1:3128", "http://files-a:8000"
	for _, fetch := range []string{
		"curl -fsS -o got -x " + socks + " " + url + "/scene.cache",
		"curl -fsS -o got -x " + http + " " + url + "/scene.cache",
		"curl -fsS -o got -p -x " + http + " " + url + "/scene.cache",
		"curl -fsS -o got http://127.0.0.1:8001/scene.cache",
		"HTTP_PROXY=" + http + " rclone --config= --retries 1 --low-level-retries 1 --http-url " + url + " copyto --multi-thread-streams 4 --multi-thread-cutoff 128K :http:scene.cache got",
	} {
		c.sh("rm -f got; " + fetch + "; cmp got want")
	}
	c.sh(`echo "files-a $(ssh-keygen -y -f key)" >known_hosts
		rsync -e "ssh -F /dev/null -i key -o UserKnownHostsFile=known_hosts -o BatchMode=yes -o 'ProxyCommand laneway nc %h %p'" want root@files-a:` + shell + "/pushed")
	runIn(t, files.Machine, "cmp %s/pushed %s/want", shell, c.dir)

	echo(t, c.Host, 7007)
	own := netip.MustParseAddr(strings.TrimSpace(c.sh(`laneway status | grep -m1 'user space' | grep -Eo '[0-9.]+/' | tr -d /`)))
	conn, err := files.Dial(t.Context(), netip.AddrPortFrom(own, 7))
	echoes(t, conn, err)
	for _, port := range []uint16{7007, 1080, 3128} {
		if _, err := files.Dial(t.Context(), netip.AddrPortFrom(own, port)); err == nil {
			t.Errorf("a peer reached port %d, which is not exposed", port)
		}
	}
	c.fails("curl -fsS -x http://127.0.0.1:3128 "+url, "407")
	c.fails("curl -fsS -x socks5h://any:wrong@127.0.0.1:1080 "+url, "rejected")
	c.fails("laneway nc files-a 1", "connection refused")
	c.fails("laneway nc files-b 22", "no lighthouse knows that name")
	c.fails("laneway nc 127.0.0.1 7007", "not in the overlay")
	c.fails("laneway upgrade", "userspace.enabled")
	if shown := c.sh("laneway -config laneway -test -strict"); strings.Contains(shown, "sesame") {
		t.Errorf("-test shows the password:\n%s", shown)
	}

	// A restart needs neither the token nor the authority.
	f.authority.Kill()
	daemon.Kill()
	f.spawn(c.Host, "setpriv", c.command("unset LANEWAY_TOKEN; "+run)...)
	awaitListener(t, c.Host, netip.MustParseAddrPort("127.0.0.1:8001"))
	c.sh("rm got; curl -fsS -o got http://127.0.0.1:8001/scene.cache; cmp got want")
}

func TestUserspaceReachesNebula(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	dual := func(h *lab.Host, o lab.DaemonOptions) node {
		o.Cert.IPv6 = true
		return startNode(t, h, o)
	}
	nebula, a := dual(l.Hosts[0], roomyIfNebula(t, binaries.Latest)), dual(l.Hosts[1], inUserspace(t, lab.Settings{"userspace.expose": "7:7007"}))
	socks := a.awaitSOCKS()
	echo(t, nebula.Host, 7)
	echo(t, a.Host, 7007)
	for _, ends := range [][2]netip.Addr{{nebula.Host.Overlay, a.Host.Overlay}, {nebula.Host.Overlay6, a.Host.Overlay6}} {
		out, err := socks.dial(t.Context(), netip.AddrPortFrom(ends[0], 7))
		echoes(t, out, err)
		in, err := nebula.Host.Dial(t.Context(), netip.AddrPortFrom(ends[1], 7))
		echoes(t, in, err)
	}
	nebula.reach(a, patience)
}

func TestKilledDaemonResetsItsProgramsConnections(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{}, inUserspace(t, nil), software(t, ours))
	a, b := nodes[0], nodes[1]
	echo(t, b.Host, 7)
	c, err := a.awaitSOCKS().dial(t.Context(), netip.AddrPortFrom(b.Host.Overlay, 7))
	check(t, err)
	defer c.Close()
	nc := exec.Command(a.Binary(), "nc", "--socket", a.Socket(), b.Host.Overlay.String(), "7")
	in, err := nc.StdinPipe()
	check(t, err)
	out, err := nc.StdoutPipe()
	check(t, err)
	check(t, nc.Start())
	for _, end := range []io.ReadWriter{c, struct {
		io.Reader
		io.Writer
	}{out, in}} {
		_, err = end.Write([]byte{1})
		check(t, err)
		_, err = end.Read(make([]byte, 1))
		check(t, err)
	}
	a.Kill()
	if _, err := io.ReadAll(c); err == nil {
		t.Error("a SOCKS client saw a clean end")
	}
	if nc.Wait() == nil {
		t.Error("nc saw a clean end")
	}
}
