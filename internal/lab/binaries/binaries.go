// Package binaries finds the binaries that the lab runs: Nebula's releases, and
// Laneway as built from this source tree. Both are kept in the user's cache
// directory, where concurrent test processes share them.
package binaries

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Latest is the newest release that Laneway is tested against.
const Latest = "1.11.1"

// debian is the release that Debian 12 packages. Today's Go cannot build it.
const debian = "1.6.1"

// Versions returns the releases that Laneway is tested against, oldest first.
func Versions() []string { return []string{debian, "1.9.5", "1.10.3", Latest} }

// Binary returns the path of a release of nebula, such as "1.9.5".
func Binary(version string) (string, error) { return release("nebula", version) }

// CertTool returns the path of a release of nebula-cert.
func CertTool(version string) (string, error) { return release("nebula-cert", version) }

func release(program, version string) (string, error) {
	if version = strings.TrimPrefix(version, "v"); version == debian {
		path := "/usr/bin/" + program
		out, err := exec.CommandContext(context.Background(), path, "-version").Output()
		if err != nil || !slices.Contains(strings.Fields(string(out)), debian) {
			return "", fmt.Errorf("%s is not Nebula %s: on Debian 12, run apt-get install nebula", path, debian)
		}
		return path, nil
	}
	return inCache("nebula-"+version, program, func(path string) error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		_, err := goTool("", []string{"GOBIN=" + filepath.Dir(path)},
			"install", "-ldflags=-X main.Build="+version, "github.com/slackhq/nebula/cmd/"+program+"@v"+version)
		return err
	})
}

// Laneway builds ./cmd/laneway, once for the process, and returns its path.
func Laneway() (string, error) { return laneway() }

var laneway = sync.OnceValues(func() (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	// Each checkout has its own copy. Go leaves it alone if it is up to date, and
	// otherwise replaces the file, which does not disturb a running daemon.
	return inCache(fmt.Sprintf("laneway-%.6x", sha256.Sum256([]byte(root))), "laneway", func(path string) error {
		_, err := goTool(root, nil, "build", "-buildvcs=false", "-o", path+".build", "./cmd/laneway")
		if err != nil {
			return err
		}
		return replaceWithLink(path, path+".build")
	})
})

// LastRelease is the commit of the Laneway that this one must keep lanes with, and take over from.
const LastRelease = "e3a2b90a"

// Released builds ./cmd/laneway as it was at a commit of this repository, and returns its path.
func Released(commit string) (string, error) {
	return inCache("laneway-at-"+commit, "laneway", func(path string) error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		root, err := moduleRoot()
		if err != nil {
			return err
		}
		tree, err := os.MkdirTemp("", "laneway-"+commit)
		if err != nil {
			return err
		}
		defer os.RemoveAll(tree)
		// The tests run as root, and the checkout may be another user's.
		const unpack = `set -o pipefail; git --git-dir "$0/.git" archive "$1" | tar -xC "$2"`
		if out, err := exec.CommandContext(context.Background(), "bash", "-c", unpack, root, commit, tree).CombinedOutput(); err != nil {
			return fmt.Errorf("building a release needs a clone with its history: %w\n%s", err, out)
		}
		_, err = goTool(tree, nil, "build", "-buildvcs=false", "-o", path, "./cmd/laneway")
		return err
	})
}

func moduleRoot() (string, error) {
	root, err := goTool("", nil, "list", "-m", "-f", "{{.Dir}}", "laneway")
	if err != nil {
		return "", fmt.Errorf("building laneway needs its source tree as the working directory: %w", err)
	}
	return root, nil
}

// replaceWithLink makes path another name for source, with no moment at which
// another process could find it missing.
func replaceWithLink(path, source string) error {
	next := path + ".next"
	_ = os.Remove(next) // usually absent
	if err := os.Link(source, next); err != nil {
		return err
	}
	return os.Rename(next, path)
}

// inCache runs ensure on a file's path while holding its directory's lock.
func inCache(dir, name string, ensure func(path string) error) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir = filepath.Join(cache, "lanelab", dir)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", dir, err)
	}
	path := filepath.Join(dir, name)
	return path, ensure(path)
}

func goTool(dir string, env []string, args ...string) (string, error) {
	tool, err := exec.LookPath("go")
	if err != nil {
		// sudo resets PATH, but "go run" has left the toolchain's place in the binary.
		tool = filepath.Join(runtime.GOROOT(), "bin", "go") //nolint:staticcheck // only a fallback
	}
	cmd := exec.CommandContext(context.Background(), tool, args...)
	cmd.Dir, cmd.Env = dir, slices.Concat(os.Environ(), env, []string{"CGO_ENABLED=0"})
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return "", fmt.Errorf("go %s: %w\n%s", strings.Join(args, " "), err, exit.Stderr)
	} else if err != nil {
		return "", fmt.Errorf("the go command is needed to build a binary: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
}
