package fileserver

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
)

// Service is a server and a way to read from it. Its scripts see $server, the
// server's address, $file and $unpacked.
type Service struct {
	server string // serves ./frames until it is killed
	port   uint16
	mount  *mount // for a client in the kernel
	fetch  string // copies $file to the current directory
}

// Unpacked returns the directory where scripts/unpack-file-servers puts the servers.
func Unpacked() string {
	cache, _ := os.UserCacheDir() // without one, the server's script fails and says so
	return filepath.Join(cache, "laneway-tools", "file-servers")
}

func shellArgs(dir string, server netip.Addr, script string) []string {
	return []string{"-ec", `cd "$1"; server=$2 file=$3 unpacked=$4` + "\n" + script, "sh", dir, server.String(), fileName, Unpacked()}
}

// Samba advertises the tunnel's address only if it is given it with a mask shorter than /32,
// and a client opens several channels to one address only if that claims RSS.
const smbd = `mkdir samba
cat >smb.conf <<END
[global]
interfaces = "$server/16;capability=RSS,speed=10000000000"
smb ports = 445
load printers = no
log file = $PWD/samba/log
$(for kind in 'private dir' 'lock directory' 'state directory' 'cache directory' 'pid directory' 'ncalrpc dir'; do echo "$kind = $PWD/samba"; done)
[frames]
path = $PWD/frames
END
printf 'lab\nlab\n' | smbpasswd -c smb.conf -s -a root
export LD_LIBRARY_PATH=$(echo "$unpacked"/usr/lib/*/samba)
exec "$unpacked/usr/sbin/smbd" --foreground --no-process-group --configfile="$PWD/smb.conf" --log-basename="$PWD/samba"`

// SMBClient is Samba, read by smbclient over one connection.
func SMBClient() Service {
	return Service{
		server: smbd, port: 445,
		fetch: `smbclient --configfile=/dev/null --user=root%lab --timeout=120 "//$server/frames" --command="get $file" >&2`,
	}
}

const httpd = `exec rclone --config= --cache-dir=cache serve http --addr "$server:8000" frames`

// Curl is rclone's HTTP server, read by curl.
func Curl() Service {
	return Service{server: httpd, port: 8000, fetch: `curl --noproxy '*' -fsSO "http://$server:8000/$file"`}
}

// sshd needs a user and a directory of its own, which exist only in its mount namespace. One key serves both ends.
const sshd = `ssh-keygen -q -t ed25519 -N '' -f key
echo "$server $(cat key.pub)" >known_hosts
printf 'root:*:0:0::/:/bin/sh\nsshd:*:65534:65534::/:/bin/false\n' >passwd
mount --bind passwd /etc/passwd
mount -t tmpfs run /run
mkdir /run/sshd
exec "$unpacked/usr/sbin/sshd" -D -e -f /dev/null -h "$PWD/key" -o "AuthorizedKeysFile=$PWD/key.pub" -o StrictModes=no -o "Subsystem=sftp internal-sftp"`

const sshOptions = `-F /dev/null -i ../key -o UserKnownHostsFile=../known_hosts -o BatchMode=yes`

// SCP is OpenSSH's server, read by scp.
func SCP() Service {
	return Service{server: sshd, port: 22, fetch: `scp ` + sshOptions + ` "$server:$PWD/../frames/$file" .`}
}

// Rsync is OpenSSH's server, read by rsync.
func Rsync() Service {
	return Service{server: sshd, port: 22, fetch: `rsync --rsh 'ssh ` + sshOptions + `' "$server:$PWD/../frames/$file" .`}
}

// Rclone is rclone's HTTP server, read by rclone in so many streams.
func Rclone(streams int) Service {
	return Service{
		server: httpd, port: 8000,
		fetch: fmt.Sprintf(`no_proxy='*' NO_PROXY='*' rclone --config= --retries 1 --low-level-retries 1 --http-url "http://$server:8000" \
			copyto --multi-thread-streams %d --multi-thread-cutoff 128K ":http:$file" "$file"`, streams),
	}
}

//nolint:misspell // exportfs is a program
const nfsd = `mount -t nfsd nfsd /proc/fs/nfsd
mount -t tmpfs nfs /var/lib/nfs
touch /var/lib/nfs/etab /etc/exports
PATH=$unpacked/usr/sbin:$PATH
exportfs -o ro,fsid=0,no_root_squash,no_subtree_check "*:$PWD/frames"
rpc.mountd --no-nfs-version 2 --no-nfs-version 3
echo -3 >/proc/fs/nfsd/versions
echo 10 >/proc/fs/nfsd/nfsv4gracetime
echo 16 >/proc/fs/nfsd/threads
exec sleep infinity`

// smallReads suits a guest's slow paths, which would take 16 s over one of SMB's usual reads of 4 MiB.
const smallReads = "rsize=262144,"

// readParts copies the file from the mount, in equal parts at once.
func readParts(parts int) string {
	return fmt.Sprintf(`part=$(($(stat -c %%s "mount/$file") / %[1]d))
		seq 0 $part $((part * (%[1]d - 1))) | xargs -P %[1]d -I AT \
			dd if="mount/$file" of="$file" bs=128K skip=ATB seek=ATB count=${part}B conv=notrunc status=none`, parts)
}

// NFS is the kernel's server and client, with so many connections. It needs a
// machine of its own, such as a guest. A readAhead of 0 KiB keeps the kernel's default.
func NFS(connections, readAhead int) Service {
	return Service{
		server: nfsd, port: 2049, fetch: readParts(1),
		mount: &mount{"nfs", "SERVER:/", fmt.Sprint(smallReads, "vers=4.2,addr=SERVER,nconnect=", connections), readAhead},
	}
}

// SMBMount is Samba, read by the kernel's client over 8 channels, for so many programs that each read a part of the file.
func SMBMount(readers int) Service {
	return Service{
		server: smbd, port: 445, fetch: readParts(readers),
		mount: &mount{"cifs", "//SERVER/frames", smallReads + "vers=3.1.1,ip=SERVER,user=root,pass=lab,max_channels=8", 0},
	}
}

// mount is the arguments of mount(2), in which SERVER stands for the server's address.
type mount struct {
	kind, source, options string
	readAhead             int // KiB
}

// attach mounts the share on dir/mount.
func (m *mount) attach(ctx context.Context, h *lab.Host, server netip.Addr, dir string) (unmount func(), err error) {
	point, fill := filepath.Join(dir, "mount"), strings.NewReplacer("SERVER", server.String()).Replace
	if err := os.Mkdir(point, 0o700); err != nil {
		return nil, err
	}
	if err := h.Do(func() error { return unix.Mount(fill(m.source), point, m.kind, unix.MS_RDONLY, fill(m.options)) }); err != nil {
		return nil, fmt.Errorf("mount %s: %w", fill(m.source), err)
	}
	unmount = func() { _ = unix.Unmount(point, unix.MNT_DETACH) } // if it stays, removing the lab's files fails
	// Opening the file waits out a new NFS server's grace period.
	script := `: <"mount/$file"`
	if m.readAhead > 0 {
		script += fmt.Sprintf("\necho %d >/sys/class/bdi/$(mountpoint -d mount)/read_ahead_kb", m.readAhead)
	}
	if _, err = h.Run(ctx, "sh", shellArgs(dir, server, script)...); err != nil {
		unmount()
	}
	return unmount, err
}
