package fleetcmd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"laneway/internal/config"
	"laneway/internal/safefile"
)

const (
	passwordVariable = "LANEWAY_PROXY_PASSWORD"
	// runFile has the flags of the latest 'laneway run'.
	runFile   = "run.yml"
	runHeader = "# 'laneway run' writes this file from its flags at each start. Put other settings in a file beside it.\n"
)

// runSettings is what runFile holds.
type runSettings struct {
	State struct {
		Dir string `yaml:"dir,omitempty"`
	} `yaml:"state,omitempty"`
	Userspace struct {
		Enabled   bool     `yaml:"enabled,omitempty"`
		SOCKS5    string   `yaml:"socks5,omitempty"`
		HTTPProxy string   `yaml:"http_proxy,omitempty"`
		Password  string   `yaml:"password,omitempty"`
		Forward   []string `yaml:"forward,omitempty"`
		Expose    []string `yaml:"expose,omitempty"`
	} `yaml:"userspace,omitempty"`
}

type runOptions struct {
	joinOptions
	settings runSettings
}

// Run returns the run command.
func Run() *cobra.Command {
	var o runOptions
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Join a fleet if need be, and run the daemon, as a container's one command",
		Long: `Join with the token in ` + tokenVariable + ` or --token-file, unless the directory has joined already, and
then become the daemon. The key, the configuration and the state are all kept in that directory.

--userspace runs with no TUN device, as any user. Each flag for a proxy or a port implies it. A proxy
that listens beyond loopback needs a password in ` + passwordVariable + `. The flags are stored in
` + runFile + `, and other settings may be put in a file beside that.`,
		Example: `  ` + tokenVariable + `=lwjoin1_... laneway run --socks5 1080
  laneway run --token-file /run/secrets/laneway --forward 8445:files-a:445 --expose 22:2222`,
		Args: cobra.NoArgs,
		RunE: o.run,
	}
	f, u := cmd.Flags(), &o.settings.Userspace
	f.StringVar(&o.dir, "dir", "", "where everything is kept (default ~/.config/laneway)")
	f.StringVar(&o.name, "name", "", "this host's name (default the token's, or else the hostname)")
	f.StringVar(&o.tokenFile, "token-file", "", "read the token from this `PATH`")
	f.StringVar(&o.idTokenFile, "id-token-file", "", idTokenHelp)
	f.DurationVar(&o.timeout, "timeout", 5*time.Minute, "how long to keep trying while no authority answers")
	f.BoolVar(&u.Enabled, "userspace", false, "run with no TUN device")
	f.StringVar(&u.SOCKS5, "socks5", "", "serve SOCKS5 at this `[ADDRESS:]PORT`")
	f.StringVar(&u.HTTPProxy, "http-proxy", "", "serve an HTTP proxy at this `[ADDRESS:]PORT`")
	f.StringSliceVar(&u.Forward, "forward", nil, "pass a local port to an overlay host's, as `PORT:HOST:PORT[/udp]`")
	f.StringSliceVar(&u.Expose, "expose", nil, "pass an overlay port to a local one, as `PORT[:PORT][/udp]`")
	return cmd
}

func (o *runOptions) run(cmd *cobra.Command, _ []string) (err error) {
	if o.dir == "" {
		parent, err := os.UserConfigDir()
		if err != nil {
			return fmt.Errorf("%w: pass --dir", err)
		}
		o.dir = filepath.Join(parent, "laneway")
	}
	if o.dir, err = filepath.Abs(o.dir); err != nil {
		return err
	}
	joined, err := o.storeFlags()
	if err != nil {
		return err
	}
	if !joined {
		if o.tokenFile == "" && os.Getenv(tokenVariable) == "" {
			return fmt.Errorf("%s has not joined a fleet: give a token from 'laneway fleet token' in %s, or with --token-file", o.dir, tokenVariable)
		}
		if err := o.join(cmd, nil, func(*hostDir) {}); err != nil {
			return err
		}
	}
	// Other commands find a daemon's directory by its arguments.
	program, err := os.Executable()
	if err == nil {
		err = errors.Join(os.Unsetenv(tokenVariable), os.Unsetenv(passwordVariable))
	}
	if err != nil {
		return err
	}
	return syscall.Exec(program, []string{os.Args[0], "-config", o.dir}, os.Environ())
}

// storeFlags writes runFile if the daemon would take it, and reports whether the directory has a key.
func (o *runOptions) storeFlags() (joined bool, err error) {
	if err := safefile.MkdirAll(o.dir); err != nil {
		return false, err
	}
	draft, err := config.ReadDraft(o.dir)
	if err != nil {
		return false, err
	}
	path := filepath.Join(o.dir, runFile)
	if old, ok := draft.Files[path]; ok && !strings.HasPrefix(string(old), runHeader) {
		return false, fmt.Errorf("%s was not written by this command, which would replace it: give it another name", path)
	}
	draft.Files[path] = nil
	others, err := draft.LoadPart()
	if err != nil {
		return false, err
	}
	if others.Config.State.Dir == "" {
		o.settings.State.Dir = filepath.Join(o.dir, "state")
	}
	u := &o.settings.Userspace
	u.Enabled = u.Enabled || u.SOCKS5+u.HTTPProxy != "" || len(u.Forward)+len(u.Expose) > 0
	u.Password = os.Getenv(passwordVariable)
	text, err := yaml.Marshal(o.settings)
	if err != nil {
		return false, err
	}
	draft.Files[path] = append([]byte(runHeader), text...)
	if _, err := draft.LoadPart(); err != nil {
		return false, fmt.Errorf("the flags give a configuration that does not load: %w", err)
	}
	return others.Config.PKI.Key != "", safefile.Write(path, draft.Files[path])
}
