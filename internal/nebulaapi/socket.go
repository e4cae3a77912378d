package nebulaapi

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/config"
)

// DefaultSocket is where Nebula's clients look for the control socket.
const DefaultSocket = "/var/run/nebula/ctl.sock"

// DefaultFor returns the default path of the control socket for a daemon whose own API is at ownSocket, or "" for none.
// A machine has one DefaultSocket. It is for a system service, and not for a daemon that keeps its files apart, as a lab's does.
func DefaultFor(ownSocket string) string {
	if root := filepath.Dir(filepath.Dir(ownSocket)); root == "/run" || root == "/var/run" {
		return DefaultSocket
	}
	return ""
}

// listen opens a socket for its owner alone, and then widens it. As api.Listen does, it leaves a live one alone.
func (s *Server) listen(c config.LocalSocket) (net.Listener, error) {
	if c.Path == "" {
		return nil, errors.New("socket must be set")
	}
	gid, mode := -1, cmp.Or(c.Mode, 0o600)
	if c.Group != "" {
		var err error
		if gid, err = groupID(c.Group); err != nil {
			return nil, err
		}
		mode = cmp.Or(c.Mode, 0o660)
	}
	if err := prepareDir(filepath.Dir(c.Path)); err != nil {
		return nil, err
	}
	l, err := api.Listen(c.Path)
	if err != nil {
		return nil, err
	}
	if err = os.Lchown(c.Path, -1, gid); err != nil {
		err = fmt.Errorf("%w: the daemon's user must be in the group %q", err, c.Group)
	} else {
		err = os.Chmod(c.Path, mode)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// CheckGroups returns an error for each socket whose group this machine lacks.
func CheckGroups(c config.LocalAPI) (errs []error) {
	check := func(key string, s config.LocalSocket) {
		if !s.Enabled || s.Group == "" {
			return
		}
		if _, err := groupID(s.Group); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", key, err))
		}
	}
	check("local_api.control.group", c.Control)
	check("local_api.info.group", c.Info)
	return errs
}

func groupID(name string) (int, error) {
	number := name
	if group, err := user.LookupGroup(name); err == nil {
		number = group.Gid
	}
	gid, err := strconv.ParseUint(number, 10, 31)
	if err != nil {
		return 0, fmt.Errorf("found no group %q: give its number", name)
	}
	return int(gid), nil
}

// prepareDir refuses a directory in which another user could put their socket, and their answers, in place of ours.
func prepareDir(dir string) error {
	const passable = 0o711 // the socket's own mode says who may connect
	err := os.Mkdir(dir, passable)
	if err == nil {
		return os.Chmod(dir, passable) // whatever the umask
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	var st unix.Stat_t
	if err := unix.Stat(dir, &st); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if st.Uid != 0 && int(st.Uid) != os.Geteuid() || st.Mode&0o022 != 0 {
		return fmt.Errorf("other users can write to %s, so choose another directory", dir)
	}
	return nil
}
