package fleetcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/fleet/identity"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

const (
	tokenVariable = "LANEWAY_TOKEN"
	idTokenHelp   = "join by the ID token of OpenID Connect in this `PATH`, with a token from 'laneway fleet token --public'"
)

type joinOptions struct {
	dir, name, tokenFile, idTokenFile string
	timeout                           time.Duration
	ownBlocklist                      bool
}

// Join returns the join command.
func Join() *cobra.Command {
	var o joinOptions
	cmd := &cobra.Command{
		Use:   "join [TOKEN]",
		Short: "Join this machine to a fleet",
		Long: `Make a key, which never leaves this machine, have the fleet's authority sign it, and write a whole
configuration. The daemon then renews its certificate, and takes revocations and shared rules, by itself.

If the directory has a configuration already, the host keeps that, with its name, address and groups,
and gets only fleet.policy, in fleet.yml. Of a file from 'laneway fleet export' it keeps the credentials that the host lacks.
Running this again does no harm, and uses the token once.

The token comes from 'laneway fleet token'. Other users can see a command's arguments, so on a shared
machine give it with --token-file, or in ` + tokenVariable + `.`,
		Example: `  laneway join lwjoin1_... && systemctl enable --now laneway
  laneway join --token-file /run/secrets/laneway --name render-17`,
		Args: arguments(0, 1, "one token"),
		RunE: o.run,
	}
	cmd.Flags().StringVar(&o.dir, "dir", "", "where the configuration goes (default the daemon's or its unit's, or else "+defaultHostDir+")")
	o.addFlags(cmd)
	return cmd
}

func (o *joinOptions) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.BoolVar(&o.ownBlocklist, "own-blocklist", false, "join though the fleet lacks entries of this host's blocklist, which other hosts then ignore")
	f.StringVar(&o.name, "name", "", "this host's name (default the token's, or else the hostname)")
	f.StringVar(&o.tokenFile, "token-file", "", "read the token from this `PATH`, or from standard input for -")
	f.StringVar(&o.idTokenFile, "id-token-file", "", idTokenHelp)
	f.DurationVar(&o.timeout, "timeout", 30*time.Second, "how long to keep trying while no authority answers")
}

func (o *joinOptions) run(cmd *cobra.Command, args []string) error {
	return o.join(cmd, args, func(dir *hostDir) { say(cmd.OutOrStdout(), "%s", dir.nextStep()) })
}

func (o *joinOptions) join(cmd *cobra.Command, args []string, then func(*hostDir)) error {
	token, err := o.token(cmd, args)
	if err != nil {
		return err
	}
	idToken, err := o.idToken(cmd, token)
	if err != nil {
		return err
	}
	if err := pki.CheckName(o.name); err != nil && cmd.Flags().Changed("name") {
		return fmt.Errorf("--name: %w", err)
	}
	if o.timeout <= 0 {
		return errors.New("--timeout must be positive")
	}
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	dir, err := o.openDir()
	if err != nil {
		return err
	}
	defer dir.close()

	client := protocol.NewClient(&protocol.Dialer{Key: token.Key, Mark: dir.cfg.Listen.SoMark, Addresses: func() []config.HostPort { return token.Authorities }})
	defer client.Close()
	hostname, _, _ = strings.Cut(hostname, ".")
	request := protocol.Join{Secret: token.Secret[:], IDToken: idToken, Name: o.name, Hostname: hostname, Certificate: pki.EncodeCerts(dir.own.Certs...)}
	update, err := o.persist(cmd, func(ctx context.Context) (*protocol.Update, error) {
		return o.ask(ctx, client, token.Key, dir, request)
	})
	if protocol.IsFinal(err) || errors.Is(err, errIsNebulas) {
		return dir.refused(err)
	} else if err != nil {
		return err
	}
	joined, err := policy.Open(update.Policy, token.Key)
	if err != nil {
		return err
	}
	certs, err := pki.ParseCerts([]byte(update.Certificate))
	if err != nil {
		return err
	}
	if err := dir.write(certs, joined); err != nil {
		return err
	}
	say(cmd.OutOrStdout(), "Joined as %s, at %s, with the groups %q.", certs[0].Name(), certs[0].Networks()[0].Addr(), certs[0].Groups())
	then(dir)
	return nil
}

func (o *joinOptions) openDir() (_ *hostDir, err error) {
	path, daemons := o.dir, findDaemonPaths()
	if path == "" {
		if path, err = daemons.choose(); err != nil {
			return nil, err
		}
	}
	return openHostDir(path, daemons)
}

func (o *joinOptions) token(cmd *cobra.Command, args []string) (protocol.Token, error) {
	switch {
	case len(args) == 1 && o.tokenFile != "":
		return protocol.Token{}, errors.New("give the token or --token-file, and not both")
	case len(args) == 1:
		if _, err := os.Stat(args[0]); err != nil && args[0] != "-" {
			return protocol.ParseToken(args[0])
		}
		o.tokenFile = args[0]
	case o.tokenFile == "" && os.Getenv(tokenVariable) == "":
		return protocol.Token{}, errors.New("join takes a token from 'laneway fleet token': as an argument, with --token-file, or in " + tokenVariable)
	case o.tokenFile == "":
		return protocol.ParseToken(os.Getenv(tokenVariable))
	case protocol.IsToken(o.tokenFile): // which the error for a missing file would quote
		return protocol.Token{}, errors.New("--token-file takes a path, and not the token itself")
	}
	text, err := readText(cmd, o.tokenFile, protocol.MaxToken)
	if err != nil {
		return protocol.Token{}, err
	}
	token, err := protocol.ParseToken(string(text))
	if err != nil {
		err = fmt.Errorf("%s: %w", o.tokenFile, err)
	}
	return token, err
}

// idToken is empty for a token that has a secret.
func (o *joinOptions) idToken(cmd *cobra.Command, token protocol.Token) (string, error) {
	switch _, malformed := identity.ClaimedIssuer(o.idTokenFile); {
	case token.IsPublic() && o.idTokenFile == "":
		return "", errors.New("this token has no secret, and needs --id-token-file beside it")
	case o.idTokenFile == "":
		return "", nil
	case !token.IsPublic():
		return "", errors.New("this token has a secret: leave out --id-token-file, or use one from 'laneway fleet token --public'")
	case malformed == nil: // which the error for a missing file would quote
		return "", errors.New("--id-token-file takes a path, and not the ID token itself")
	}
	text, err := readText(cmd, o.idTokenFile, identity.MaxToken)
	if err != nil {
		return "", err
	}
	idToken := strings.Trim(strings.Join(strings.Fields(string(text)), ""), `"`) // as jq prints it
	if _, err := identity.ClaimedIssuer(idToken); err != nil {
		return "", fmt.Errorf("%s: %w", o.idTokenFile, err)
	}
	return idToken, nil
}

// errLocal marks a failure that another try would not remove.
type errLocal struct{ error }

func (e errLocal) Unwrap() error { return e.error }

func (o *joinOptions) ask(ctx context.Context, client *protocol.Client, fleetKey policy.Key, dir *hostDir, request protocol.Join) (*protocol.Update, error) {
	hello, err := client.Hello(ctx)
	if err != nil {
		return nil, err
	}
	if err := dir.needKey(hello.Curve); err != nil {
		return nil, errLocal{err}
	}
	if err := client.Identify(ctx, dir.own.Curve, dir.own.Key); err != nil {
		return nil, errLocal{err}
	}
	dry := dryRun{client, fleetKey, request, hello.DryRuns}
	switch {
	case dir.follows(fleetKey):
	case dir.adopted() && !o.ownBlocklist:
		err = dry.checkBlocklist(ctx, dir)
	case !dir.adopted() && o.dir == "":
		err = dry.checkNotNebulas(ctx)
	}
	if err != nil {
		return nil, err
	}
	return client.Join(ctx, request)
}

// persist repeats a request until it is answered, as a machine that has just booted may have no network yet.
func (o *joinOptions) persist(cmd *cobra.Command, try func(context.Context) (*protocol.Update, error)) (*protocol.Update, error) {
	ctx, cancel := context.WithTimeoutCause(cmd.Context(), o.timeout, errors.New("no authority answers"))
	defer cancel()
	var last error
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		update, err := try(ctx)
		if _, local := errors.AsType[errLocal](err); err == nil || local || protocol.IsFinal(err) {
			return update, err
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("gave up after %v: %w", o.timeout, cmp.Or(last, err))
		}
		if last == nil {
			say(cmd.ErrOrStderr(), "Trying for up to %v: %v", o.timeout, err)
		}
		last = err
		select {
		case <-time.After(protocol.Pause(err, pause)):
		case <-ctx.Done():
		}
	}
}
